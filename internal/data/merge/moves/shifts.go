package moves

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// shifts are all that one side did to a table but edit its rows, as their IDs tell.
type shifts struct {
	journeys
	// ended has the keys of the base's rows that are gone. It is true where another row has the key now.
	ended map[string]bool
	// strays has, by their first keys, the keys of the new rows that have moved.
	strays map[string][][]byte
	// regrouped ties the keys of rows that were parted or joined (see regrouped.go).
	regrouped map[string][][]byte
	// wholes has, by their first keys, the rows that gained or lost a birth.
	wholes map[string][]whole
	// copies are the keys of the new rows that may stand for ended ones (see copies.go), once they are needed.
	copies [][]byte
	// byQuery says that a query made one of the new rows, and endedByQuery one of the ended.
	byQuery, endedByQuery bool
}

var noShifts = &shifts{}

// shiftsOf returns a side's shifts, and reads its changes if it must.
func (t *tracker) shiftsOf(side Side) (*shifts, error) {
	if t.shifts[side] != nil {
		return t.shifts[side], nil
	}
	s := noShifts
	if t.Traced[side] && (side == Ours || t.Shifted) {
		s = &shifts{ended: map[string]bool{}, strays: map[string][][]byte{}}
		s.regrouped = map[string][][]byte{}
		s.wholes = map[string][]whole{}
		if err := s.read(t, side); err != nil {
			return nil, err
		}
	}
	t.shifts[side] = s
	return s, nil
}

func (s *shifts) read(t *tracker, side Side) error {
	replaced := map[string]bool{}
	for c, err := range table.DiffByID(notingReplaced(t.changesOf(side), replaced)) {
		if err != nil {
			return err
		}
		s.note(c)
		s.noteWhole(c)
	}
	s.sort()
	for key := range s.ended {
		s.ended[key] = replaced[key]
	}
	return s.tieParts(t.changesOf(side))
}

// notingReplaced returns the same changes, which enter the keys at which one row takes another's place.
func notingReplaced(changes tree.Changes, replaced map[string]bool) tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		for c, err := range changes {
			if c.Old != nil && c.New != nil && !table.SameID(c.Old, c.New) {
				replaced[string(c.Key)] = true
			}
			if !yield(c, err) {
				return
			}
		}
	}
}

func (s *shifts) note(c table.RowChange) {
	s.byQuery = s.byQuery || joinsCopy(c)
	switch {
	case c.Moved():
		s.add(c.OldKey, c.NewKey)
	case c.New == nil:
		s.ended[string(c.OldKey)] = false
		s.endedByQuery = s.endedByQuery || c.ID().ByQuery()
	case c.Old == nil:
		id := table.IDOf(nil, c.New) // which copies no key
		s.byQuery = s.byQuery || id.ByQuery()
		if id.First != "" && id.MovedFrom(c.NewKey) {
			s.strays[id.First] = append(s.strays[id.First], bytes.Clone(c.NewKey))
		}
	}
}

// shiftsAt is shiftsOf for a caller that asks about one key. Our changes may be many, so it reads them only if our
// commits say that they may have shifted that key.
func (t *tracker) shiftsAt(ctx context.Context, side Side, key []byte) (*shifts, error) {
	if side == Ours && t.shifts[Ours] == nil {
		if may, err := t.past[Ours].mayShift(ctx, key); !may {
			return noShifts, err
		}
	}
	return t.shiftsOf(side)
}

// touches reports whether a row moved from or to a key, took another's place there, or was parted or joined.
func (s *shifts) touches(key []byte) bool {
	return s.went(key) != nil || s.came(key) != nil || s.ended[string(key)] || s.regroups(key)
}

func (s *shifts) hasEnded(key []byte) bool {
	_, isEnded := s.ended[string(key)]
	return isEnded
}

func (s *shifts) isEmpty() bool { return len(s.all)+len(s.ended)+len(s.regrouped) == 0 }

// keys returns, in order, the keys that a row moved from or to, and those whose rows have ended or were regrouped.
func (s *shifts) keys() []string {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(s.ended)), maps.Keys(s.regrouped))
	for _, j := range s.all {
		keys = append(keys, j.from(), j.to())
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}
