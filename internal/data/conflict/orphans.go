package conflict

import (
	"context"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// addWouldBeOrphans gives a foreign key conflict to each row that would lack a parent if a delete conflict went their way.
// The merge in the other direction has these rows too, and they show what is at stake before anyone decides.
func (o *Open) addWouldBeOrphans(ctx context.Context) error {
	if len(o.editor.Catalog().Links()) == 0 {
		return nil
	}
	f := orphanFinder{o.editor, o.conflicts, o.addWouldBeOrphan}
	for c, err := range o.conflicts.All(nil) {
		if err == nil && c.Kind == record.Delete {
			err = f.find(ctx, c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// An orphanFinder reports each row that a delete conflict may make an orphan.
type orphanFinder struct {
	editor    *table.Editor
	conflicts *record.Ledger
	report    func(ctx context.Context, cause *record.Conflict, v *table.Violation) error
}

func (f orphanFinder) find(ctx context.Context, c *record.Conflict) error {
	if err := f.checkOurChildren(ctx, c); err != nil {
		return err
	}
	return f.checkTheirRow(ctx, c)
}

// checkTheirRow is for a row of theirs that the tables don't hold: its parent may be gone.
func (f orphanFinder) checkTheirRow(ctx context.Context, c *record.Conflict) error {
	theirs := c.Sides[Theirs]
	if theirs.Data == nil || rowops.Same(theirs.Key, c.Sides[Ours].Key) {
		return nil
	}
	checker, err := f.editor.Checker(c.Table.Name)
	if err != nil {
		return err
	}
	row, err := rowops.Decode(c.Table, theirs.Key, theirs.Data)
	if err != nil {
		return err
	}
	return checker.ForeignKeys(ctx, tree.Change{Key: theirs.Key, New: theirs.Data}, func(v *table.Violation) error {
		if key := parentKey(v.Link, row); key != nil {
			parent := &record.Conflict{Kind: record.Delete, Table: v.Link.Target, Key: key, Column: -1, Source: c.Source}
			if withheld, err := f.conflicts.Get(parent.NewID()); withheld != nil || err != nil {
				return err // the parent has a delete conflict of its own
			}
		}
		return f.report(ctx, c, v)
	})
}

// checkOurChildren is for a row of ours that they removed: its children would lose it.
func (f orphanFinder) checkOurChildren(ctx context.Context, parent *record.Conflict) error {
	ours := parent.Sides[Ours]
	if ours.Data == nil || parent.Sides[Theirs].Data != nil {
		return nil
	}
	row, err := rowops.Decode(parent.Table, ours.Key, ours.Data)
	if err != nil {
		return err
	}
	for _, link := range f.editor.Catalog().Links() {
		if link.Target != parent.Table {
			continue
		}
		values := rowops.Pick(row, link.TargetColumns)
		if rowops.HasNull(values) {
			continue
		}
		if err := f.reportChildren(ctx, parent, link, values); err != nil {
			return err
		}
	}
	return nil
}

// reportChildren reports each row that refers to these values of a parent, other than the parent itself.
func (f orphanFinder) reportChildren(ctx context.Context, parent *record.Conflict, link *table.Link, values []value.Value) error {
	for key, err := range f.editor.Children(ctx, link, values) {
		if err != nil {
			return err
		}
		if link.Child == parent.Table && rowops.Same(key, parent.Sides[Ours].Key) {
			continue
		}
		if err := f.report(ctx, parent, record.Orphan(link, key)); err != nil {
			return err
		}
	}
	return nil
}

func (o *Open) addWouldBeOrphan(ctx context.Context, parent *record.Conflict, v *table.Violation) error {
	c := record.ForViolation(v)
	c.Awaits = parent.ID
	c.Source = parent.Source
	if err := o.fillSides(ctx, c, Base, Ours, Theirs); err != nil {
		return err
	}
	if c.Sides[Theirs].Data == nil && c.Sides[Base].Data != nil {
		return nil // they removed it as well, and it has a delete conflict of its own
	}
	return o.conflicts.Add(c)
}

// orphanIfRowReturns returns the violation that a row would have if its own delete conflict brought it in, or nil.
func (o *Open) orphanIfRowReturns(ctx context.Context, checker *table.Checker, c *record.Conflict) (found *table.Violation, err error) {
	own, err := o.conflicts.Get(c.Awaits)
	if own == nil {
		return nil, err
	}
	own, _ = own.In(o.toCurrent)
	if own.Table != c.Table || !rowops.Same(own.Sides[Theirs].Key, c.Key) {
		return nil, nil
	}
	err = checker.ForeignKeys(ctx, tree.Change{Key: c.Key, New: own.Sides[Theirs].Data}, func(v *table.Violation) error {
		if record.ForViolation(v).Subject == c.Subject {
			found = v
		}
		return nil
	})
	return found, err
}

// orphanIfParentGoes returns the violation that a row would have if its parent lost its delete conflict, or nil if that is
// settled or the row has another parent by now.
func (o *Open) orphanIfParentGoes(ctx context.Context, c *record.Conflict, cells []byte) (*table.Violation, error) {
	parent, err := o.conflicts.Get(c.Awaits)
	link := record.LinkOf(o.editor.Catalog(), c)
	if parent == nil || link == nil || link.Broken != nil {
		return nil, err
	}
	parent, _ = parent.In(o.toCurrent)
	row, err := rowops.Decode(c.Table, c.Key, cells)
	if err != nil {
		return nil, err
	}
	parents, err := o.editor.Table(link.Target.Name)
	if err != nil {
		return nil, err
	}
	for key, err := range parents.Find(ctx, link.TargetColumns, rowops.Pick(row, link.ChildColumns)) {
		if err != nil || rowops.Same(key, parent.Sides[Ours].Key) {
			return record.Orphan(link, c.Key), err
		}
	}
	return nil, nil
}
