package ddl

import (
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/query/lite"
)

// BrokenViews is the table.ViewChecker. It names the views that SQLite can't compile, which include all that read a
// built-in table.
func BrokenViews(catalog *table.Catalog) (broken []string, err error) {
	conn, err := bareMirror(catalog.Tables, catalog.Views)
	if err != nil {
		return nil, err
	}
	defer lite.Close(conn)
	for _, v := range catalog.Views {
		if lite.Try(conn, "SELECT * FROM "+sqltext.Quote(v.Name)) != nil {
			broken = append(broken, v.Name)
		}
	}
	return broken, nil
}

// bareMirror returns a connection with some views, and tables that have only their columns. The caller closes it.
func bareMirror(tables []*table.Layout, views []table.View) (*sqlite3.Conn, error) {
	conn, err := lite.Open()
	if err != nil {
		return nil, err
	}
	for _, l := range tables {
		bare := table.Schema{Name: l.Name}
		for _, c := range l.Columns {
			bare.Columns = append(bare.Columns, table.Column{Name: c.Name, Type: c.Type})
		}
		if err := lite.Run(conn, TableObjects(bare)[0].SQL); err != nil {
			lite.Close(conn)
			return nil, fmt.Errorf("table %s: %s", l.Name, lite.Message(err))
		}
	}
	for _, v := range views {
		if sqltext.NewReader(v.SQL, sqltext.Tokens(v.SQL)).Accept("CREATE", "VIEW") {
			_ = lite.Run(conn, v.SQL) // if this fails, so does reading it
		}
	}
	return conn, nil
}

// RenameInView is the table.ViewRenamer. Only SQLite knows which of a view's names stand for what, so it does the renaming.
func RenameInView(catalog *table.Catalog, v table.View, to []table.Names) (string, error) {
	others := slices.DeleteFunc(slices.Clone(catalog.Views), func(other table.View) bool { return same(other.Name, v.Name) })
	conn, err := bareMirror(catalog.Tables, append(others, v))
	if err != nil {
		return "", err
	}
	defer lite.Close(conn)
	statements := []string{"PRAGMA writable_schema = ON"} // so that a view which can't be read stops no rename
	var was, now []string
	for i, l := range catalog.Tables {
		var columns []string
		for _, c := range l.Columns {
			columns = append(columns, c.Name)
		}
		for _, step := range renameSteps(columns, to[i].Columns) {
			statements = append(statements, "ALTER TABLE "+sqltext.Quote(l.Name)+" RENAME "+sqltext.Quote(step[0])+" TO "+sqltext.QuoteIfNeeded(step[1]))
		}
		was = append(was, l.Name)
		now = append(now, to[i].Table)
	}
	for _, other := range others { // none is needed to tell which names are tables', and one may have a new name of those
		statements = append(statements, "DROP VIEW IF EXISTS "+sqltext.Quote(other.Name))
	}
	for _, step := range renameSteps(was, now) {
		if !same(step[1], v.Name) {
			statements = append(statements, "ALTER TABLE "+sqltext.Quote(step[0])+" RENAME TO "+sqltext.Quote(step[1]))
		}
	}
	for _, statement := range statements {
		if err := lite.Run(conn, statement); err != nil {
			return "", fmt.Errorf("view %s: %s", v.Name, lite.Message(err))
		}
	}
	stmt, _, err := conn.Prepare("SELECT sql FROM sqlite_schema WHERE type = 'view'")
	if err != nil {
		return "", err
	}
	if !stmt.Step() {
		return v.SQL, stmt.Err()
	}
	return stmt.ColumnText(0), nil
}

// renameSteps returns the renames, each from one name to another, that lead from some names to others one at a time.
// Whatever is in the way gets a spare name first. It keeps that if it was to stay as it is, since it is then gone.
func renameSteps(was, now []string) (steps [][2]string) {
	current := slices.Clone(was)
	rename := func(i int, name string) {
		steps = append(steps, [2]string{current[i], name})
		current[i] = name
	}
	for i, name := range now {
		if name == was[i] {
			continue
		}
		if holder := slices.IndexFunc(current, func(other string) bool { return same(other, name) }); holder >= 0 {
			rename(holder, fmt.Sprintf("trail_spare_%d", len(steps)))
		}
		rename(i, name)
	}
	return steps
}
