package moves

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/table"
)

// A row that a query made may stand for any that its side has ended, under another key and with other values. So may a
// row that has come back, if the ended ones were a query's: that is how a refill is taken back. An answer for just one
// of them could leave a row there twice, or not at all. So once an ended row is tracked, all of them are one group.

// copiesBy returns the keys of the new rows that may stand for those which a side has ended. It returns none if it has ended none.
func (t *tracker) copiesBy(ctx context.Context, side Side, s *shifts) ([][]byte, error) {
	if len(s.ended) == 0 || s.copies != nil {
		return s.copies, nil
	}
	s.copies = [][]byte{}
	old, err := t.past[side].oldCopies()
	if !old && !s.byQuery && !s.endedByQuery || err != nil {
		return nil, err
	}
	for c, err := range table.DiffByID(t.changesOf(side)) {
		if err != nil {
			return nil, err
		}
		if c.Old != nil {
			continue
		}
		id := c.ID()
		isCopy := id.ByQuery() || old && id.Birth == 0
		if !isCopy && s.endedByQuery {
			if isCopy, err = t.isOlderThanBase(ctx, side, id); err != nil {
				return nil, err
			}
		}
		if isCopy {
			s.copies = append(s.copies, bytes.Clone(c.NewKey))
		}
	}
	return s.copies, nil
}

// mayBeCopied reports whether a side has ended the base's row under a key, and has new rows that may stand for it.
func (t *tracker) mayBeCopied(ctx context.Context, side Side, s *shifts, key []byte) (bool, error) {
	if !s.hasEnded(key) {
		return false, nil
	}
	copies, err := t.copiesBy(ctx, side, s)
	return len(copies) > 0, err
}

// tieCopies returns the keys of a side's ended rows and their copies, the first time that it is given one of the former.
func (t *tracker) tieCopies(ctx context.Context, side Side, s *shifts, key []byte) (keys [][]byte, err error) {
	if t.tiedCopies[side] {
		return nil, nil
	}
	if t.tiedCopies[side], err = t.mayBeCopied(ctx, side, s, key); !t.tiedCopies[side] {
		return nil, err
	}
	for _, ended := range slices.Sorted(maps.Keys(s.ended)) {
		keys = append(keys, []byte(ended))
	}
	return append(keys, s.copies...), nil
}
