package conflict

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/merge/schemaops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// Refresh brings the conflict rows in step with the working set. A constraint that the tables no longer break loses
// its rows, and one that a decision broke gets some. So the tables are valid whenever none remains.
func (o *Open) Refresh(ctx context.Context, data table.Snapshot) error {
	o.forgetWhereabouts()
	if !o.stale && data.Hash() == o.checked.Hash() {
		return nil
	}
	if err := o.catchUp(ctx, data); err != nil {
		return err
	}
	if o.Previewed && o.Count() == 0 {
		return o.endPreview(ctx, data)
	}
	return nil
}

// catchUp is Refresh for tables that have changed, or have had an answer.
func (o *Open) catchUp(ctx context.Context, data table.Snapshot) error {
	o.Reaching = o.Reaching || !o.stale
	o.use(data.Edit())
	delta, err := table.Diff(ctx, o.checked, data)
	if err != nil {
		return err
	}
	if !o.stale {
		if err := o.noteEdits(ctx, delta); err != nil {
			return err
		}
	}
	if o.conflicts.BrokenConstraints() > 0 || delta.From.Hash() != delta.To.Hash() {
		if err := o.recheckAll(ctx); err != nil {
			return err
		}
	}
	if err := o.recheckMended(ctx); err != nil {
		return err
	}
	for _, t := range delta.Tables {
		o.Counted = o.Counted || !o.stale && t.To != nil && t.To.HasCounter()
	}
	noteIfOnlyUpdated := o.watchKeys(&delta, data)
	if err := o.addBrokenConstraints(ctx, delta); err != nil {
		return err
	}
	noteIfOnlyUpdated()
	if err := o.addBrokenDefinitions(ctx); err != nil {
		return err
	}
	o.checked = data
	o.stale = false
	o.mended = record.NewLedger(o.graph.Env)
	return nil
}

// addBrokenConstraints gives a conflict to each row that breaks a constraint because of some changes.
func (o *Open) addBrokenConstraints(ctx context.Context, delta table.Delta) error {
	report := record.ReportTo(func(c *record.Conflict) error { return o.addBroken(ctx, c) })
	checkWhole := schemaops.StricterTables(delta.From, delta.To)
	for _, t := range delta.Tables {
		if t.To == nil {
			continue
		}
		if t.From != nil && !table.NewConverter(t.From, t.To).SameKeys() {
			checkWhole = append(checkWhole, t.To) // its conflicts may not have found their rows again
		}
		if err := rowops.CheckChanges(ctx, o.editor, t.To.Name, t.Rows, report); err != nil {
			return err
		}
	}
	for _, l := range checkWhole {
		if err := rowops.CheckTable(ctx, o.editor, l.Name, report); err != nil {
			return err
		}
	}
	return nil
}

// recheckMended brings back the conflicts whose rows are broken again. Such a row may be just as it was when it was
// last checked, and then no diff shows it.
func (o *Open) recheckMended(ctx context.Context) error {
	for stored, err := range o.mended.All(nil) {
		if err != nil {
			return err
		}
		c, v, err := o.current(ctx, stored)
		if v != nil && err == nil {
			err = o.conflicts.Add(c.WithViolation(v))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addBroken records a constraint that the change to some row broke.
func (o *Open) addBroken(ctx context.Context, c *record.Conflict) error {
	c.Source = o.lastSource()
	c.Revision = min(o.mended.Count(), 1)
	if err := o.fillSides(ctx, c, Base, Ours, Theirs); err != nil {
		return err
	}
	return o.conflicts.Add(c)
}

// recheckAll drops the conflicts that no longer hold: the constraint is met, the definition works, or the cell is gone
// with its column. They count as settled by an edit.
func (o *Open) recheckAll(ctx context.Context) error {
	if err := o.followBrokenRows(ctx); err != nil {
		return err
	}
	checkers := map[*table.Layout]*table.Checker{}
	for stored, err := range o.conflicts.All(nil) {
		if err != nil {
			return err
		}
		c, holds, err := o.recheck(ctx, stored, checkers)
		switch {
		case err != nil:
			return err
		case holds || stored.Masked:
		case hasTurn(stored) && o.lostItsRow(stored): // its turn can still find the row
		case !stored.Kind.IsConstraint() && !o.stale && o.lostItsRow(stored):
			return fmt.Errorf("%s can't follow its row to the table's new key: settle it first", c)
		case c.Key != nil || c.Aspects&record.OfDependency != 0:
			if err := o.dismiss(ctx, c, record.ByEdit); err != nil {
				return err
			}
		}
	}
	return nil
}

// recheck returns a conflict in the working set's terms, and whether it still holds. checkers is a cache.
func (o *Open) recheck(ctx context.Context, stored *record.Conflict, checkers map[*table.Layout]*table.Checker) (c *record.Conflict, holds bool, err error) {
	c, holds = stored.In(o.toCurrent)
	switch {
	case c.Aspects&record.OfDependency != 0:
		holds, err = c.BrokenIn(o.graph.Env, o.editor.Catalog())
	case holds && c.Kind.IsConstraint():
		if checkers[c.Table] == nil {
			if checkers[c.Table], err = o.editor.Checker(c.Table.Name); err != nil {
				return nil, false, err
			}
		}
		holds, err = o.restate(ctx, checkers[c.Table], c)
	}
	return c, holds, err
}

// lostItsRow reports whether a conflict's table is still there, under a key that doesn't tell which row is meant.
func (o *Open) lostItsRow(c *record.Conflict) bool {
	to := o.toCurrent.From(c.Table)
	if to == nil || c.Key == nil {
		return false
	}
	_, err := rowops.ConvertRow(to, rowops.Row{Key: c.Key, Data: []byte{}})
	return err != nil
}

// restate reports whether a conflict over a constraint still stands. If definitions have changed it is recorded
// afresh, since they are part of its ID.
func (o *Open) restate(ctx context.Context, checker *table.Checker, c *record.Conflict) (stands bool, err error) {
	v, err := o.violation(ctx, checker, c)
	if v == nil {
		return false, err
	}
	now := c.WithViolation(v)
	if slices.Equal(now.NewID(), c.ID) {
		return true, nil
	}
	if err := o.conflicts.Remove(c); err != nil {
		return false, err
	}
	return true, o.conflicts.Add(now)
}

// dismiss drops a conflict without changing the tables, and logs its row as it now is.
func (o *Open) dismiss(ctx context.Context, c *record.Conflict, how string) error {
	if err := o.conflicts.Remove(c); err != nil {
		return err
	}
	if c.Kind == record.ForeignKey {
		if err := o.keepBrokenLink(ctx, c); err != nil {
			return err
		}
	}
	var result rowops.Row
	if rows, err := o.editor.Table(c.TableName()); err == nil && rows.Layout == c.Table && c.Key != nil && !c.InCell() {
		if result.Data, err = rows.Get(c.Key); err != nil {
			return err
		}
		result.Key = c.Key
		if result.Data == nil && c.Kind.IsConstraint() { // the edit that mended it may have been to its key
			if result, err = o.keyNow(ctx, newReader(o.checked), c.Table, c.Key); err != nil {
				return err
			}
		}
	}
	return o.logResolution(c, how, result)
}

// violation returns how a conflict's row breaks its constraint now, or nil. A CHECK may have been reworded and
// columns made again since, so failing the very constraint, any other of its kind that has no conflict row will do.
func (o *Open) violation(ctx context.Context, checker *table.Checker, c *record.Conflict) (found *table.Violation, err error) {
	rows, err := o.editor.Table(c.Table.Name)
	if err != nil {
		return nil, err
	}
	cells, err := rows.Get(c.Key)
	if cells == nil {
		return nil, err
	}
	var unlisted *table.Violation
	err = checker.All(ctx, tree.Change{Key: c.Key, New: cells}, func(v *table.Violation) error {
		now := record.ForViolation(v)
		if now.Kind != c.Kind {
			return nil
		}
		if now.Subject == c.Subject {
			found = v
		}
		other, err := o.conflicts.Get(now.NewID())
		if other == nil && unlisted == nil {
			unlisted = v
		}
		return err
	})
	return cmp.Or(found, unlisted), err
}
