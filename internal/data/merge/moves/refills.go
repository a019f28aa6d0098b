package moves

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
)

// A commit that refilled a table from a query may have given any row that it removed another key. So the rows that it
// removed and added are one group. Otherwise an answer about one of them could leave a row there twice.

// listRefills lists the keys of a side's refills, unless nothing can clash with those.
func (t *tracker) listRefills(ctx context.Context, side Side) error {
	if t.Layouts[side] == nil || t.Keyless() || len(t.Contested)+len(t.referred)+len(t.links) == 0 {
		return nil
	}
	commits, err := t.merger.Refills(side)
	if err != nil {
		return err
	}
	for _, c := range commits {
		keys, removed, err := t.refilledBy(ctx, c, side)
		if len(keys) > 0 && !removed && err == nil { // another commit did
			keys, err = t.withFormerKeys(ctx, side, keys)
		}
		if err != nil {
			return err
		}
		if len(keys) > 0 {
			slices.SortFunc(keys, bytes.Compare)
			t.refills[side].add(slices.CompactFunc(keys, bytes.Equal))
		}
	}
	return nil
}

// refilledBy returns the keys under which a commit removed or added a row, if it refilled the table, and whether it removed any.
func (t *tracker) refilledBy(ctx context.Context, c *history.Commit, side Side) (keys [][]byte, removed bool, err error) {
	to, err := t.converterFromRefilled(c, side)
	if to == nil {
		return nil, false, err
	}
	moves, err := respelled(t.merger.Graph.Env, c.Fields.Moves(), to)
	if err != nil {
		return nil, false, err
	}
	for move, err := range moves.All() {
		if err != nil {
			return nil, false, err
		}
		keys = append(keys, move.Key)
		removed = removed || move.Went == nil
	}
	for edit, err := range convertedEdits(ctx, t.merger.Graph, c, to) {
		if err != nil {
			return nil, false, err
		}
		if edit.Old == nil || edit.New == nil {
			keys = append(keys, bytes.Clone(edit.Key))
			removed = removed || edit.New == nil
		}
	}
	return keys, removed, nil
}

// converterFromRefilled returns a converter from the version of the table that a commit refilled, or nil. The commit may
// also have a copy, which has since taken its place.
func (t *tracker) converterFromRefilled(c *history.Commit, side Side) (*table.Converter, error) {
	if len(c.Fields.Tagged(history.TagRefilled)) == 0 {
		return nil, nil
	}
	catalog, err := t.merger.Graph.Catalog(c)
	if err != nil {
		return nil, err
	}
	for _, l := range slices.Concat(t.Layouts[side], []*table.Layout{t.Layout}) {
		own := history.RefTo(l).In(catalog)
		if own == nil || !c.Fields.Refilled(own.ID) {
			continue
		}
		if to := table.NewLenientConverter(own, t.Layout); to.SameKeyColumns() {
			return to, nil
		}
	}
	return nil, nil
}

// withFormerKeys returns some keys with those of the base's rows that a side has removed, or none if there are no such rows.
func (t *tracker) withFormerKeys(ctx context.Context, side Side, keys [][]byte) ([][]byte, error) {
	var former [][]byte
	for c, err := range t.changesOf(side) {
		removed := c.Old != nil && c.New == nil
		if c.Old != nil && !removed && err == nil {
			removed, err = t.disturbs(ctx, side, c.Key)
		}
		if err != nil {
			return nil, err
		}
		if removed {
			former = append(former, bytes.Clone(c.Key))
		}
	}
	if len(former) == 0 {
		return nil, nil
	}
	return append(keys, former...), nil
}

func (t *tracker) isRefilled(side Side, key []byte) bool { return t.refills[side][string(key)] != nil }
