// Package attached finds the files in FILE cells, says where their bytes are, and moves them in and out for SQL.
// remote/ship moves them to and from hosts.
package attached

import (
	"context"
	"errors"
	"iter"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/value"
	"tabletrail/internal/laptop"
	"tabletrail/internal/query"
	"tabletrail/internal/storage/extsort"
)

// A Selection picks the files in some rows.
type Selection struct {
	Table, Where string
	At           string
}

// Each passes each file of the working set to use, once.
func Each(ctx context.Context, l *laptop.Laptop, use func(value.File)) error {
	return With(ctx, l, Selection{}, func(files iter.Seq2[value.File, error]) error {
		for f, err := range files {
			if err != nil {
				return err
			}
			use(f)
		}
		return nil
	})
}

// With passes the selected files to use, each once. The sequence is kept outside memory, and may be read again.
func With(ctx context.Context, l *laptop.Laptop, selection Selection, use func(iter.Seq2[value.File, error]) error) error {
	const sortMemory = 16 << 20
	queries, err := fileQueries(ctx, l, selection)
	if err != nil {
		return err
	}
	sorter := extsort.New(l.Repo.Env.TempDir(), sortMemory)
	defer sorter.Close()
	session := query.NewSession(l.Repo, query.Options{At: selection.At, ReadOnly: true})
	defer session.Close()
	for _, sql := range queries {
		if _, err := session.Run(ctx, sql, func(rows *query.Rows) error { return addFiles(sorter, rows) }); err != nil {
			return err
		}
	}
	return use(func(yield func(value.File, error) bool) {
		var last value.File
		for entry, err := range sorter.Sorted() {
			f, _ := value.FileOf(value.TextBytes(entry.Value)) // only such were added
			if (err != nil || f.Sum != last.Sum) && !yield(f, err) {
				return
			}
			last = f
		}
	})
}

func fileQueries(ctx context.Context, l *laptop.Laptop, selection Selection) (queries []string, err error) {
	from := func(name string) string { return "SELECT * FROM " + sqltext.Quote(name) }
	switch {
	case selection.Table != "" && selection.Where != "":
		return []string{from(selection.Table) + " WHERE (" + selection.Where + "\n)"}, nil
	case selection.Table != "":
		return []string{from(selection.Table)}, nil
	case selection.Where != "":
		return nil, errors.New("a condition needs a table")
	}
	w, err := l.Repo.View()
	if err != nil {
		return nil, err
	}
	data, err := w.DataAt(ctx, selection.At)
	if err != nil {
		return nil, err
	}
	for _, t := range data.Catalog.Tables {
		if len(t.ColumnsOf(value.KindFile)) > 0 {
			queries = append(queries, from(t.Name))
		}
	}
	return queries, nil
}

func addFiles(sorter *extsort.Sorter, rows *query.Rows) error {
	var columns []int
	for i, c := range rows.Columns() {
		if c.Type.Kind == value.KindFile {
			columns = append(columns, i)
		}
	}
	if len(columns) == 0 {
		return errors.New("the table has no FILE column")
	}
	for rows.Next() {
		for _, i := range columns {
			cell := rows.Values()[i]
			if f, ok := value.FileOf(cell); ok {
				if err := sorter.Add(f.Sum[:], cell.Bytes()); err != nil {
					return err
				}
			}
		}
	}
	return rows.Err()
}
