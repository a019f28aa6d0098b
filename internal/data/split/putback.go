package split

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A draft is the tables of a split's first commit.
type draft struct {
	// tip has the backlog's tables, and data those with what waits put back.
	tip, data table.Snapshot
	// rows counts the rows and definitions that were put back.
	rows int
}

// putBack returns the backlog's tables with what has been picked as the base has it. If there can be no such tables
// it returns nil.
func (b *backlog) putBack(ctx context.Context) (*draft, error) {
	tip, err := b.graph.Snapshot(ctx, b.tip())
	if err != nil {
		return nil, err
	}
	d := &draft{tip: tip, rows: len(b.held.views)}
	tables := map[table.ID]table.Table{}
	for _, t := range tip.Tables() {
		tables[t.ID] = t
	}
	for _, p := range b.held.parts { // dropped tables come last
		if err := b.putPartBack(ctx, d, p, tables); err != nil {
			return nil, err
		}
	}
	d.data, err = tip.Env.Assemble(slices.Collect(maps.Values(tables)), b.held.viewsPutBack())
	if err != nil { // a name is taken twice
		return nil, nil
	}
	return d, nil
}

func (b *backlog) putPartBack(ctx context.Context, d *draft, p *part, tables map[table.ID]table.Table) (err error) {
	if !p.holdsAny() {
		return nil
	}
	rows, err := countChangesTo(ctx, table.TableDelta{From: p.From, To: p.To, Rows: p.heldChanges()})
	if err != nil {
		return err
	}
	d.rows += rows
	if p.whole == "" || !p.redefined() && b.input.Base.Data != nil {
		t := tables[p.To.ID]
		t.Rows, err = t.Rows.Apply(ctx, b.oldRows(p.To, b.beforeReverts(ctx, p)))
		tables[p.To.ID] = t
		return err
	}
	if p.To != nil {
		delete(tables, p.To.ID)
	}
	if p.From != nil {
		tables[p.From.ID], err = b.baseTable(ctx, p.From)
	}
	return err
}

// baseTable returns a table of the base, if that is one which a commit can have.
func (b *backlog) baseTable(ctx context.Context, l *table.Layout) (table.Table, error) {
	base, err := b.input.BaseTables(ctx, b.graph)
	if err != nil || b.input.Base.IsPartlyUnknown(l) {
		return table.Table{}, cmp.Or(err, errInseparable)
	}
	t, err := base.Table(l.Name)
	if err != nil || b.input.Base.Data == nil {
		return t, err
	}
	for _, err := range b.oldRows(l, tree.Diff(t.Rows, rowops.EmptyTree(base.Env))) {
		if err != nil {
			return t, err
		}
	}
	return t, nil
}

// oldRows yields the edits that undo some changes. The error is errInseparable if no commit can have an old row.
func (b *backlog) oldRows(l *table.Layout, changes tree.Changes) tree.Edits {
	return func(yield func(tree.Edit, error) bool) {
		for c, err := range changes {
			if err == nil && b.input.Base.Data != nil {
				err = requireReal(l, c.Key, c.Old)
			}
			if !yield(tree.Edit{Key: c.Key, Value: c.Old, Delete: c.Old == nil}, err) || err != nil {
				return
			}
		}
	}
}

// requireReal is for a row of a base that nobody made. Its cells may be unknown, or not fit their types.
func requireReal(l *table.Layout, key, cells []byte) error {
	row, err := rowops.Decode(l, key, cells)
	for i, v := range row {
		if fitted, err := l.Columns[i].Type.Coerce(v); err != nil || !fitted.Equal(v) {
			return errInseparable
		}
	}
	if rowops.HasUnknown(cells) {
		return errInseparable
	}
	return err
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
