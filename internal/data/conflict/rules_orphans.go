package conflict

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/value"
)

// A deletion that was taken out with a rule's rows may get a conflict row. Its children were put back too, so theirs has
// them, and a broken foreign key would bring the parent back. An answer for the deletion therefore takes them along.

// finishDeletion does that for the orphans among the rows which a choice has placed.
func (o *Open) finishDeletion(ctx context.Context, c *record.Conflict, chosen choice, placed []*placement) error {
	src := o.Sources[o.lastSource()]
	if o.InTurn || c.Kind != record.Delete || chosen.side != Theirs || src.Head.IsZero() || src.Head == src.Theirs.Commit {
		return nil
	}
	rest, errRest := o.side(ctx, Theirs)
	whole, err := o.reader(ctx, storedVersion{Commit: src.Head})
	if err := errors.Join(errRest, err); err != nil {
		return err
	}
	for queue := slices.Clone(placed); len(queue) > 0; queue = queue[1:] {
		if !queue[0].orphaned {
			continue
		}
		p, err := o.asBranchLeft(ctx, rest, whole, queue[0])
		var more []*placement
		if p != nil && err == nil {
			more, err = o.placeAlone(ctx, []*placement{p}, typesFrom(nil))
		}
		if err != nil {
			return err
		}
		queue = append(queue, more...)
	}
	return nil
}

// asBranchLeft returns what deletes an orphan or empties its reference, if the whole branch has. It returns nil for one
// that anybody else has added or changed.
func (o *Open) asBranchLeft(ctx context.Context, rest, whole *versionReader, orphan *placement) (*placement, error) {
	l := orphan.table
	now, errNow := o.rowAt(l, orphan.Now.Key)
	putBack, errBack := o.rowThen(ctx, rest, l, orphan.Now)
	left, errLeft := o.rowThen(ctx, whole, l, orphan.Now)
	values, err := rowops.Decode(l, left.Key, left.Data)
	rows, _ := whole.table(l)
	if err := errors.Join(errNow, errBack, errLeft, err); err != nil || rows == nil || now.Data == nil || !now.Equal(putBack) {
		return nil, err
	}
	p := &placement{table: l, Change: rowops.Change{Was: now}}
	if left.Data == nil {
		return p, nil
	}
	var emptied []int
	_, err = o.redirected(l, now, func(to reference) ([]value.Value, error) {
		isSet := func(i int) bool {
			return whole.column(l, i) == nil || !values[i].Equal(emptiedBy(to.link.OnDelete, l.Columns[i]))
		}
		parent, err := rest.parentRow(ctx, to)
		if parent.Data == nil || err != nil || slices.ContainsFunc(to.link.ChildColumns, isSet) {
			return nil, err
		}
		if parent, err = o.rowNow(ctx, rest, to.link.Target, parent); parent.Data == nil {
			emptied = append(emptied, to.link.ChildColumns...)
		}
		return nil, err
	})
	if len(emptied) == 0 || err != nil {
		return nil, err
	}
	p.Now, err = withColumnsOf(l, rowops.Change{Was: now, Now: left}, emptied)
	return p, err
}
