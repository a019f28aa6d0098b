package ddl

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/query/lite"
)

// Mirror returns a connection in which a catalog's tables are SQLite's own, and empty. The caller closes it.
func Mirror(engine Engine, catalog *table.Catalog) (*sqlite3.Conn, error) {
	conn, err := lite.Open()
	if err != nil {
		return nil, err
	}
	for _, o := range Objects(catalog) {
		if o.Kind == "view" {
			err = engine.Declare(conn, o.SQL)
		}
		if err == nil {
			err = lite.Run(conn, forSQLite(catalog, o))
		}
		if err != nil {
			lite.Close(conn)
			return nil, fmt.Errorf("%s %s: %s", o.Kind, o.Name, lite.Message(err))
		}
	}
	return conn, nil
}

// forSQLite returns an object's SQL with each PRIVATE type in quotes, since SQLite takes only numbers between a type's brackets.
func forSQLite(catalog *table.Catalog, o Object) string {
	if o.Kind != "table" {
		return o.SQL
	}
	for _, c := range catalog.Table(o.Name).Columns {
		if c.Type.Group() != "" {
			start := "\n  " + sqltext.QuoteIfNeeded(c.Name) + " "
			o.SQL = strings.Replace(o.SQL, start+c.Type.String(), start+sqltext.Quote(c.Type.String()), 1)
		}
	}
	return o.SQL
}

// rewriteViews returns the views as they are after an ALTER TABLE that renames something. Only SQLite knows which of
// their names stand for what, so it is done in a mirror. altered names those that no longer compile to the program that they had.
func (c *change) rewriteViews(name, alter string) (views []table.View, altered []string, err error) {
	views = slices.Clone(c.views)
	if len(views) == 0 {
		return nil, nil, nil
	}
	conn, err := Mirror(c.engine, c.before.Catalog)
	if err != nil {
		return nil, nil, err
	}
	defer lite.Close(conn)
	for _, v := range views { // one that has lost a table would block every rename
		if lite.Try(conn, "SELECT * FROM "+sqltext.Quote(v.Name)) != nil {
			if err := lite.Run(conn, "DROP VIEW "+sqltext.Quote(v.Name)); err != nil {
				return nil, nil, err
			}
		}
	}
	programOf := func(v table.View) string { return viewRenaming{conn: conn, name: v.Name}.compile() }
	programs := seq.Map(views, programOf)
	if err := lite.Run(conn, "ALTER TABLE "+sqltext.Quote(name)+" "+alter); err != nil {
		return nil, nil, err
	}
	for i, v := range views {
		if programOf(v) != programs[i] {
			altered = append(altered, v.Name)
		}
	}
	stmt, _, err := conn.Prepare("SELECT name, sql FROM sqlite_schema WHERE type = 'view'")
	if err != nil {
		return nil, nil, err
	}
	for stmt.Step() {
		if i := c.view(stmt.ColumnText(0)); i >= 0 {
			views[i].SQL = stmt.ColumnText(1)
		}
	}
	return views, altered, stmt.Err()
}

// viewsUsing returns the views that name a column: those that renaming it would change.
func (c *change) viewsUsing(name, column string) (users []string, err error) {
	views, altered, err := c.rewriteViews(name, "RENAME "+sqltext.Quote(column)+` TO "trail:dropped"`)
	for i, v := range views {
		if v != c.views[i] || slices.Contains(altered, v.Name) {
			users = append(users, v.Name)
		}
	}
	return users, err
}

// renameInChecks renames a column in a table's checks, or the table where it qualifies a column.
func renameInChecks(s *table.Schema, from, to string, qualifier bool) {
	for i, check := range s.Checks {
		var edits []sqltext.Edit
		for _, t := range sqltext.Identifiers(check.Expr) {
			if same(t.Unquoted(), from) && sqltext.First(check.Expr[t.End():]).Is(".") == qualifier {
				edits = append(edits, sqltext.Edit{From: t.Pos, To: t.End(), Text: sqltext.QuoteIfNeeded(to)})
			}
		}
		s.Checks[i].Expr = sqltext.Splice(check.Expr, edits)
	}
}

// amendChildren stores s as table number at, after amend has seen to every foreign key that refers to that table.
func (c *change) amendChildren(at int, s *table.Schema, amend func(*table.ForeignKey)) error {
	parent := c.tables[at].Name
	for n, t := range c.tables {
		schema := t.Clone()
		amended := n == at
		if amended {
			schema = *s
		}
		for i, fk := range schema.ForeignKeys {
			if same(fk.Parent, parent) {
				amend(&schema.ForeignKeys[i])
				amended = true
			}
		}
		if amended {
			if err := c.reshape(n, &schema); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *change) renameTable(at int, s *table.Schema) (err error) {
	from := s.Name
	to := c.Name()
	if err := c.End(); err != nil {
		return err
	}
	if !same(from, to) {
		if _, err := c.claim("table", to, false); err != nil {
			return err
		}
		if c.views, _, err = c.rewriteViews(from, "RENAME TO "+sqltext.Quote(to)); err != nil {
			return err
		}
	}
	s.Name = to
	renameInChecks(s, from, to, true)
	return c.amendChildren(at, s, func(fk *table.ForeignKey) { fk.Parent = to })
}

func (c *change) renameColumn(at int, s *table.Schema) (err error) {
	i := c.column(s)
	c.Expect("TO")
	from := s.Columns[i].Name
	to := c.Name()
	if err := c.End(); err != nil {
		return err
	}
	if position(s, to) >= 0 && !same(from, to) {
		return fmt.Errorf("table %s already has a column named %s", s.Name, to)
	}
	alter := "RENAME " + sqltext.Quote(from) + " TO " + sqltext.QuoteIfNeeded(to)
	views, altered, err := c.rewriteViews(s.Name, alter)
	if err != nil {
		return err
	}
	if len(altered) > 0 {
		return fmt.Errorf("renaming %s to %s would change the rows of view %s, where a NATURAL JOIN or an alias goes by that name: "+
			"drop the view first, and make it again afterwards", from, to, altered[0])
	}
	c.views = views
	rename := func(names []string) {
		for n := range names {
			if same(names[n], from) {
				names[n] = to
			}
		}
	}
	s.Columns[i].Name = to
	rename(s.Key)
	for _, index := range s.Indexes {
		rename(index.Columns)
	}
	for _, fk := range s.ForeignKeys {
		rename(fk.Columns)
	}
	renameInChecks(s, from, to, false)
	return c.amendChildren(at, s, func(fk *table.ForeignKey) { rename(fk.ParentColumns) })
}
