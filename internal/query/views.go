package query

import (
	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/query/ddl"
)

// BrokenViews is the table.ViewChecker.
func BrokenViews(catalog *table.Catalog) ([]string, error) {
	return ddl.BrokenViews(catalog, declareBuiltIns)
}

// RenameInView is the table.ViewRenamer.
func RenameInView(catalog *table.Catalog, v table.View, to []table.Names) (string, error) {
	return ddl.RenameInView(catalog, v, to, declareBuiltIns)
}

// declareBuiltIns is the ddl.BuiltIns. What it declares can be compiled, but not run.
func declareBuiltIns(conn *sqlite3.Conn, catalog *table.Catalog, views []table.View) error {
	e := &engine{session: &Session{}, conn: conn, catalog: catalog}
	e.tables.Stats = &e.session.stats.Stats
	declared := map[string]bool{}
	for _, view := range views {
		for t := range sqltext.Scan(view.SQL) {
			name := table.Fold(t.Unquoted())
			if v := e.virtual(name); v != nil && !declared[name] {
				declared[name] = true
				if err := e.tables.RegisterSource(conn, name, e.source(v)); err != nil {
					return err
				}
			}
		}
	}
	return e.addFunctions()
}
