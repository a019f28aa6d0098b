package conflict

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// Answers are carried out in their turns, before any edit by hand. The edits are then merged with the outcome. In that
// merge the edits are ours, and what the latest answers have changed is theirs.

// takeEditsOver makes some newly played tables the working set, with what was changed by hand in an earlier state of the
// merge. Where those clash the answers are refused, unless all keep ours.
func (o *Open) takeEditsOver(ctx context.Context, earlier *Open, played table.Snapshot, answered []fit) error {
	edited, errEdited := earlier.editor.Snapshot(ctx)
	was, errWas := earlier.played()
	if err := errors.Join(errEdited, errWas); err != nil {
		return err
	}
	if was.Hash() == edited.Hash() {
		o.use(played.Edit())
		return o.Refresh(ctx, played)
	}
	merged, err := merge.Apply(ctx, o.graph, merge.Version{Data: &was}, merge.Version{Data: &edited}, merge.Version{Data: &played}, "")
	if err != nil {
		return err
	}
	data := merged.Data
	if merged.Conflicts.Count() > merged.Conflicts.BrokenConstraints() { // a constraint gets its conflict row below
		keepsOurs := !slices.ContainsFunc(answered, func(f fit) bool { return !f.takes(Ours) })
		if data, err = o.reconcile(ctx, merged, keepsOurs); err != nil {
			return err
		}
	}
	o.use(data.Edit())
	return o.Refresh(ctx, data)
}

// reconcile returns the tables of a merge of edits with answers, once its clashes are settled.
func (o *Open) reconcile(ctx context.Context, merged merge.Result, keepsOurs bool) (table.Snapshot, error) {
	both, err := newOpen(o.graph, merged)
	if err != nil {
		return table.Snapshot{}, err
	}
	for c, err := range merged.Conflicts.All(nil) {
		if err == nil && !c.Kind.IsConstraint() {
			err = both.reconcileClash(ctx, c, keepsOurs)
		}
		if err != nil {
			return table.Snapshot{}, err
		}
	}
	return both.editor.Snapshot(ctx)
}

// reconcileClash settles one of those. Against ours an edit stands, but it follows its row, and goes with a column or
// table that was turned down.
func (o *Open) reconcileClash(ctx context.Context, c *record.Conflict, keepsOurs bool) error {
	o.answering = c
	isDouble, err := o.isDoubleDeletion(ctx, c)
	switch {
	case err != nil:
		return err
	case isDouble:
		return o.put(ctx, c, choice{how: Theirs.String(), side: Theirs})
	case !keepsOurs:
		return refuseUndoing(placeOf(c))
	case c.Aspects&record.OfExistence != 0 && c.Sides[Theirs].Data == nil:
		return o.put(ctx, c, choiceOf(c, Theirs))
	case c.Kind == record.Delete:
		return o.followMove(ctx, c)
	}
	return nil
}

// isDoubleDeletion reports whether a conflict is there since each side has deleted one of two rows that look alike. Two
// people may each have meant to keep the other row, but here one curator has deleted both.
func (o *Open) isDoubleDeletion(ctx context.Context, c *record.Conflict) (bool, error) {
	if c.Kind != record.Delete || bytes.Equal(c.Sides[Ours].Key, c.Sides[Theirs].Key) {
		return false, nil
	}
	base, err := o.side(ctx, Base)
	if err != nil {
		return false, err
	}
	for _, own := range c.Sides[Ours:] {
		if own.Data == nil {
			return false, nil
		}
		if was, err := base.row(c.Table, own.Key); err != nil || !was.Equal(own) {
			return false, err
		}
	}
	return !c.OverTrackedRow(), nil
}

// followMove is for a row that was edited under its key, and that an answer has given another. It moves the row with its
// edits, if there is room.
func (o *Open) followMove(ctx context.Context, c *record.Conflict) error {
	base := c.Sides[Base]
	edited := c.Sides[Ours]
	moved := c.Sides[Theirs]
	if base.Data == nil || edited.Data == nil || moved.Data == nil || !bytes.Equal(base.Key, edited.Key) {
		return nil
	}
	was, errWas := rowops.Decode(c.Table, base.Key, base.Data)
	now, errNow := rowops.Decode(c.Table, edited.Key, edited.Data)
	row, err := rowops.Decode(c.Table, moved.Key, moved.Data)
	if err := errors.Join(errWas, errNow, err); err != nil {
		return err
	}
	for i, v := range now {
		if !v.Equal(was[i]) {
			row[i] = v
		}
	}
	chosen := choiceOf(c, Theirs)
	chosen.Data = c.Table.AppendCells(nil, row)
	before := o.editor.Clone()
	if err := o.put(ctx, c, chosen); !errors.Is(err, errInTheWay) {
		return err
	}
	o.use(before)
	return nil
}

// requireTurnsKept is for a constraint that only the edits break. Its conflict has no turn, so its ours is the head, which
// lacks what the sources have brought. It refuses a change to a row that would take some of that back.
// An orphan is exempt: it goes with the parent that was deleted, or gets ours back.
func (o *Open) requireTurnsKept(ctx context.Context, l *table.Layout, c rowops.Change) error {
	if !o.InTurn || c.Was.Data == nil || o.answering.Kind == record.ForeignKey {
		return nil
	}
	b, err := o.conflictBridge(ctx)
	if err != nil {
		return err
	}
	row, err := b.counterpart(l, c.Was.Key)
	if row.Data == nil {
		return err
	}
	played, errPlayed := rowops.Decode(l, row.Key, row.Data)
	was, errWas := rowops.Decode(l, c.Was.Key, c.Was.Data)
	now, errNow := rowops.Decode(l, c.Now.Key, c.Now.Data)
	if err := errors.Join(errPlayed, errWas, errNow); err != nil {
		return err
	}
	for i := range was {
		if now == nil || !now[i].Equal(was[i]) && !now[i].Equal(played[i]) {
			return fmt.Errorf("%s breaks a constraint after an edit by hand, and ours would take back another branch's work there: "+
				"take the edit back and answer again, or mend the row with SQL", describeRow(l, c.Was.Key))
		}
	}
	return nil
}

// placeOf names a conflict's row, or else its table or view.
func placeOf(c *record.Conflict) string {
	if c.Key == nil {
		return c.TableName()
	}
	return describeRow(c.Table, c.Key)
}
