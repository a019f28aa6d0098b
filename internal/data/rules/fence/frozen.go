package fence

import (
	"bytes"
	"cmp"
	"context"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// A Frost tells which rows are frozen in one version of the tables. It goes up from a row by its foreign keys, and so
// never reads a table. It is not safe for concurrent use.
type Frost struct {
	fence  *Fence
	tables *table.Editor
	// known has the answers for the parents so far.
	known map[reference]bool
	// last is the latest answer about a row's parents. Rows come in order, so the next often has the same.
	last struct {
		table   *table.Layout
		parents []byte
		frozen  bool
	}
	scratch []byte
}

// A reference is what some children have in the columns of a foreign key.
type reference struct {
	link   *table.Link
	values string
}

// In returns the frost of some tables that have the fence's catalog.
func (f *Fence) In(data table.Snapshot) *Frost {
	return &Frost{fence: f, tables: data.Edit(), known: map[reference]bool{}}
}

// Covers reports whether a row meets a condition, or any of its ancestors does.
func (f *Frost) Covers(ctx context.Context, l *table.Layout, row []value.Value) (bool, error) {
	if meets, err := f.meets(l, row); meets || err != nil {
		return meets, err
	}
	return f.coversParent(ctx, l, row)
}

func (f *Frost) meets(l *table.Layout, row []value.Value) (bool, error) {
	for _, holds := range f.fence.conditions[l] {
		if meets, err := holds(row); meets || err != nil {
			return meets, err
		}
	}
	return false, nil
}

// An ancestor is a row that a search has reached by a reference of its child's.
type ancestor struct {
	table *table.Layout
	row   []value.Value
	by    reference
	child *ancestor
}

// coversParent is Covers without the row itself.
func (f *Frost) coversParent(ctx context.Context, l *table.Layout, row []value.Value) (bool, error) {
	f.scratch = f.scratch[:0]
	for _, link := range f.fence.up[l] {
		for _, i := range link.ChildColumns {
			f.scratch = value.AppendCell(f.scratch, row[i])
		}
	}
	if f.last.table != l || !bytes.Equal(f.last.parents, f.scratch) {
		frozen, err := f.search(ctx, l, row)
		if err != nil {
			return false, err
		}
		f.last.table = l
		f.last.parents = append(f.last.parents[:0], f.scratch...)
		f.last.frozen = frozen
	}
	return f.last.frozen, nil
}

// search looks for a frozen ancestor. Rows may refer to each other in a ring, so none is known to be free until it has ended.
func (f *Frost) search(ctx context.Context, l *table.Layout, row []value.Value) (bool, error) {
	seen := map[reference]bool{}
	for queue := []*ancestor{{table: l, row: row}}; len(queue) > 0; queue = queue[1:] {
		parents, frozen, err := f.climb(ctx, queue[0], seen)
		if err != nil {
			return false, err
		}
		if frozen {
			for a := queue[0]; a.child != nil; a = a.child {
				f.known[a.by] = true
			}
			return true, nil
		}
		queue = append(queue, parents...)
	}
	for ref := range seen {
		f.known[ref] = false
	}
	return false, nil
}

// climb reports whether one of a row's parents is plainly frozen. If none is, it returns those that are still in doubt.
func (f *Frost) climb(ctx context.Context, from *ancestor, seen map[reference]bool) (parents []*ancestor, frozen bool, err error) {
	for _, link := range f.fence.up[from.table] {
		values := rowops.Pick(from.row, link.ChildColumns)
		if rowops.HasNull(values) {
			continue
		}
		ref := reference{link, link.AsParent(values)}
		if _, known := f.known[ref]; !known && !seen[ref] {
			seen[ref] = true
			row, err := f.examine(ctx, ref, values)
			if err != nil {
				return nil, false, err
			}
			if row != nil {
				parents = append(parents, &ancestor{table: link.Target, row: row, by: ref, child: from})
			}
		}
		if f.known[ref] {
			return nil, true, nil
		}
	}
	return parents, false, nil
}

// examine returns a parent, or nil, and notes it if it meets a condition.
func (f *Frost) examine(ctx context.Context, ref reference, values []value.Value) ([]value.Value, error) {
	parent, err := parentIn(ctx, f.tables, ref.link, values)
	if parent.Data == nil || err != nil {
		return nil, err
	}
	row, err := rowops.Decode(ref.link.Target, parent.Key, parent.Data)
	if err != nil {
		return nil, err
	}
	meets, err := f.meets(ref.link.Target, row)
	if meets {
		f.known[ref] = true
	}
	return row, err
}

// parentIn returns the row that some values refer to by a link, if there is one.
func parentIn(ctx context.Context, tables *table.Editor, link *table.Link, values []value.Value) (parent rowops.Row, err error) {
	rows, err := tables.Table(link.Target.Name)
	if err != nil {
		return parent, err
	}
	for key, err := range rows.Find(ctx, link.TargetColumns, values) {
		if err == nil {
			parent.Key = append(parent.Key, key...)
			parent.Data, err = rows.Get(key)
		}
		return parent, err
	}
	return parent, nil
}

// Approved returns the keys of the rows that some changes make meet a condition. The fence must be around the catalog after them.
func (f *Fence) Approved(t table.TableDelta) (keys []string, err error) {
	if len(f.conditions[t.To]) == 0 {
		return nil, nil
	}
	frost, d := &Frost{fence: f}, newDecoder(t.To)
	ended, endedAt := []byte{}, ""
	for change, err := range table.DiffByID(t.Rows) {
		was, now, errRow := d.decode(change)
		if err := cmp.Or(err, errRow); err != nil {
			return nil, err
		}
		if now == nil {
			ended, endedAt = append(ended[:0], change.Old...), string(change.OldKey)
		} else if was == nil && endedAt == string(change.NewKey) { // it takes the place of a row, and so has its children
			was, now, _ = d.decode(table.RowChange{OldKey: change.NewKey, Old: ended, NewKey: change.NewKey, New: change.New}) // both have been decoded
		}
		if was == nil || now == nil {
			continue
		}
		met, errWas := frost.meets(t.To, was)
		meets, errNow := frost.meets(t.To, now)
		if err := cmp.Or(errWas, errNow); err != nil {
			return nil, err
		}
		if meets && !met {
			keys = append(keys, string(change.NewKey))
		}
	}
	return keys, nil
}
