package moves

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// A Trail follows the rows of one table along a route. It looks keys up, so that a few rows are quick to follow
// through a commit that moved millions. A nil one has no moves.
type Trail struct {
	legs []leg
	// mentioned has the keys in the short legs, and long are the other legs.
	mentioned map[string]bool
	long      []leg
}

// A leg is what one stage of a route says about one table.
type leg struct {
	*table.Moves
	stage  int
	undone bool
}

// shortLeg is the most keys of a leg that are held in memory.
const shortLeg = 256

// Trail returns the trail of a table, or nil if no row of it moves. earlier are other layouts that the table may have along the
// route, and may be nil. Moves under a key of other columns are left out.
func (r *Route) Trail(l *table.Layout, earlier ...*table.Layout) (*Trail, error) {
	layouts, err := r.layoutsOf(l)
	if r.IsEmpty() || slices.Contains(r.skipped, l.ID) || err != nil {
		return nil, err
	}
	var legs []leg
	var spaces []table.KeySpace
	// Where one stage has moves under two forms of the key, those under the present one came last.
	former := slices.DeleteFunc(slices.Concat(earlier, layouts), func(was *table.Layout) bool { return was == nil || was.KeySpace() == l.KeySpace() })
	for _, was := range append(former, l) {
		if slices.Contains(spaces, was.KeySpace()) || !table.NewConverter(was, l).SameKeyColumns() {
			continue
		}
		spaces = append(spaces, was.KeySpace())
		stages, err := r.stagesIn(was.KeySpace())
		if err != nil {
			return nil, err
		}
		for _, i := range stages {
			moves, err := respelled(r.env, r.stages[i].root, table.NewConverter(was, l))
			if err != nil {
				return nil, err
			}
			legs = append(legs, leg{moves, i, r.stages[i].undone})
		}
	}
	if len(legs) == 0 {
		return nil, nil
	}
	slices.SortStableFunc(legs, func(a, b leg) int { return cmp.Compare(a.stage, b.stage) })
	t := &Trail{legs: legs, mentioned: map[string]bool{}}
	for _, l := range legs {
		if err := t.list(l); err != nil {
			return nil, err
		}
	}
	return t, nil
}

// list enters a leg's keys as mentioned, or the leg as a long one.
func (t *Trail) list(l leg) error {
	count := 0
	for move, err := range l.All() {
		if err != nil {
			return err
		}
		t.mentioned[string(move.Key)] = true
		count++
		if count > shortLeg {
			t.long = append(t.long, l)
			break
		}
	}
	return nil
}

// respelled opens a table's moves with their keys converted. It leaves out those whose keys don't convert.
func respelled(env *table.Env, root chunk.Hash, to *table.Converter) (*table.Moves, error) {
	moves := env.OpenMoves(root, to.From.KeySpace())
	if to.SameKeys() {
		return moves, nil
	}
	var changes []table.KeyChange
	for move, err := range moves.All() {
		if err != nil {
			return nil, err
		}
		change := table.KeyChange{From: move.Key, To: move.Went}
		if move.Went == nil {
			change = table.Replacement(move.Key)
		}
		from, errFrom := rowops.ConvertKey(to, change.From)
		key, errTo := rowops.ConvertKey(to, change.To)
		if errFrom == nil && errTo == nil {
			changes = append(changes, table.KeyChange{From: from, To: key, Replaced: change.Replaced})
		}
	}
	e := env.Empty().Edit()
	if err := e.RecordMoves(to.To, changes...); err != nil {
		return nil, err
	}
	root, err := e.Moves(context.Background())
	return env.OpenMoves(root, to.To.KeySpace()), err
}

func (l leg) at(key []byte) (table.Move, error) {
	move, _, err := l.Get(key)
	if l.undone {
		move = move.Undone()
	}
	return move, err
}

// Touches reports whether any row left this key or came to it.
func (t *Trail) Touches(key []byte) (bool, error) {
	if t == nil {
		return false, nil
	}
	if t.mentioned[string(key)] {
		return true, nil
	}
	for _, l := range t.long {
		if _, found, err := l.Get(key); found || err != nil {
			return found, err
		}
	}
	return false, nil
}

// keys yields every key that the trail touches, and may repeat one.
func (t *Trail) keys() iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for i := 0; t != nil && i < len(t.legs); i++ {
			for move, err := range t.legs[i].All() {
				if !yield(move.Key, err) || err != nil {
					return
				}
			}
		}
	}
}

// Went returns the key at the end of the trail of the row that had key at its start, or nil if another row took its
// place. The row may have been deleted since.
func (t *Trail) Went(key []byte) ([]byte, error) {
	path, err := t.Path(key)
	return path[len(path)-1], err
}

// Path returns the keys that the row of a key has along the trail. The last is nil if another row took its place.
func (t *Trail) Path(key []byte) ([][]byte, error) {
	path := [][]byte{key}
	touched, err := t.Touches(key)
	for i := 0; touched && i < len(t.legs) && key != nil && err == nil; i++ {
		var move table.Move
		if move, err = t.legs[i].at(key); !bytes.Equal(move.Went, key) {
			key = move.Went
			path = append(path, key)
		}
	}
	return path, err
}

// Successor is for a key whose row the trail loses. It returns the key, at the trail's end, of a new row that came
// to where that one was lost, or nil. An answer that brings a row back records it as such a new row.
func (t *Trail) Successor(key []byte) ([]byte, error) {
	var lost, replaced bool
	for i := 0; t != nil && i < len(t.legs); i++ {
		move, err := t.legs[i].at(key)
		switch {
		case err != nil:
			return nil, err
		case lost || move.Went == nil:
			lost = move.Came != nil
			replaced = true
		default:
			key = move.Went
		}
	}
	if lost || !replaced {
		return nil, nil
	}
	return key, nil
}

// turningKey returns the key that the row of a key has where the route turns from undoing moves to making them.
func (t *Trail) turningKey(key []byte) ([]byte, error) {
	for i := 0; t != nil && i < len(t.legs) && t.legs[i].undone; i++ {
		move, err := t.legs[i].at(key)
		if key = move.Went; key == nil || err != nil {
			return nil, err
		}
	}
	return key, nil
}

// Came returns the key at the start of the trail that ends at key, or nil if the row there is new.
func (t *Trail) Came(key []byte) ([]byte, error) {
	if touched, err := t.Touches(key); !touched {
		return key, err
	}
	for _, l := range slices.Backward(t.legs) {
		move, err := l.at(key)
		if key = move.Came; key == nil || err != nil {
			return nil, err
		}
	}
	return key, nil
}

// neighbours returns the keys from or to which any one leg moves a row of key. Some may be nil.
func (t *Trail) neighbours(key []byte) (keys [][]byte, err error) {
	if touched, err := t.Touches(key); !touched {
		return nil, err
	}
	for _, l := range t.legs {
		move, err := l.at(key)
		if err != nil {
			return nil, err
		}
		keys = append(keys, move.Went, move.Came)
	}
	return keys, nil
}

// Changes returns the trail's net changes of key, in no order.
func (t *Trail) Changes() (changes []table.KeyChange, err error) {
	seen := map[string]bool{}
	for key, err := range t.keys() {
		if err != nil {
			return nil, err
		}
		if seen[string(key)] {
			continue
		}
		if len(t.legs) > 1 {
			seen[string(key)] = true
		}
		if changes, err = t.appendChange(changes, key); err != nil {
			return nil, err
		}
	}
	return changes, nil
}

// appendChange appends what became of the row that had a key, unless it stayed or another change says that it went.
func (t *Trail) appendChange(changes []table.KeyChange, key []byte) ([]table.KeyChange, error) {
	end, err := t.Went(key)
	if bytes.Equal(end, key) || err != nil {
		return changes, err
	}
	if end != nil {
		return append(changes, table.KeyChange{From: key, To: end}), nil
	}
	if origin, err := t.Came(key); origin != nil || err != nil {
		return changes, err
	}
	return append(changes, table.Replacement(key)), nil
}
