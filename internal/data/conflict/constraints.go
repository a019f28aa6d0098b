package conflict

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// An enforcer mends broken constraints by putting what they involve as one version has it: the cells that the
// constraint reads, a row that only one of them has, or else the constraint itself. It goes on with whatever that
// breaks in turn. Each step brings the tables nearer to that version, which is valid, so it should come to an end.
// It drops only the constraint that was asked about. Any other that is in its way gets a conflict row.
// If it goes round in a circle all the same, the answer is refused.
type enforcer struct {
	*Open
	from *versionReader
	// insists says that the version is ours, and that rows in its way must yield.
	insists bool
	// following says that the violation in hand is not the one that was asked about.
	following bool
	// pending are the changes whose effects are yet to be checked.
	pending []pendingChange
	// steps counts the changes that were made, which tells whether there is progress.
	steps int
	// met counts how often each violation has had a step, by the ID of its conflict.
	met map[string]int
}

type pendingChange struct {
	table *table.Layout
	tree.Change
}

// enforce settles a conflict over a constraint by taking a side.
func (o *Open) enforce(ctx context.Context, stored *record.Conflict, side Side) error {
	from, err := o.side(ctx, side)
	if err != nil {
		return err
	}
	e := &enforcer{Open: o, from: from, insists: side == Ours}
	for {
		c, v, err := o.current(ctx, stored)
		if err != nil {
			return err
		}
		if v == nil {
			return o.close(ctx, c, side.String())
		}
		if again, err := e.attempt(ctx, v, side); !again || err != nil {
			return err
		}
	}
}

// attempt takes one step against a conflict's violation, and deals with what that breaks. It reports whether anything
// has changed, so that the conflict is worth another look.
func (e *enforcer) attempt(ctx context.Context, v *table.Violation, side Side) (again bool, err error) {
	if side == Theirs {
		if err := e.requireParentThere(ctx, v); err != nil {
			return false, err
		}
	}
	steps := e.steps
	if err := e.step(ctx, v); err != nil {
		return false, err
	}
	if err := e.follow(ctx); err != nil {
		return false, err
	}
	switch {
	case e.steps > steps:
		return true, nil
	case side == Base:
		return false, nil // a virtual base need not be valid
	}
	err = e.lastResort(ctx, v)
	return e.steps > steps, err
}

// requireParentThere refuses a version that has the same orphan, and so has nothing to mend it with. Only a file's
// version can, since a file may count on newer work to have added a parent or deleted a child.
func (e *enforcer) requireParentThere(ctx context.Context, v *table.Violation) error {
	rows, back := e.from.table(v.Table)
	if rows == nil || v.Link == nil {
		return nil
	}
	child, err := e.counterpart(ctx, e.from, v.Table, v.Key)
	if child.Data == nil {
		return err
	}
	child, errRow := rowops.ConvertRow(e.from.toVersion.From(v.Table), child)
	checker, err := e.from.editor.Checker(rows.Name)
	if err := errors.Join(errRow, err); err != nil {
		return err
	}
	return checker.ForeignKeys(ctx, tree.Change{Key: child.Key, New: child.Data}, func(there *table.Violation) error {
		if !slices.Equal(there.Columns, rowops.Pick(back.Sources, v.Columns)) {
			return nil
		}
		return refuse("theirs has the row of %s with %s, but not the row of %s that it refers to. "+
			"Take ours, or run merge --abort, delete or change that child with SQL, and import the file again",
			v.Table.Name, v.Table.DescribeKey(v.Key), v.Link.Parent)
	})
}

// close ends a conflict over a constraint that a decision has mended.
func (o *Open) close(ctx context.Context, c *record.Conflict, how string) error {
	if err := o.dismiss(ctx, c, how); err != nil {
		return err
	}
	c.Revision = 1
	return o.mended.Add(c)
}

// current returns a conflict in the working set's terms, and how its row breaks the constraint, if it still does.
func (o *Open) current(ctx context.Context, stored *record.Conflict) (*record.Conflict, *table.Violation, error) {
	c, ok := stored.In(o.toCurrent)
	if !ok {
		return c, nil, nil
	}
	checker, err := o.editor.Checker(c.Table.Name)
	if err != nil {
		return nil, nil, err
	}
	v, err := o.violation(ctx, checker, c)
	return c, v, err
}

// mendWithValue settles a conflict over a constraint on one column with a value. The conflict stays if that doesn't mend it.
func (o *Open) mendWithValue(ctx context.Context, stored *record.Conflict, v value.Value) error {
	c, ok := stored.In(o.toCurrent)
	if !ok {
		return nil
	}
	if err := o.putCell(ctx, c, choice{Row: rowops.Row{Data: rowops.EncodeCell(v)}, how: record.ByValue, side: Ours}); err != nil {
		return err
	}
	c, broken, err := o.current(ctx, stored)
	if err != nil || broken != nil {
		return err
	}
	return o.close(ctx, c, record.ByValue)
}

// follow deals with the violations that the pending changes have caused, but for those that have conflict rows.
func (e *enforcer) follow(ctx context.Context) error {
	e.following = true
	defer func() { e.following = false }()
	var queue []*record.Conflict
	for {
		found, err := e.newViolations(ctx)
		queue = append(queue, found...)
		if err != nil || len(queue) == 0 {
			return err
		}
		next := queue[0]
		queue = queue[1:]
		steps := e.steps
		_, v, err := e.current(ctx, next)
		if v != nil && err == nil {
			err = e.step(ctx, v)
		}
		if err != nil {
			return err
		}
		if e.steps > steps {
			queue = append(queue, next) // one step may not have been enough
		}
	}
}

// newViolations returns the violations that the pending changes have caused.
func (e *enforcer) newViolations(ctx context.Context) (found []*record.Conflict, err error) {
	pending := e.pending
	e.pending = nil
	for _, change := range pending {
		to := e.toCurrent.From(change.table)
		if to == nil || change.Key == nil {
			continue
		}
		rows, err := e.editor.Table(to.To.Name)
		if err != nil {
			return nil, err
		}
		converted := rowops.ConvertChanges(to, rowops.ListChanges(change.Change))
		err = rowops.CheckChanges(ctx, e.editor, rows.Name, rowops.AsDeletesAndInserts(rows, converted), func(v *table.Violation) error {
			c := record.ForViolation(v)
			known, err := e.conflicts.Get(c.NewID())
			if known == nil {
				found = append(found, c)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}
