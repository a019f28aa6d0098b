package moves

import (
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// This file says which rows without a birth may not be those that their keys make them seem: all that a side changed in an
// Untraced table, and the parents that old work may have replaced (old.go).

// listUntraced lists the keys of the unmarked rows that a side changed, if it is Untraced. It adds the other side's new
// rows that equal one of those in all but a hidden key.
func (t *tracker) listUntraced(side Side) error {
	if !t.Untraced[side] {
		return nil
	}
	t.untraced[side] = map[string]bool{}
	written := map[chunk.Hash]bool{}
	for c, err := range t.changesOf(side) {
		if err != nil {
			return err
		}
		if isUnborn(c.Old) || isUnborn(c.New) {
			t.untraced[side][string(c.Key)] = true
		}
		if t.Keyless() && c.New != nil {
			written[chunk.Sum(table.Bare(c.New))] = true
		}
	}
	for c, err := range t.changesOf(side.Other()) {
		if err != nil || len(written) == 0 {
			return err
		}
		if c.Old == nil && written[chunk.Sum(table.Bare(c.New))] {
			t.untraced[side][string(c.Key)] = true
			t.suspects = append(t.suspects, string(c.Key))
		}
	}
	return nil
}

// isUnborn reports whether there is a row, and it has no birth. Any other is younger than every old commit.
func isUnborn(cells []byte) bool { return cells != nil && table.BirthOf(cells) == 0 }

// doubts reports whether a side may have moved the base's row under a key, or put another there, and left no mark.
func (t *tracker) doubts(ctx context.Context, side Side, key []byte) (bool, error) {
	if may, err := t.mayDoubt(ctx, side); !may || t.untraced[side][string(key)] {
		return may, err
	}
	if replaced, err := t.past[side].mayReplace(ctx, key); !replaced {
		return false, err
	}
	changed, err := t.changedInPlace(side)
	return changed[string(key)], err
}

// changedInPlace returns the keys under which a side has other cells than the base, or a row of its own that has moved.
func (t *tracker) changedInPlace(side Side) (map[string]bool, error) {
	if t.changed[side] != nil {
		return t.changed[side], nil
	}
	t.changed[side] = map[string]bool{}
	s, err := t.shiftsOf(side)
	if err != nil {
		return nil, err
	}
	for c, err := range t.changesOf(side) {
		if err != nil {
			return nil, err
		}
		if isUnborn(c.Old) && (c.New != nil || s.went(c.Key) != nil) {
			t.changed[side][string(c.Key)] = true
		}
	}
	return t.changed[side], nil
}

// tieUntraced returns all the untraced keys of a side, the first time that it is given one of them.
func (t *tracker) tieUntraced(side Side, key []byte) (keys [][]byte) {
	if !t.untraced[side][string(key)] || t.tiedUntraced[side] {
		return nil
	}
	t.tiedUntraced[side] = true
	for other := range t.untraced[side] {
		keys = append(keys, []byte(other))
	}
	return keys
}

// doubtedKeys returns, in order, at least the keys that a side doubts.
func (t *tracker) doubtedKeys(ctx context.Context, side Side) ([]string, error) {
	if may, err := t.mayDoubt(ctx, side); !may {
		return nil, err
	}
	changed, err := t.changedInPlace(side)
	keys := slices.AppendSeq(slices.Collect(maps.Keys(t.untraced[side])), maps.Keys(changed))
	slices.Sort(keys)
	return slices.Compact(keys), err
}

// mayDoubt reports whether a side may doubt any key at all. Where no child can refer to a replaced row, its cells clash instead.
func (t *tracker) mayDoubt(ctx context.Context, side Side) (bool, error) {
	if !t.Traced[side] || t.Untraced[side] {
		return t.Traced[side], nil
	}
	if len(t.referred) == 0 {
		return false, nil
	}
	return t.past[side].openOldKeys(ctx)
}
