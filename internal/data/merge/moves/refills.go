package moves

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/data/history"
)

// A commit that refilled a table from a query may have given any row that it removed another key. So the rows that it
// removed and added are one group. Otherwise an answer about one of them could leave a row there twice.

// listRefills lists the keys of a side's refills, unless nothing can clash with those.
func (t *tracker) listRefills(ctx context.Context, side Side) error {
	if t.Layouts[side] == nil || len(t.Contested)+len(t.referred)+len(t.links) == 0 {
		return nil
	}
	commits, err := t.merger.Refills(side)
	if err != nil {
		return err
	}
	for _, c := range commits {
		keys, removed, err := t.refilledBy(ctx, c)
		if len(keys) > 0 && !removed && err == nil { // an earlier commit emptied the table
			keys, err = t.withFormerKeys(side, keys)
		}
		if err != nil {
			return err
		}
		if len(keys) > 0 {
			t.refills[side].add(keys)
		}
	}
	return nil
}

// refilledBy returns the keys under which a commit removed or added a row, if it refilled the table, and whether it removed any.
func (t *tracker) refilledBy(ctx context.Context, c *history.Commit) (keys [][]byte, removed bool, err error) {
	refills := c.Fields.Tagged(history.TagRefilled)
	if len(refills) == 0 {
		return nil, false, nil
	}
	to, err := converterFrom(t.merger.Graph, c, t.Layout)
	if to == nil || !slices.ContainsFunc(refills, func(f history.Field) bool { return f.Table == to.From.ID }) {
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
	for edit, err := range editsOf(ctx, t.merger.Graph, c, t.Layout) {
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

// withFormerKeys returns some keys with those of the base's rows that a side has changed, or none if there are no such rows.
func (t *tracker) withFormerKeys(side Side, keys [][]byte) ([][]byte, error) {
	var former [][]byte
	for c, err := range t.changesOf(side) {
		if err != nil {
			return nil, err
		}
		if c.Old != nil {
			former = append(former, bytes.Clone(c.Key))
		}
	}
	if len(former) == 0 {
		return nil, nil
	}
	return append(keys, former...), nil
}

func (t *tracker) isRefilled(side Side, key []byte) bool { return t.refills[side][string(key)] != nil }
