package fence

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// An Effect is the shared tables before and after a merge. Where that clashes, both have the same.
type Effect struct{ Before, After table.Snapshot }

// A Crossing is what an effect does against one rule in one shared table.
type Crossing struct {
	Table *table.Layout
	// Columns are the positions of the locked columns that it changes. Without any, it changes frozen rows.
	Columns []int
	// Rows are those changes. There are none if the table's definition changes too, which leaves all in doubt.
	Rows []table.RowChange

	// layout is that of the rows, which may have more columns than Table.
	layout *table.Layout
}

// CrossingBy returns the crossing of another rule, by some rows of a shared table that have a layout of their own.
func CrossingBy(shared, layout *table.Layout, rows []table.RowChange) Crossing {
	return Crossing{Table: shared, Rows: rows, layout: layout}
}

// Crossings returns where an effect crosses the fence, which must be around the catalog before it.
func (f *Fence) Crossings(ctx context.Context, e Effect) (all []Crossing, err error) {
	delta, err := table.Diff(ctx, e.Before, e.After)
	frost := f.In(e.Before)
	for pass := 0; pass < len(delta.Tables)+1 && err == nil; pass++ { // a longer chain waits by its foreign keys
		grew := false
		if all, err = f.crossingsOf(ctx, frost, delta); err == nil {
			grew, err = frost.follow(all)
		}
		if !grew {
			break
		}
	}
	return all, err
}

// follow has the frost know the frozen rows of some crossings by their new keys too, and reports whether that is news.
// A curator may have given them those in the same backlog.
func (f *Frost) follow(crossings []Crossing) (grew bool, err error) {
	maps.DeleteFunc(f.known, func(_ reference, frozen bool) bool { return !frozen })
	f.last.table = nil
	before := len(f.known)
	for _, link := range f.fence.catalog.Links() {
		at := slices.IndexFunc(crossings, func(c Crossing) bool { return c.Table == link.Target && c.Columns == nil && c.Rows != nil })
		if at < 0 || link.Broken != nil {
			continue
		}
		if err := f.followBy(link, crossings[at]); err != nil {
			return false, err
		}
	}
	return len(f.known) > before, nil
}

func (f *Frost) followBy(link *table.Link, parents Crossing) error {
	d := newDecoder(parents.layout)
	for _, change := range parents.Rows {
		was, now, err := d.decode(change)
		if err != nil {
			return err
		}
		if now == nil {
			continue
		}
		if values := rowops.Pick(now, link.TargetColumns); was == nil || !rowops.EqualValues(values, rowops.Pick(was, link.TargetColumns)) {
			f.known[reference{link, link.AsParent(values)}] = true
		}
	}
	return nil
}

// A decoder reads both versions of one changed row after another, into the same memory.
type decoder struct {
	rows   [2]*table.Row
	values [2][]value.Value
}

func newDecoder(l *table.Layout) *decoder {
	return &decoder{rows: [2]*table.Row{l.NewRow(), l.NewRow()}}
}

// decode returns nil for a version that is not there.
func (d *decoder) decode(change table.RowChange) (was, now []value.Value, err error) {
	var both [2][]value.Value
	for i, version := range versions(change) {
		if version.Data == nil {
			continue
		}
		if err := d.rows[i].Reset(version.Key, version.Data); err != nil {
			return nil, nil, err
		}
		d.values[i] = d.rows[i].AppendValues(d.values[i][:0])
		both[i] = d.values[i]
	}
	return both[0], both[1], nil
}

func (f *Fence) crossingsOf(ctx context.Context, frost *Frost, delta table.Delta) (all []Crossing, err error) {
	for _, t := range delta.Tables {
		var own []Crossing
		switch {
		case err != nil:
		case !f.mayFreeze[t.From] && len(f.locked[t.From]) == 0:
		case keepsRows(t):
			own, err = frost.crossingsIn(ctx, t)
		default:
			own, err = f.doubtsIn(t)
		}
		all = append(all, own...)
	}
	return all, err
}

// keepsRows reports whether a table's rows can be read alike before and after a change, which may have added columns.
func keepsRows(t table.TableDelta) bool {
	if t.To == nil || len(t.To.Columns) < len(t.From.Columns) || !t.To.KeyedLike(t.From) {
		return false
	}
	for i, source := range table.MatchColumns(t.From, t.To)[:len(t.From.Columns)] {
		if source != i || t.From.Columns[i].Type != t.To.Columns[i].Type {
			return false
		}
	}
	return true
}

// doubtsIn is crossingsIn for a table that is dropped or laid out anew. Any row that changes with that may be guarded.
func (f *Fence) doubtsIn(t table.TableDelta) (all []Crossing, err error) {
	for _, err := range t.Rows {
		if columns := f.locked[t.From]; len(columns) > 0 {
			all = append(all, Crossing{Table: t.From, Columns: columns})
		}
		if f.mayFreeze[t.From] {
			all = append(all, Crossing{Table: t.From})
		}
		return all, err
	}
	return nil, nil
}

func (f *Frost) crossingsIn(ctx context.Context, t table.TableDelta) ([]Crossing, error) {
	locked, frozen := Crossing{Table: t.From, layout: t.To}, Crossing{Table: t.From, layout: t.To}
	d := newDecoder(t.To)
	for change, err := range table.DiffByID(t.Rows) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if !change.Moved() && table.SameCells(change.Old, change.New) { // two laptops entered the same row
			continue
		}
		was, now, err := d.decode(change)
		if err != nil {
			return nil, err
		}
		if columns := f.fence.lockedWritten(t.From, was, now); len(columns) > 0 {
			locked.Columns = slices.Compact(slices.Sorted(slices.Values(append(locked.Columns, columns...))))
			locked.add(change)
		}
		if forbidden, err := f.forbids(ctx, t.From, was, now); err != nil {
			return nil, err
		} else if forbidden {
			frozen.add(change)
		}
	}
	return slices.DeleteFunc([]Crossing{locked, frozen}, func(c Crossing) bool { return len(c.Rows) == 0 }), nil
}

func (c *Crossing) add(change table.RowChange) {
	c.Rows = append(c.Rows, table.RowChange{
		OldKey: bytes.Clone(change.OldKey), Old: bytes.Clone(change.Old),
		NewKey: bytes.Clone(change.NewKey), New: bytes.Clone(change.New),
	})
}

// lockedWritten returns the locked columns that differ between two versions of a row. One that is not there has the
// defaults, so that nobody can change a cell by deleting its row and entering it again.
func (f *Fence) lockedWritten(l *table.Layout, was, now []value.Value) (columns []int) {
	for _, i := range f.locked[l] {
		cell := func(row []value.Value) []value.Value {
			if row == nil {
				return []value.Value{rowops.DecodeCell(l.Columns[i].Fill)}
			}
			return row[i : i+1]
		}
		if !rowops.EqualValues(cell(was), cell(now)) {
			columns = append(columns, i)
		}
	}
	return columns
}

// forbids reports whether a change is to a frozen row, or puts a row under one.
func (f *Frost) forbids(ctx context.Context, l *table.Layout, was, now []value.Value) (frozen bool, err error) {
	if was != nil {
		frozen, err = f.Covers(ctx, l, was)
	}
	if frozen || now == nil || err != nil {
		return frozen, err
	}
	return f.coversParent(ctx, l, now)
}

// HoldsNew reports whether a new row sets a locked column, or is under a frozen row.
func (f *Frost) HoldsNew(ctx context.Context, l *table.Layout, row rowops.Row) (bool, error) {
	values, err := rowops.Decode(l, row.Key, row.Data)
	if err != nil {
		return false, err
	}
	if len(f.fence.lockedWritten(l, nil, values)) > 0 {
		return true, nil
	}
	return f.forbids(ctx, l, nil, values)
}

// IsAmong reports whether other crossings of frozen rows have each row of this one, under the same key.
func (c Crossing) IsAmong(others []Crossing) bool {
	at := slices.IndexFunc(others, func(other Crossing) bool { return other.Table.ID == c.Table.ID && other.Columns == nil })
	if at < 0 || len(c.Rows) == 0 {
		return false
	}
	keys := map[string]bool{}
	for _, row := range others[at].Rows {
		keys[string(keyOf(row))] = true
	}
	return !slices.ContainsFunc(c.Rows, func(row table.RowChange) bool { return !keys[string(keyOf(row))] })
}
