package sqlitefile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/setting"
	"tabletrail/internal/query/lite"
)

// In a GeoPackage a view must start with a row number and declare every type, and its tables have columns that the
// database lacks. So each view is there twice. The plain one, under plainPrefix, has the columns and rows that it has in
// the database. The one under its own name adds the number, and takes its types from an empty table.
const (
	storedPrefix = ownPrefix + "view_"
	plainPrefix  = ownPrefix + "plain_"
	shapePrefix  = ownPrefix + "shape_"
)

func (w *writer) createViews() error {
	if err := w.createPlainTables(); err != nil {
		return err
	}
	for _, v := range w.Views {
		if kind := w.kindOf(v.Name); kind != "" {
			return fmt.Errorf("the survey has a view %s, and the file its own %s of that name: rename or drop that", v.Name, kind)
		}
		_ = run(w.conn, w.definition(v)) // a failure shows below
	}
	if w.IsPart {
		if err := w.leaveOutViews(); err != nil {
			return err
		}
	}
	for _, v := range w.Views {
		if err := w.keepMeaning(v); err != nil {
			return fmt.Errorf("view %s: %w", v.Name, plain(err))
		}
	}
	for i := 0; i < len(w.Views) && w.IsGeo; i++ {
		if err := w.numberView(w.Views[i].Name); err != nil {
			return fmt.Errorf("view %s: %w", w.Views[i].Name, plain(err))
		}
	}
	return nil
}

// kindOf says whether a name is that of a table, a view or an index. It returns "" if it is free.
func (w *writer) kindOf(name string) (kind string) {
	query := "SELECT type FROM sqlite_schema WHERE type <> 'trigger' AND name = " + value.Text(name).String() + " COLLATE NOCASE"
	_ = each(w.conn, query, func(s *sqlite3.Stmt) error { // the next statement fails too
		kind = s.ColumnText(0)
		return nil
	})
	return kind
}

// plainName returns the quoted name under which a table or a view is as the database has it.
func (w *writer) plainName(name string) string {
	if w.hasPlainTwin(name) {
		name = plainPrefix + name
	}
	return sqltext.Quote(name)
}

// hasPlainTwin is true of everything in a GeoPackage, and otherwise of the tables whose rows have labels.
func (w *writer) hasPlainTwin(name string) bool {
	return w.IsGeo || slices.ContainsFunc(w.layers, func(l *layer) bool { return l.Name == name && l.HasLabels })
}

// createPlainTables makes a view without the added columns for each table that some view may read.
func (w *writer) createPlainTables() error {
	for _, l := range w.layers {
		if !w.hasPlainTwin(l.Name) || !slices.ContainsFunc(w.Views, func(v table.View) bool { return sqltext.Mentions(v.SQL, l.Name) }) {
			continue
		}
		names := l.Names
		if l.HasLabels {
			names = names[:len(names)-1]
		}
		if err := run(w.conn, fmt.Sprintf("CREATE VIEW %s AS SELECT %s FROM %s", w.plainName(l.Name), quoted(names), sqltext.Quote(l.Name))); err != nil {
			return err
		}
	}
	return nil
}

// definition returns the statement that makes the plain view.
func (w *writer) definition(v table.View) string {
	tokens := sqltext.Tokens(v.SQL)
	as := slices.IndexFunc(tokens, func(t sqltext.Token) bool { return t.Is("AS") })
	if as < 0 {
		return "SELECT 0"
	}
	head := "CREATE VIEW " + w.plainName(v.Name) + " "
	if open := slices.IndexFunc(tokens[:as], func(t sqltext.Token) bool { return t.Is("(") }); open >= 0 {
		head += v.SQL[tokens[open].Pos:tokens[as].Pos]
	}
	body := v.SQL[tokens[as].End():]
	var sources []string
	for _, name := range w.names() {
		if name != v.Name && w.hasPlainTwin(name) && sqltext.Mentions(body, name) {
			sources = append(sources, fmt.Sprintf("%s AS (SELECT * FROM %s)", sqltext.Quote(name), w.plainName(name)))
		}
	}
	if len(sources) == 0 {
		return head + "AS" + body
	}
	return head + "AS WITH " + strings.Join(sources, ", ") + " SELECT * FROM (" + body + "\n)"
}

// names returns those of the tables and the views.
func (w *writer) names() (names []string) {
	for _, l := range w.layers {
		names = append(names, l.Name)
	}
	for _, v := range w.Views {
		names = append(names, v.Name)
	}
	return names
}

// storeView makes a plain view of rows that have been worked out here.
func (w *writer) storeView(name string, t grid.Table) error {
	w.Note(setting.Messagef("the view %s needs what only this database has, so the file has its rows as they are now", name))
	t.Name = storedPrefix + name
	l := newLayer(t, w.IsGeo)
	for _, sql := range []string{
		"DROP VIEW IF EXISTS " + w.plainName(name),
		l.create(nil),
		fmt.Sprintf("CREATE VIEW %s AS SELECT %s FROM %s", w.plainName(name), quoted(t.Names), sqltext.Quote(t.Name)),
	} {
		if err := run(w.conn, sql); err != nil {
			return err
		}
	}
	if w.IsGeo {
		return insertRows(w.conn, t.Name, t.Names, (&features{layer: l}).rows)
	}
	return insertRows(w.conn, t.Name, t.Names, t.Rows)
}

// numberView makes the view that a GIS sees.
func (w *writer) numberView(name string) (err error) {
	defer lite.CatchDepth(&err)
	names, types, err := columnsOf(w.conn, w.plainName(name))
	if err != nil {
		return err
	}
	computed, err := typesOfValues(w.conn, w.plainName(name), names, types)
	if err != nil {
		return err
	}
	declared := []string{sqltext.Quote(unusedName(names, "fid")) + " INTEGER"}
	selected := []string{"CAST(row_number() OVER () AS INTEGER)"}
	for i, column := range names {
		column = sqltext.Quote(column)
		declared = append(declared, column+" "+cmp.Or(types[i], computed[i]))
		switch computed[i] {
		case "":
		case "INTEGER": // an edit to the file may yet give it a fraction
			column = "CAST(" + column + " AS NUMERIC)"
		default:
			column = "CAST(" + column + " AS " + computed[i] + ")"
		}
		selected = append(selected, column)
	}
	shape := sqltext.Quote(shapePrefix + name)
	return cmp.Or(
		run(w.conn, fmt.Sprintf("CREATE TABLE %s (%s)", shape, strings.Join(declared, ", "))),
		run(w.conn, fmt.Sprintf("CREATE VIEW %s AS SELECT * FROM %s UNION ALL SELECT %s FROM %s", sqltext.Quote(name), shape, strings.Join(selected, ", "), w.plainName(name))),
		registerAttributes(w.conn, name))
}

// columnsOf returns the names of a view's columns, and the types of those that come straight from a table.
func columnsOf(conn *sqlite3.Conn, view string) (names, types []string, err error) {
	stmt, err := lite.Prepare(conn, "SELECT * FROM "+view)
	if err != nil {
		return nil, nil, err
	}
	defer stmt.Close()
	for i := range stmt.ColumnCount() {
		names = append(names, stmt.ColumnName(i))
		types = append(types, stmt.ColumnDeclType(i))
	}
	return names, types, nil
}

// typesOfValues runs a view if it must, and returns a type that holds all the values of each column that has none.
func typesOfValues(conn *sqlite3.Conn, view string, names, types []string) ([]string, error) {
	found := make([]string, len(names))
	if !slices.Contains(types, "") {
		return found, nil
	}
	seen := make([][value.ClassBlob + 1]bool, len(names))
	err := each(conn, "SELECT * FROM "+view, func(row *sqlite3.Stmt) error {
		for i := range seen {
			if types[i] == "" {
				seen[i][lite.Column(row, i).Class()] = true
			}
		}
		return nil
	})
	for i, has := range seen {
		switch {
		case types[i] != "":
		case has[value.ClassBlob]:
			found[i] = "BLOB"
		case has[value.ClassText] || !has[value.ClassInt] && !has[value.ClassReal]:
			found[i] = "TEXT"
		case has[value.ClassReal]:
			found[i] = "REAL"
		default:
			found[i] = "INTEGER"
		}
	}
	return found, err
}
