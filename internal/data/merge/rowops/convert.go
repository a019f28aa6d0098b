package rowops

import (
	"bytes"
	"context"
	"errors"

	"tabletrail/internal/data/merge/schemaops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// Converters convert rows, whatever layout they were recorded in, to the layouts of one catalog.
type Converters struct {
	Catalog *table.Catalog
	// Late is given to each converter, and may be nil.
	Late     func(c *table.Column, key, mark []byte) value.Value
	byLayout map[*table.Layout]*table.Converter
}

// NewConverters returns the converters to a catalog.
func NewConverters(to *table.Catalog) *Converters {
	return &Converters{Catalog: to, byLayout: map[*table.Layout]*table.Converter{}}
}

// From returns a lenient converter to the table that a layout has become, or nil if the catalog lacks that.
func (set *Converters) From(from *table.Layout) *table.Converter {
	c, ok := set.byLayout[from]
	if !ok && from != nil {
		if i := table.Match(set.Catalog.Tables, []*table.Layout{from}, schemaops.IdentifyTable)[0]; i >= 0 {
			c = table.NewLenientConverter(from, set.Catalog.Tables[i])
			c.Late = set.Late
		}
		set.byLayout[from] = c
	}
	return c
}

// Use sets the converter for one layout, in place of the one that matching identities and names would give.
func (set *Converters) Use(from *table.Layout, c *table.Converter) { set.byLayout[from] = c }

// ConvertRow converts a row, if there is one, into memory of its own.
func ConvertRow(c *table.Converter, row Row) (Row, error) {
	if row.Data == nil {
		return Row{}, nil
	}
	key, cells, err := c.Row(row.Key, row.Data)
	return Row{bytes.Clone(key), bytes.Clone(cells)}, err
}

// ConvertKey converts a key alone, into memory of its own.
func ConvertKey(c *table.Converter, key []byte) ([]byte, error) {
	row, err := ConvertRow(c, Row{Key: key, Data: []byte{}})
	return row.Key, err
}

// ConvertChanges converts both rows of each change. Their order is no longer that of the keys if those are retyped.
func ConvertChanges(c *table.Converter, changes tree.Changes) tree.Changes {
	if c.From == c.To || c.SameRows() {
		return changes
	}
	return func(yield func(tree.Change, error) bool) {
		for change, err := range changes {
			if err == nil {
				change, err = convertChange(c, change)
			}
			if (err != nil || !tree.SameValue(change.Old, change.New)) && !yield(change, err) {
				return
			}
		}
	}
}

// convertChange converts both rows of one change, into memory of their own.
func convertChange(c *table.Converter, change tree.Change) (tree.Change, error) {
	was, err := ConvertRow(c, Row{change.Key, change.Old})
	if err != nil {
		return tree.Change{}, err
	}
	now, err := ConvertRow(c, Row{change.Key, change.New})
	if now.Key == nil {
		now.Key = was.Key
	}
	return tree.Change{Key: now.Key, Old: was.Data, New: now.Data}, err
}

// Rearranged returns rows under the keys that some changes give them, without those that the changes replace.
func Rearranged(ctx context.Context, rows tree.Tree, changes []table.KeyChange) (tree.Tree, error) {
	moved := rows.Edit()
	for _, c := range changes {
		if err := errors.Join(moved.Delete(c.From), moved.Delete(c.To)); err != nil {
			return rows, err
		}
	}
	for _, c := range changes {
		cells, found, err := rows.Get(c.From)
		if found && !c.Replaced {
			err = moved.Put(c.To, table.WithID(c.To, cells, table.IDOf(c.From, cells)))
		}
		if err != nil {
			return rows, err
		}
	}
	return moved.Flush(ctx)
}

// CopyColumns copies these columns into a table from other rows of its layout. A row that isn't among those gets the
// column's Fill, or keeps a default that is not constant. If only is set, it says which present values to replace.
func CopyColumns(ctx context.Context, t table.Table, from tree.Tree, columns []int, only func(value.Value) bool) (tree.Tree, error) {
	others := from.Cursor()
	return t.Rows.Apply(ctx, RewriteRows(t.Rows, func(stored Row) ([]byte, error) {
		row, err := Decode(t.Layout, stored.Key, stored.Data)
		if err != nil {
			return nil, err
		}
		var other []value.Value
		if others.Seek(stored.Key) && bytes.Equal(others.Key(), stored.Key) {
			if other, err = Decode(t.Layout, stored.Key, others.Value()); err != nil {
				return nil, err
			}
		}
		for _, i := range columns {
			if (only == nil || only(row[i])) && (other != nil || !t.Columns[i].HasLateDefault()) {
				row[i] = cellOrFill(t.Layout, other, i)
			}
		}
		return t.Recode(stored.Data, row), others.Err()
	}))
}

// cellOrFill returns a row's value in column i. If there is no row, or the value is unknown or doesn't fit, it returns
// the column's Fill.
func cellOrFill(l *table.Layout, row []value.Value, i int) value.Value {
	if row != nil && !IsUnknown(row[i]) {
		if fitted, err := l.Columns[i].Type.Coerce(row[i]); err == nil {
			return fitted
		}
	}
	return DecodeCell(l.Columns[i].Fill)
}

// RewriteRows yields an edit for every row of a tree, which gives it the cells that rewrite returns.
func RewriteRows(rows tree.Tree, rewrite func(Row) ([]byte, error)) tree.Edits {
	return func(yield func(tree.Edit, error) bool) {
		cursor := rows.Cursor()
		for ok := cursor.Seek(nil); ok; ok = cursor.Next() {
			cells, err := rewrite(Row{cursor.Key(), cursor.Value()})
			if !yield(tree.Edit{Key: cursor.Key(), Value: cells}, err) || err != nil {
				return
			}
		}
		if cursor.Err() != nil {
			yield(tree.Edit{}, cursor.Err())
		}
	}
}
