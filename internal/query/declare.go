package query

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/query/lite"
	"tabletrail/internal/query/scan"
)

// declare shows SQLite the tables and views that some SQL may name, and returns the SQL with our name for its schema table.
func (e *engine) declare(sql string) (string, error) {
	var edits []sqltext.Edit
	var last sqltext.Token
	for t := range sqltext.Scan(sql) {
		e.tables.Limited = e.tables.Limited || t.Is("LIMIT", "min", "max")
		if t.IsName() || t.Kind == sqltext.String && last.Is("FROM", "JOIN") {
			name := canonical(t.Unquoted())
			if name == schemaTable {
				edits = append(edits, sqltext.Edit{From: t.Pos, To: t.End(), Text: schemaTable})
			}
			if _, err := e.lookUp(name); err != nil {
				return "", err
			}
		}
		last = t
	}
	return sqltext.Splice(sql, edits), nil
}

// lookUp declares whatever has this name, which is in lower case. If that is a virtual table, it returns it.
func (e *engine) lookUp(name string) (v *Virtual, err error) {
	if v, done := e.looked[name]; done {
		return v, nil
	}
	v = e.virtual(name)
	e.looked[name] = v
	if l := e.catalog.Table(name); l != nil {
		err = e.tables.Register(e.conn, l)
	} else if i := e.view(name); i >= 0 {
		err = e.declareView(e.catalog.Views[i])
	} else if v != nil {
		err = e.tables.RegisterSource(e.conn, name, e.source(v))
	}
	if err != nil {
		delete(e.looked, name)
	}
	return v, err
}

func (e *engine) view(name string) int {
	return slices.IndexFunc(e.catalog.Views, func(v table.View) bool { return table.Fold(v.Name) == name })
}

func (e *engine) declareView(v table.View) error {
	sql, err := e.declare(v.SQL)
	if err == nil {
		sql, err = e.guards.View(sql)
	}
	if err == nil {
		err = lite.Run(e.conn, sql)
	}
	if err != nil {
		return fmt.Errorf("view %s: %s", v.Name, lite.Message(err))
	}
	e.views[table.Fold(v.Name)] = sql
	return nil
}

// schema shows what an engine has declared to the packages that rewrite queries. It is a guard.Schema and a preagg.Database.
type schema struct{ *engine }

func (s schema) Table(name string) *table.Layout { return s.catalog.Table(name) }

func (s schema) View(name string) string { return s.views[table.Fold(name)] }

func (s schema) Size(l *table.Layout) (int64, error) { return s.tables.Size(l) }

func (s schema) Columns(name string) (columns []table.Column) {
	if l := s.catalog.Table(name); l != nil {
		return l.Columns
	}
	if v := s.looked[table.Fold(name)]; v != nil {
		for _, c := range v.Columns {
			if !c.Argument {
				columns = append(columns, table.Column{Name: c.Name, Type: c.Type, Collate: c.Collate})
			}
		}
	}
	return columns
}

func (s schema) DeclareSummary(l *table.Layout, summary scan.Summary) (string, error) {
	name := table.Fold(fmt.Sprintf("trail_summary %x %v", l.ID, summary))
	return name, s.declareOnce(name, func() error { return s.tables.RegisterSummary(s.conn, name, l, summary) })
}

func (s schema) DeclareRollup(rollup *scan.Rollup) (string, error) {
	name := fmt.Sprint("trail_rollup ", rollup.Partials)
	for j := range rollup.All {
		name += fmt.Sprintf(" %x %v %v %v %d", j.Table.ID, j.Columns, j.By, j.Optional, len(j.Parents))
	}
	return name, s.declareOnce(name, func() error { return s.tables.RegisterRollup(s.conn, name, rollup) })
}

func (s schema) DeclareView(definition string) (string, error) {
	name := fmt.Sprintf("trail_view %x", sha256.Sum256([]byte(definition)))
	return name, s.declareOnce(name, func() error { return lite.Run(s.conn, "CREATE VIEW "+sqltext.Quote(name)+definition) })
}

func (e *engine) declareOnce(name string, declare func() error) error {
	if _, done := e.looked[name]; done {
		return nil
	}
	if err := declare(); err != nil {
		return err
	}
	e.looked[name] = nil
	return nil
}
