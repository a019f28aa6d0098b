package merge

import (
	"bytes"
	"context"
	"errors"
	"maps"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// If the real bases have two rows under one key, a virtual base holds only one. The other then looks new, so nothing would
// ask about it if one side has moved it and the other has ended it.

// checkOusted gives up on a table in which just one side has such a row, under a key that the other left alone.
func (s *step) checkOusted(ctx context.Context) error {
	for _, p := range s.plans {
		if p.Sides[Base] == nil || p.Only != Base || len(s.base.Ousted[p.Sides[Base].ID]) == 0 {
			continue
		}
		ours, errOurs := s.oustedOn(ctx, p, Ours)
		theirs, err := s.oustedOn(ctx, p, Theirs)
		if err := errors.Join(errOurs, err); err != nil {
			return err
		}
		all := maps.Clone(ours)
		maps.Copy(all, theirs)
		for n, key := range all {
			if (ours[n] == nil || theirs[n] == nil) && !p.moves.IsContested(key) {
				return s.giveUpOn(p)
			}
		}
	}
	return nil
}

// oustedOn returns the keys that a side has for a table's ousted rows, by their positions among those.
func (s *step) oustedOn(ctx context.Context, p *tablePlan, side Side) (map[int][]byte, error) {
	ousted := s.base.Ousted[p.Sides[Base].ID]
	byFirstKey := map[string][]int{}
	for n, row := range ousted {
		first := row.ID().First
		byFirstKey[first] = append(byFirstKey[first], n)
	}
	keys := map[int][]byte{}
	for c, err := range rowops.Lazily(func() (tree.Changes, error) { return s.mergedChanges(ctx, p, side) }) {
		if err != nil {
			return nil, err
		}
		id := table.IDOf(c.Key, c.New)
		for _, n := range byFirstKey[id.First] {
			if c.New != nil && ousted[n].Is(id) {
				keys[n] = bytes.Clone(c.Key)
			}
		}
	}
	return keys, nil
}
