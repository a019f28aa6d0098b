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
	if !r.alterNames(j) {
		return false, r.conn.Exec("ROLLBACK TO renaming; RELEASE renaming")
	}
	return true, r.conn.Exec("RELEASE renaming")
}

func (r *refresher) alterNames(j job) (ok bool) {
	s := j.from
	for i, c := range j.to.Columns {
		sql := "ALTER TABLE " + sqltext.Quote(s.name) + " RENAME " + sqltext.Quote(s.names[i]) + " TO " + sqltext.Quote(c.Name)
		if c.Name != s.names[i] && r.conn.Exec(sql) != nil {
			return false
		}
	}
	return true
}

// markStaleReferences finds the children of the tables whose keys get other columns. A file spells those out even where
// the survey doesn't, and SQLite keeps them right only if they are renamed in place.
func (r *refresher) markStaleReferences(whole sqlitefile.Whole, jobs []job) error {
	isStale := func(fk table.ForeignKey) bool {
		return len(fk.ParentColumns) == 0 && slices.ContainsFunc(jobs, func(parent job) bool {
			return parent.changesKey() && table.Fold(parent.to.Name) == table.Fold(fk.Parent)
		})
	}
	if !slices.ContainsFunc(jobs, job.changesKey) {
		return nil
	}
	if inPlace, err := r.altersAllInPlace(whole, jobs); inPlace || err != nil {
		return err
	}
	for i, j := range jobs {
		jobs[i].hasStaleReference = j.to.Layout != nil && slices.ContainsFunc(j.to.ForeignKeys, isStale)
	}
	return nil
}

func (j job) changesKey() bool {
	return j.from != nil && j.to.Layout != nil && !slices.Equal(j.from.Key, j.to.Key)
}

// altersAllInPlace reports whether no table will be set aside, which can break a view and so stop a renaming.
// It tries the renamings, and undoes them.
func (r *refresher) altersAllInPlace(whole sqlitefile.Whole, jobs []job) (bool, error) {
	if err := r.conn.Exec("SAVEPOINT trial"); err != nil {
		return false, err
	}
	setsAside := slices.ContainsFunc(jobs, func(j job) bool {
		if j.from == nil || !j.reshapes() || j.widens(whole) {
			return false
		}
		return !j.renames(whole) || !r.alterNames(j)
	})
	return !setsAside, r.conn.Exec("ROLLBACK TO trial; RELEASE trial")
}
