package moves

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// An answer may keep a row that somebody deleted, or bring it back. That is the row which both sides of its merge knew.
// If the key was given to another row since then, and that one was deleted too, the answer has used the key again.

// readKept takes in the rows that a merge's answers kept.
func (u *keyUses) readKept(ctx context.Context, merge *history.Commit, l *table.Layout) error {
	kept, err := u.keptBy(merge, l)
	if len(kept) == 0 || err != nil {
		return err
	}
	byTurn, err := u.byTurn(merge, l, kept)
	for _, turn := range slices.Sorted(maps.Keys(byTurn)) {
		err = cmp.Or(err, u.readKeptIn(ctx, merge, turn, l, byTurn[turn]))
	}
	return err
}

// byTurn lists some kept keys under the position of each parent whose answers may have kept them. Those are the answers
// about that row or, if it has none, about any whole row, since a parent comes back with its child.
func (u *keyUses) byTurn(merge *history.Commit, l *table.Layout, kept map[string]bool) (map[int]map[string]bool, error) {
	to, err := converterFrom(u.graph, merge, l)
	if err != nil {
		return nil, err
	}
	turns := map[int]map[string]bool{}
	unanswered := maps.Clone(kept)
	for r, err := range record.Resolutions(u.graph, merge) {
		if err != nil {
			return nil, err
		}
		turn := slices.Index(merge.Parents, r.TheirCommit)
		if rowops.TextOf(r.Values[record.KindColumn]) == record.Cell.String() {
			continue
		}
		if turns[turn] == nil {
			turns[turn] = map[string]bool{}
		}
		for i := 0; i < len(r.Keys) && rowops.TextOf(r.Values[record.TableColumn]) == to.From.Name; i++ {
			if key, err := rowops.ConvertKey(to, r.Keys[i]); err == nil && kept[string(key)] {
				turns[turn][string(key)] = true
				delete(unanswered, string(key))
			}
		}
	}
	if len(turns) == 0 {
		turns[-1] = map[string]bool{}
	}
	for _, keys := range turns {
		maps.Copy(keys, unanswered)
	}
	return turns, nil
}

// knownInTurn returns the commits that both sides had when a merge took in one of its parents. If that one is not known,
// they are those that all the parents have.
func (u *keyUses) knownInTurn(merge *history.Commit, turn int) (*history.Ancestry, error) {
	if turn < 1 {
		return u.graph.CommonToParents(merge)
	}
	parents, err := u.graph.LoadAll(merge.Parents[:turn+1])
	if err != nil {
		return nil, err
	}
	return u.graph.Common(parents[:turn], parents[turn:])
}

// readKeptIn takes in the rows that the answers of one turn kept.
func (u *keyUses) readKeptIn(ctx context.Context, merge *history.Commit, turn int, l *table.Layout, kept map[string]bool) error {
	if len(kept) == 0 {
		return nil
	}
	var keys [][]byte
	var deleters []*history.Commit
	for _, key := range slices.Sorted(maps.Keys(kept)) {
		keys = append(keys, []byte(key))
		deleters = append(deleters, u.deleters[key]...)
	}
	shared, err := u.knownInTurn(merge, turn)
	if err != nil {
		return err
	}
	since, err := u.graph.FindEditingKeys(l, keys, func(f history.Filter) ([]*history.Commit, error) {
		return shared.MissingOf(f, history.Union(deleters)...)
	})
	for i := 0; i < len(since) && err == nil; i++ {
		err = u.noteNewRows(ctx, since[i], l, kept)
	}
	return err
}

// noteNewRows takes each of some keys for used again, if a commit put a new row there.
func (u *keyUses) noteNewRows(ctx context.Context, c *history.Commit, l *table.Layout, keys map[string]bool) error {
	to, err := converterFrom(u.graph, c, l)
	if to == nil || putsBack(c) {
		return err
	}
	moves, err := respelled(u.graph.Env, c.Fields.Moves(), to)
	if err != nil {
		return err
	}
	for edit, err := range editsOf(ctx, u.graph, c, l) {
		move, _, errMoves := moves.Get(edit.Key)
		if err := errors.Join(err, errMoves); err != nil {
			return err
		}
		isInserted := edit.Old == nil && len(c.Parents) == 1 && !c.WaitsForReview() // a held row is new only in the work behind that
		if keys[string(edit.Key)] && edit.New != nil && (isInserted || !bytes.Equal(move.Came, edit.Key)) {
			u.reused[string(edit.Key)] = true
		}
	}
	return nil
}

// keptBy returns the keys of those rows, as far as any of the commits that were read has deleted them.
func (u *keyUses) keptBy(merge *history.Commit, l *table.Layout) (map[string]bool, error) {
	to, err := converterFrom(u.graph, merge, l)
	if to == nil {
		return nil, err
	}
	kept := map[string]bool{}
	for r, err := range record.Consequences(u.graph, merge) {
		if err != nil {
			return nil, err
		}
		if r.Fate() != record.Revived || rowops.TextOf(r.Values[record.TableColumn]) != to.From.Name {
			continue
		}
		if key, err := rowops.ConvertKey(to, r.Keys[0]); err == nil && u.deleters[string(key)] != nil {
			kept[string(key)] = true
		}
	}
	return kept, nil
}
