package table

import (
	"cmp"
	"context"

	"tabletrail/internal/storage/tree"
)

// AsSeen returns the tables that people see differ. It leaves out the changes that only replace a row by an equal one.
// from and to build the two versions, which few deltas need. from may be nil.
func (d Delta) AsSeen(ctx context.Context, from, to func() (Snapshot, error)) (seen []TableDelta, _ error) {
	for _, t := range d.Tables {
		if err := t.leaveOutLaterDefaults(ctx, from, to); err != nil {
			return nil, err
		}
		t.Rows = Visible(t.Rows)
		if empty, err := t.empty(); err != nil {
			return nil, err
		} else if !empty {
			seen = append(seen, t)
		}
	}
	return seen, nil
}

// leaveOutLaterDefaults compares the rows again if a new column's default is no longer the one that it was added with. A delta
// gives older rows the present default, which they never had. Here they have NULL.
func (t *TableDelta) leaveOutLaterDefaults(ctx context.Context, from, to func() (Snapshot, error)) error {
	if t.From == nil || t.To == nil || t.From == t.To || from == nil {
		return nil
	}
	schema, anyLater := t.To.Clone(), false
	for i, source := range MatchColumns(t.From, t.To) {
		if c := &schema.Columns[i]; source < 0 && len(c.Fill) > 0 && len(c.Backfill) > 0 && !t.To.InKey(i) {
			c.Fill = nil
			anyLater = true
		}
	}
	if !anyLater {
		return nil
	}
	bare, compileErr := Compile(schema)
	was, fromErr := from()
	now, toErr := to()
	if err := cmp.Or(compileErr, fromErr, toErr); err != nil {
		return err
	}
	old, err := now.Env.Carry(ctx, was.At(was.Catalog.Position(t.From.Name)), bare)
	if err == nil {
		t.Rows = tree.Diff(old, now.At(now.Catalog.Position(t.To.Name)).Rows)
	}
	return err
}

// empty reports whether nothing differs after all, as when one commit undoes another.
func (t TableDelta) empty() (bool, error) {
	if t.From == nil || t.To == nil || !SameSchema(t.From, t.To) {
		return false, nil
	}
	for _, err := range t.Rows {
		return false, err
	}
	return true, nil
}
