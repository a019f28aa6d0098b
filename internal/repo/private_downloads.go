package repo

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// withoutPlainDownloads returns some fields, in whose downloads each column is empty that is private in the working set, or was so
// for a late value. The next download then brings those values as edits.
func (w *Work) withoutPlainDownloads(ctx context.Context, fields history.Fields, late []lateValue) (_ history.Fields, err error) {
	catalogs := []*table.Catalog{w.Data.Catalog}
	for _, v := range late {
		if v.isDropped {
			catalogs = append(catalogs, v.private)
		}
	}
	fields = slices.Clone(fields)
	for _, private := range catalogs {
		for i, f := range fields {
			if f.Tag == history.TagDownload && err == nil {
				fields[i], err = w.withoutPlainDownload(ctx, f, private)
			}
		}
	}
	return fields, err
}

func (w *Work) withoutPlainDownload(ctx context.Context, f history.Field, private *table.Catalog) (history.Field, error) {
	download, err := decodeDownload(f)
	if err != nil {
		return f, err
	}
	then, err := table.Compile(download.Schema)
	if err != nil {
		return f, err
	}
	now := private.Table(then.Name)
	if at := private.PositionOf(f.Table); at >= 0 {
		now = private.Tables[at]
	} else if now == nil {
		return f, nil
	}
	var plain []int
	for i, from := range table.MatchColumns(then, now) {
		if from >= 0 && now.Columns[i].Type.Kind == value.KindPrivate && then.Columns[from].Type.Kind != value.KindPrivate {
			plain = append(plain, from)
			delete(download.Brought, then.Columns[from].ID)
		}
	}
	if len(plain) == 0 {
		return f, nil
	}
	f.Trees = slices.Clone(f.Trees)
	for i, root := range f.Trees {
		if f.Trees[i], err = w.withColumnsEmptied(ctx, root, then, plain); err != nil {
			return f, err
		}
	}
	var record map[string]json.RawMessage // it has more than a downloadRecord
	if err := json.Unmarshal(f.Bytes, &record); err != nil {
		return f, err
	}
	if record["brought"], err = json.Marshal(download.Brought); err == nil {
		f.Bytes, err = json.Marshal(record)
	}
	return f, err
}

func (w *Work) withColumnsEmptied(ctx context.Context, root chunk.Hash, l *table.Layout, columns []int) (chunk.Hash, error) {
	rows := w.Repo.Env.Trees.Open(root)
	emptied, err := rows.Apply(ctx, func(yield func(tree.Edit, error) bool) {
		for c, err := range tree.Diff(rowops.EmptyTree(w.Repo.Env), rows) {
			row, rowErr := rowops.Decode(l, c.Key, c.New)
			if err = cmp.Or(err, rowErr); err != nil {
				yield(tree.Edit{}, err)
				return
			}
			for _, i := range columns {
				row[i] = value.Value{}
			}
			if !yield(tree.Edit{Key: c.Key, Value: l.Recode(c.New, row)}, nil) {
				return
			}
		}
	})
	return emptied.Root(), err
}
