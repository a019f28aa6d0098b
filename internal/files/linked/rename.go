package linked

import (
	"context"
	"slices"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/files/sqlitefile"
	"tabletrail/internal/storage/tree"
)

// renames reports whether some of a table's columns have new names, which the file can be given in place, and that is all.
func (j job) renames(whole sqlitefile.Whole) bool {
	s := j.from
	if !j.canAlter() || len(j.to.Columns) != len(s.Columns) {
		return false
	}
	renamed := s.Clone()
	for i, c := range j.to.Columns {
		if c.Name == s.Columns[i].Name {
			continue
		}
		if hasName(s.present, c.Name) {
			return false
		}
		renameColumn(&renamed, i, c.Name)
	}
	return sameInFile(renamed, j.to.Schema) && whole.CanRelabel(s.layer, j.at)
}

func renameColumn(s *table.Schema, i int, name string) {
	lists := [][]string{s.Key}
	for _, index := range s.Indexes {
		lists = append(lists, index.Columns)
	}
	for _, fk := range s.ForeignKeys {
		lists = append(lists, fk.Columns)
	}
	for _, names := range lists {
		if at := slices.Index(names, s.Columns[i].Name); at >= 0 {
			names[at] = name
		}
	}
	s.Columns[i].Name = name
}

// rename reports whether it did so. SQLite refuses while any view or trigger is broken, and the table is then made again.
func (r *refresher) rename(ctx context.Context, j job) (bool, error) {
	s := j.from
	if err := r.conn.Exec("SAVEPOINT renaming"); err != nil {
		return false, err
	}
	if err := r.withoutMeddling(func() error { return r.patch(ctx, s, tree.Diff(j.to.Rows, j.to.Rows)) }); err != nil {
		return false, err
	}
	for i, c := range j.to.Columns {
		sql := "ALTER TABLE " + sqltext.Quote(s.name) + " RENAME " + sqltext.Quote(s.names[i]) + " TO " + sqltext.Quote(c.Name)
		if c.Name != s.names[i] && r.conn.Exec(sql) != nil {
			return false, r.conn.Exec("ROLLBACK TO renaming; RELEASE renaming")
		}
	}
	return true, r.conn.Exec("RELEASE renaming")
}
