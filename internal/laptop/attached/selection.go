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

// EachInUse passes to use, once, each file of the working set and of a remote's branches.
func EachInUse(ctx context.Context, l *laptop.Laptop, remoteName string, use func(value.File)) error {
	notes, err := l.Repo.Metadata()
	if err != nil {
		return err
	}
	branches, err := notes.RemoteBranches(remoteName)
	if err != nil {
		return err
	}
	selections := []Selection{{}}
	for _, name := range branches.Names() {
		selections = append(selections, Selection{At: branches[name].String()})
	}
	return each(ctx, l, selections, use)
}

func each(ctx context.Context, l *laptop.Laptop, selections []Selection, use func(value.File)) error {
	return withAll(ctx, l, selections, func(files iter.Seq2[value.File, error]) error {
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
	return withAll(ctx, l, []Selection{selection}, use)
}

func withAll(ctx context.Context, l *laptop.Laptop, selections []Selection, use func(iter.Seq2[value.File, error]) error) error {
	const sortMemory = 16 << 20
	sorter := extsort.New(l.Repo.Env.TempDir(), sortMemory)
	defer sorter.Close()
	for _, selection := range selections {
		if err := addSelected(ctx, l, sorter, selection); err != nil {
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

func addSelected(ctx context.Context, l *laptop.Laptop, sorter *extsort.Sorter, selection Selection) error {
	queries, err := fileQueries(ctx, l, selection)
	if err != nil {
		return err
	}
	session := query.NewSession(l.Repo, query.Options{At: selection.At, ReadOnly: true})
	defer session.Close()
	for _, sql := range queries {
		if _, err := session.Run(ctx, sql, func(rows *query.Rows) error { return addFiles(sorter, rows) }); err != nil {
			return err
		}
	}
	return nil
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
