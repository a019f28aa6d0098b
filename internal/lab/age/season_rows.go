package age

import (
	"bytes"
	"context"
	"slices"
	"strconv"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/lab/survey"
	"tabletrail/internal/storage/tree"
)

// encodedEdits has a list of changes for each position in the catalog.
type encodedEdits [][]tree.Change

// encodeEdits sorts each table's changes, and gives new rows a birth.
func encodeEdits(catalog *table.Catalog, edits []rowEdit, birth table.Birth) (encodedEdits, error) {
	encoded := make(encodedEdits, len(catalog.Tables))
	for _, e := range edits {
		at := catalog.Position(e.table.Name)
		l := catalog.Tables[at]
		var c tree.Change
		var values []value.Value
		if e.old != nil {
			values = valuesOf(e.table, e.old)
			c.Old = l.AppendCells([]byte{}, values)
		}
		if e.new != nil {
			values = valuesOf(e.table, e.new)
			c.New = l.AppendCells([]byte{}, values)
		}
		if e.old == nil {
			c.New = birth.Mark(c.New)
		}
		var err error
		if c.Key, err = l.AppendKey(nil, values); err != nil {
			return nil, err
		}
		encoded[at] = append(encoded[at], c)
	}
	for _, changes := range encoded {
		slices.SortFunc(changes, byKey)
	}
	return encoded, nil
}

func byKey(a, b tree.Change) int { return bytes.Compare(a.Key, b.Key) }

func valuesOf(t *survey.Table, row survey.Row) []value.Value {
	values := make([]value.Value, len(row))
	for i, cell := range row {
		n, _ := strconv.ParseFloat(cell, 64) // the survey wrote it, and its integers are small
		switch {
		case cell == "":
		case t.Columns[i].Type == "BIGINT":
			values[i] = value.Int(int64(n))
		case t.Columns[i].Type == "DOUBLE":
			values[i] = value.Real(n)
		default:
			values[i] = value.Text(cell)
		}
	}
	return values
}

// streams returns the edits as a commit takes them.
func (e encodedEdits) streams() []tree.Changes {
	streams := make([]tree.Changes, len(e))
	for at, changes := range e {
		if len(changes) == 0 {
			continue
		}
		streams[at] = func(yield func(tree.Change, error) bool) {
			for _, c := range changes {
				if !yield(c, nil) {
					return
				}
			}
		}
	}
	return streams
}

// applyInTurn returns some tables with each row as the last of the edits to it leaves it.
func applyInTurn(ctx context.Context, data table.Snapshot, all []encodedEdits) (table.Snapshot, error) {
	rows := make([]tree.Tree, len(data.Catalog.Tables))
	err := table.Each(ctx, len(rows), func(ctx context.Context, at int) (err error) {
		var changes []tree.Change
		for _, edits := range slices.Backward(all) {
			changes = append(changes, edits[at]...)
		}
		slices.SortStableFunc(changes, byKey)
		changes = slices.CompactFunc(changes, func(a, b tree.Change) bool { return byKey(a, b) == 0 })
		rows[at], err = data.At(at).Rows.Apply(ctx, func(yield func(tree.Edit, error) bool) {
			for _, c := range changes {
				if !yield(tree.Edit{Key: c.Key, Value: c.New, Delete: c.New == nil}, nil) {
					return
				}
			}
		})
		return err
	})
	return data.Env.NewSnapshot(data.Catalog, rows), err
}
