package conflict

import (
	"context"
	"errors"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// markMasked marks the conflicts that later turns have hidden, by mending the tables or by removing what those are
// about. One at a time they would have been asked, and a child whose parent's key was used again is not mended at all.
// But an orphan's conflict goes if an answer has brought back its own parent, as it does in a merge of one source.
func (o *Open) markMasked(ctx context.Context, answers effects) error {
	checkers := map[*table.Layout]*table.Checker{}
	for stored, err := range o.conflicts.All(nil) {
		if err != nil {
			return err
		}
		c, holds, err := o.recheck(ctx, stored, checkers)
		if err != nil {
			return err
		}
		if holds || c.Key == nil && c.Aspects&record.OfDependency == 0 {
			continue
		}
		isBack, err := o.hasParentBack(ctx, c, answers)
		stored.Masked = true
		if isBack {
			err = o.conflicts.Remove(stored)
		} else if err == nil {
			err = o.conflicts.Update(stored)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// hasParentBack reports whether a conflict is over an orphan, and some answers have put back the parent that its side had.
func (o *Open) hasParentBack(ctx context.Context, c *record.Conflict, answers effects) (bool, error) {
	if c.Kind != record.ForeignKey || !o.hasLayout(c.Table) {
		return false, nil
	}
	link := record.LinkOf(o.editor.Catalog(), c)
	for side := Ours; side <= Theirs && link != nil && link.Broken == nil; side++ {
		from, errFrom := o.reader(ctx, o.versionOf(c, side))
		child, err := rowops.Decode(c.Table, c.Sides[side].Key, c.Sides[side].Data)
		if err := errors.Join(errFrom, err); err != nil {
			return false, err
		}
		if child == nil || rowops.HasNull(rowops.Pick(child, link.ChildColumns)) {
			continue
		}
		to := reference{link, rowops.Pick(child, link.ChildColumns)}
		own, errOwn := from.parentRow(ctx, to)
		back, errBack := o.rowNow(ctx, from, link.Target, own)
		there, err := readerOf(o.editor).parentRow(ctx, to)
		if err := errors.Join(errOwn, errBack, err); err != nil {
			return false, err
		}
		if back.Data != nil && (there.Data == nil || there.Is(back.ID())) && answers.changed(link.Target, back.Key) {
			return true, nil
		}
	}
	return false, nil
}
