package conflict

import (
	"context"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// matchByOldKey is for a version whose rows can't be given a table's present key. It returns the table's rows with only
// what that version has in column i, each found by the columns that were its key there. Where those no longer tell the rows
// apart, it refuses.
func (o *Open) matchByOldKey(ctx context.Context, l *table.Layout, i int, from *versionReader) (tree.Tree, error) {
	old, back := from.table(l)
	toOld := table.NewLenientConverter(l, old.Layout)
	untraceable := refuse("%s has another key now, so the values of %s can't be put back in its rows: take ours",
		l.Name, l.Columns[i].Name)
	if old.Keyless() || slices.ContainsFunc(old.KeyColumns, func(n int) bool { return toOld.Sources[n] < 0 }) {
		return tree.Tree{}, untraceable
	}
	rows, err := rowops.TreeOf(ctx, o.editor, l.Name)
	if err != nil {
		return tree.Tree{}, err
	}
	seen := map[string]bool{}
	return rows.Apply(ctx, rowops.RewriteRows(rows, func(row rowops.Row) ([]byte, error) {
		was, err := rowops.ConvertRow(toOld, row)
		if err != nil || seen[string(was.Key)] {
			return nil, untraceable
		}
		seen[string(was.Key)] = true
		was.Data, err = old.Get(was.Key)
		if err != nil {
			return nil, err
		}
		values := make([]value.Value, len(l.Columns))
		values[i] = rowops.DecodeCell(l.Columns[i].Fill)
		oldValues, err := rowops.Decode(old.Layout, was.Key, was.Data)
		if oldValues != nil && back.Sources[i] >= 0 {
			values[i] = oldValues[back.Sources[i]]
		}
		return l.AppendCells(nil, values), err
	}))
}
