package files

import (
	"fmt"
	"io"
	"slices"

	"tabletrail/internal/base/async"
	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/setting"
)

func isPrivate(t value.Type) bool { return t.Kind == value.KindPrivate }

// callsReveal reports whether a query may give private values. No view can call reveal, so its own text tells.
func callsReveal(sql string) bool {
	named := false
	for t := range sqltext.Scan(sql) {
		if named && t.Is("(") {
			return true
		}
		named = table.Fold(t.Unquoted()) == "reveal"
	}
	return false
}

// revealTables gives the tables their private values if the user has asked for that, and says which the file has.
func (e *exporter) revealTables() {
	if e.queryReveals && !e.Reveal {
		e.note("the file has the private values that reveal() gave, which anybody who gets it can read")
		return
	}
	if !e.queryReveals && !slices.ContainsFunc(e.tables, func(t grid.Table) bool { return slices.ContainsFunc(t.Types, isPrivate) }) {
		return
	}
	if !e.Reveal {
		e.note("private cells are sealed; a reader gets their values with %v", setting.Reveal)
		return
	}
	e.note("the file has the private values, which anybody who gets it can read")
	for i, t := range e.tables {
		e.tables[i] = e.revealed(t)
	}
}

// revealed returns a table with the values and the plain types of its private columns, if the user has asked for those.
func (e *exporter) revealed(t grid.Table) grid.Table {
	if !e.Reveal || !slices.ContainsFunc(t.Types, isPrivate) {
		return t
	}
	plain := withPlainTypes(t)
	plain.Rows = func(visit func([]value.Value) error) error {
		return t.Rows(func(row []value.Value) error {
			row, err := e.revealRow(t, row)
			if err != nil {
				return err
			}
			return visit(row)
		})
	}
	plain.Print = func(w io.Writer, appendRow func([]byte, []value.Value) []byte) error {
		var failure async.FirstError
		failure.Set(t.Print(w, func(dst []byte, row []value.Value) []byte {
			row, err := e.revealRow(t, row)
			if err != nil {
				failure.Set(err)
				return dst
			}
			return appendRow(dst, row)
		}))
		return failure.Get()
	}
	return plain
}

func withPlainTypes(t grid.Table) grid.Table {
	t.Types = slices.Clone(t.Types)
	if t.Schema != nil {
		t.Schema = new(t.Schema.Clone())
	}
	for i, declared := range t.Types {
		t.Types[i] = declared.Typed()
		if t.Schema != nil && isPrivate(declared) {
			t.Schema.Columns[i].Type = t.Types[i]
		}
	}
	return t
}

// revealRow fails at a cell that this laptop can't read, or that is only hidden. An empty one in its place would come back as an edit.
// But nobody can read a damaged cell, so that is left empty.
func (e *exporter) revealRow(t grid.Table, row []value.Value) ([]value.Value, error) {
	row = slices.Clone(row)
	for i, declared := range t.Types {
		if !isPrivate(declared) || row[i].IsNull() {
			continue
		}
		v, isRead := e.repo.Env.Keys.Reveal(row[i])
		if !isRead && e.repo.Env.Keys.IsDamaged(row[i]) {
			e.damaged.Store(t.Name+"."+t.Names[i], true)
			row[i] = value.Value{}
			continue
		}
		if isRead && v.IsNull() && e.repo.Env.Keys.IsHidden(row[i]) {
			return nil, fmt.Errorf("%s.%s: %w", t.Name, t.Names[i], table.ErrHidden)
		}
		if !v.IsNull() && declared.Plain().Kind == 0 {
			v = value.TextBytes(v.AppendText(nil))
		}
		var err error
		if row[i], err = declared.Typed().Coerce(v); err != nil {
			return nil, fmt.Errorf("%s.%s has a cell that was copied from a column of another type, and must be corrected first: %w", t.Name, t.Names[i], err)
		}
		if !isRead {
			return nil, setting.Errorf("%v: this laptop can't read all of %s, which is for the group %s", setting.Reveal, fmt.Sprint(t.Name, ".", t.Names[i]), declared.Group())
		}
	}
	return row, nil
}

// noteDamaged names the columns in which a damaged cell was left empty.
func (e *exporter) noteDamaged() {
	var columns []string
	for column := range e.damaged.Range {
		columns = append(columns, fmt.Sprint(column))
	}
	slices.Sort(columns)
	for _, column := range columns {
		e.note("%s has damaged cells, which are empty in the file; they are those that are not NULL, but for which reveal() is", column)
	}
}
