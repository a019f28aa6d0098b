package split

import (
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// A draft is the tables of a split's first commit.
type draft struct {
	// tip has the backlog's tables, and data those with what waits put back.
	tip, data table.Snapshot
	// rows counts the rows and definitions that were put back.
	rows int
	// virtual says that the base is one that nobody made. Its cells may be unknown, or not fit their types.
	virtual bool
	// misfits are the parts in which a row of the base doesn't fit the backlog's definition.
	misfits []*part
}

// putBack returns the backlog's tables with what has been picked as the base has it. If there can be no such tables
// it returns nil, and may pick more.
func (b *backlog) putBack(ctx context.Context) (*draft, error) {
	tip, err := b.graph.Snapshot(ctx, b.tip())
	if err != nil {
		return nil, err
	}
	d := &draft{virtual: b.input.Base.Data != nil, tip: tip, rows: len(b.held.views)}
	tables := map[table.ID]table.Table{}
	for _, t := range tip.Tables() {
		tables[t.ID] = t
	}
	for _, p := range b.held.parts { // dropped tables come last
		if err := b.putPartBack(ctx, d, p, tables); err != nil {
			return nil, err
		}
	}
	if len(d.misfits) > 0 {
		b.held.holdTables(d.misfits, "a row that waits would not fit the new definition")
		return nil, nil
	}
	d.data, err = tip.Env.Assemble(slices.Collect(maps.Values(tables)), b.held.viewsPutBack())
	if err != nil { // a name is taken twice
		return nil, nil
	}
	return d, nil
}

func (b *backlog) putPartBack(ctx context.Context, d *draft, p *part, tables map[table.ID]table.Table) (err error) {
	switch {
	case !p.holdsAny():
		return nil
	case p.whole != "" && p.From != nil && b.input.Base.IsPartlyUnknown(p.From):
		return errInseparable
	case p.whole == "" || !p.redefined() && d.virtual:
		t := tables[p.To.ID]
		t.Rows, err = t.Rows.Apply(ctx, d.rowsPutBack(p))
		tables[p.To.ID] = t
		return err
	}
	rows, err := countChangesTo(ctx, p.TableDelta)
	d.rows += rows
	if p.To != nil {
		delete(tables, p.To.ID)
	}
	if p.From != nil && err == nil {
		tables[p.From.ID], err = b.baseTable(ctx, p.From.Name)
	}
	return err
}

// baseTable returns a table of the base, if that is one which a commit can have.
func (b *backlog) baseTable(ctx context.Context, name string) (table.Table, error) {
	base, err := b.input.BaseTables(ctx, b.graph)
	if err != nil {
		return table.Table{}, err
	}
	t, err := base.Table(name)
	if err != nil || b.input.Base.Data == nil {
		return t, err
	}
	for row, err := range tree.Diff(rowops.EmptyTree(base.Env), t.Rows) {
		var values []value.Value
		if err == nil {
			values, err = rowops.Decode(t.Layout, row.Key, row.New)
		}
		if err == nil && (rowops.HasUnknown(row.New) || !fits(t.Layout, values)) {
			err = errInseparable
		}
		if err != nil {
			return t, err
		}
	}
	return t, nil
}

// rowsPutBack yields the edits that put a table's held rows back.
func (d *draft) rowsPutBack(p *part) tree.Edits {
	return func(yield func(tree.Edit, error) bool) {
		for change, err := range p.heldChanges() {
			var cells []byte
			if err == nil {
				cells, err = d.baseRow(p, change)
			}
			d.rows++
			if !yield(tree.Edit{Key: change.Key, Value: cells, Delete: cells == nil}, err) || err != nil {
				return
			}
		}
	}
}

// baseRow returns the old row of a change. The error is errInseparable if no commit can have that row.
func (d *draft) baseRow(p *part, change tree.Change) ([]byte, error) {
	if change.Old == nil || !d.virtual && !p.redefined() {
		return change.Old, nil
	}
	old, err := rowops.Decode(p.To, change.Key, change.Old)
	switch {
	case err != nil:
		return nil, err
	case rowops.HasUnknown(change.Old) || !p.redefined() && !fits(p.To, old):
		return nil, errInseparable
	case !fits(p.To, old):
		d.misfits = append(d.misfits, p)
	}
	return p.To.AppendCells([]byte{}, old), nil
}

// fits reports whether each value of a row is as its column would store it.
func fits(l *table.Layout, row []value.Value) bool {
	for i, v := range row {
		if fitted, err := l.Columns[i].Type.Coerce(v); err != nil || !fitted.Equal(v) {
			return false
		}
	}
	return true
}

// viewsPutBack returns the backlog's views, with those that wait as the base has them.
func (s *selection) viewsPutBack() []table.View {
	waits := func(v table.View) bool { return s.views[table.Fold(v.Name)] != "" }
	views := slices.DeleteFunc(slices.Clone(s.change.To.Views), waits)
	for _, v := range s.change.From.Views {
		if waits(v) {
			views = append(views, v)
		}
	}
	return views
}

// countChanges counts a change's rows and definitions.
func countChanges(ctx context.Context, change table.Delta) (int, error) {
	count := len(change.ChangedViews())
	for _, t := range change.Tables {
		own, err := countChangesTo(ctx, t)
		if err != nil {
			return 0, err
		}
		count += own
	}
	return count, nil
}

// countChangesTo is countChanges for one table. The rows of a dropped table count.
func countChangesTo(ctx context.Context, t table.TableDelta) (int, error) {
	rows, err := table.CountChanges(ctx, t.Rows)
	if !table.SameSchema(t.From, t.To) {
		return int(rows.Total()) + 1, err
	}
	return int(rows.Total()), err
}
