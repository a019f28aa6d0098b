package counts

import (
	"context"
	"encoding/binary"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A commit has a field of history.TagAdded for each column that it added to. Its bytes are the column's ID, and its
// tree holds, by the key of each row, the amount as a varint. Amounts wrap around, as does every sum of them.

// A Recorder notes additions for a working set's fields. Its zero value has none.
type Recorder struct{ columns []recordedColumn }

type recordedColumn struct {
	table, column table.ID
	amounts       *tree.Editor
}

func (c recordedColumn) isIn(f history.Field) bool {
	return isAdded(f) && f.Table == c.table && table.ID(f.Bytes) == c.column
}

func isAdded(f history.Field) bool { return f.Tag == history.TagAdded && len(f.Trees) == 1 }

// Clone returns an independent copy.
func (r Recorder) Clone() Recorder {
	clone := Recorder{slices.Clone(r.columns)}
	for i, c := range clone.columns {
		clone.columns[i].amounts = c.amounts.Clone()
	}
	return clone
}

// Note records that an amount was added to column i of a row.
func (r *Recorder) Note(env *table.Env, l *table.Layout, i int, key []byte, amount int64) error {
	at := slices.IndexFunc(r.columns, func(c recordedColumn) bool { return c.table == l.ID && c.column == l.Columns[i].ID })
	if at < 0 {
		at = len(r.columns)
		r.columns = append(r.columns, recordedColumn{l.ID, l.Columns[i].ID, rowops.EmptyTree(env).Edit()})
	}
	amounts := r.columns[at].amounts
	earlier, _, err := amounts.Get(key)
	if err != nil {
		return err
	}
	return amounts.Put(key, binary.AppendVarint(nil, amountIn(earlier)+amount))
}

// amountIn reads a value of a tree of amounts. Nil is zero.
func amountIn(stored []byte) int64 {
	amount, _ := binary.Varint(stored)
	return amount
}

// AddTo returns fields with the additions that were noted, on top of those that they have.
func (r Recorder) AddTo(ctx context.Context, fields history.Fields) (history.Fields, error) {
	for _, c := range r.columns {
		amounts, err := c.amounts.Flush(ctx)
		if at := slices.IndexFunc(fields, c.isIn); at >= 0 && err == nil {
			amounts, err = sumOf(ctx, amounts.Store().Open(fields[at].Trees[0]), amounts)
		}
		if err != nil {
			return nil, err
		}
		field := history.Field{Tag: history.TagAdded, Table: c.table, Bytes: []byte(c.column), Trees: []chunk.Hash{amounts.Root()}}
		fields = fields.Without(c.isIn).With(field)
	}
	return fields, nil
}

// sumOf adds one tree of amounts to another.
func sumOf(ctx context.Context, earlier, later tree.Tree) (tree.Tree, error) {
	finder := earlier.Edit().Finder()
	return earlier.Apply(ctx, rowops.RewriteRows(later, func(row rowops.Row) ([]byte, error) {
		old, _, err := finder.Get(row.Key)
		return binary.AppendVarint(nil, amountIn(old)+amountIn(row.Data)), err
	}))
}

// Disown returns fields in which each field of additions only says that another copy of the folder may have those too.
// They then set their counts, and a clash over one can't be added up.
func Disown(fields history.Fields) history.Fields {
	fields = slices.Clone(fields)
	for i, f := range fields {
		if isAdded(f) {
			fields[i] = history.Field{Tag: history.TagCopied, Table: f.Table, Bytes: f.Bytes}
		}
	}
	return fields
}

// Recorded reports whether fields have any additions.
func Recorded(fields history.Fields) bool { return slices.ContainsFunc(fields, isAdded) }

// columnOf returns the column that a field has additions to, or nil if it has none or a catalog lacks that column.
func columnOf(f history.Field, catalog *table.Catalog) (*table.Layout, int) {
	if !isAdded(f) {
		return nil, -1
	}
	for _, l := range catalog.Tables {
		i := slices.IndexFunc(l.Columns, func(c table.Column) bool { return c.ID == table.ID(f.Bytes) })
		if l.ID == f.Table && i >= 0 {
			return l, i
		}
	}
	return nil, -1
}

// Confirm returns fields with only those additions that are all the difference between two versions of their cell. So a
// commit tells nothing of a row or an amount that was corrected before it.
func Confirm(ctx context.Context, fields history.Fields, before, after table.Snapshot) (history.Fields, error) {
	confirmed := fields.Without(isAdded)
	sources := table.MatchTables(before.Catalog, after.Catalog)
	for _, f := range fields {
		l, i := columnOf(f, after.Catalog)
		if l == nil || sources[after.Catalog.Position(l.Name)] < 0 {
			continue
		}
		at := after.Catalog.Position(l.Name)
		amounts, err := confirmColumn(ctx, after.Env.Trees.Open(f.Trees[0]), before.At(sources[at]), after.At(at), i)
		if err != nil {
			return nil, err
		}
		f.Trees = []chunk.Hash{amounts}
		if !amounts.IsZero() {
			confirmed = append(confirmed, f)
		}
	}
	return confirmed, nil
}

// confirmColumn returns the root of the amounts by which column i of a table differs from what it was.
func confirmColumn(ctx context.Context, amounts tree.Tree, was, now table.Table, i int) (chunk.Hash, error) {
	to := table.NewConverter(was.Layout, now.Layout)
	to.Lenient = true
	if !to.SameKeys() {
		return chunk.Hash{}, nil
	}
	before := countReader{was.Rows.Edit().Finder(), to, now.NewRow(), i}
	after := countReader{now.Rows.Edit().Finder(), nil, now.NewRow(), i}
	kept := amounts.Edit()
	cursor := amounts.Cursor()
	for cursor.Next() {
		old, err := before.read(cursor.Key())
		if err != nil {
			return chunk.Hash{}, err
		}
		count, err := after.read(cursor.Key())
		if amount := amountIn(cursor.Value()); err == nil && (amount == 0 || !differsBy(old, count, amount)) {
			err = kept.Delete(cursor.Key())
		}
		if err != nil {
			return chunk.Hash{}, err
		}
	}
	if cursor.Err() != nil {
		return chunk.Hash{}, cursor.Err()
	}
	flushed, err := kept.Flush(ctx)
	return flushed.Root(), err
}

// A countReader reads one column of rows whose keys rise.
type countReader struct {
	rows *tree.Finder
	// to converts them first, unless it is nil.
	to     *table.Converter
	row    *table.Row
	column int
}

// read returns a row's value, or NULL if there is no row.
func (r countReader) read(key []byte) (value.Value, error) {
	cells, found, err := r.rows.Get(key)
	if found && r.to != nil && !r.to.SameRows() {
		key, cells, err = r.to.Row(key, cells)
	}
	if !found || err != nil {
		return value.Value{}, err
	}
	if err := r.row.Reset(key, cells); err != nil {
		return value.Value{}, err
	}
	return r.row.Column(r.column), nil
}

func isNumber(v value.Value) bool { return v.Class() == value.ClassInt }

// differsBy reports whether two values are numbers, and the second is the first with an amount added.
func differsBy(was, now value.Value, amount int64) bool {
	return isNumber(was) && isNumber(now) && was.Int()+amount == now.Int()
}
