package moves

import (
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// This file applies the rule for old commits (old.go) to one table.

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

// doubts reports whether a side's old work may have moved the base's row under a key, or put another there.
func (t *tracker) doubts(ctx context.Context, side Side, key []byte) (bool, error) {
	if !t.Traced[side] || t.untraced[side][string(key)] {
		return t.Traced[side], nil
	}
	if ties, err := t.past[side].oldTies(ctx, key); len(ties) > 0 || err != nil {
		return err == nil, err
	}
	if deleted, err := t.past[side].oldDeleted(ctx, key); !deleted {
		return false, err
	}
	refilled, err := t.changedInPlace(side)
	return refilled[string(key)], err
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

// doubtedWith returns the keys that a side's old work ties to one.
func (t *tracker) doubtedWith(ctx context.Context, side Side, key []byte) (keys [][]byte, err error) {
	if !t.Traced[side] {
		return nil, nil
	}
	if t.untraced[side][string(key)] && !t.tiedUntraced[side] {
		t.tiedUntraced[side] = true
		for other := range t.untraced[side] {
			keys = append(keys, []byte(other))
		}
	}
	ties, err := t.past[side].oldTies(ctx, key)
	for i := 0; i < len(bothSides) && len(ties) > 0 && err == nil; i++ { // the row may have gone on from there, with a mark
		var s *shifts
		if s, err = t.shiftsAt(ctx, bothSides[i], key); err == nil {
			keys = append(keys, s.strays[string(key)]...)
		}
	}
	return append(keys, ties...), err
}

// doubtedKeys returns, in order, at least the keys that a side doubts.
func (t *tracker) doubtedKeys(ctx context.Context, side Side) ([]string, error) {
	keys := slices.Collect(maps.Keys(t.untraced[side]))
	if !t.Traced[side] {
		return nil, nil
	}
	some, err := t.past[side].openOldKeys(ctx)
	if some {
		var changed map[string]bool
		changed, err = t.changedInPlace(side)
		keys = slices.AppendSeq(slices.AppendSeq(keys, maps.Keys(changed)), maps.Keys(t.past[side].moved))
	}
	slices.Sort(keys)
	return slices.Compact(keys), err
}

// mayDoubt reports whether a side may doubt any key at all.
func (t *tracker) mayDoubt(ctx context.Context, side Side) (bool, error) {
	if !t.Traced[side] || t.Untraced[side] {
		return t.Traced[side], nil
	}
	return t.past[side].openOldKeys(ctx)
}
