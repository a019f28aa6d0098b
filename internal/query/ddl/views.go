package ddl

import (
	"fmt"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/query/lite"
)

// BuiltIns shows a connection the built-in tables and functions that some views of a catalog may name.
type BuiltIns func(*sqlite3.Conn, *table.Catalog, []table.View) error

// BrokenViews names the views that SQLite can't compile.
func BrokenViews(catalog *table.Catalog, declare BuiltIns) (broken []string, err error) {
	conn, err := bareMirror(catalog, catalog.Views, declare)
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
func bareMirror(catalog *table.Catalog, views []table.View, declare BuiltIns) (*sqlite3.Conn, error) {
	conn, err := lite.Open()
	if err != nil {
		return nil, err
	}
	if err := declare(conn, catalog, views); err != nil {
		lite.Close(conn)
		return nil, err
	}
	for _, l := range catalog.Tables {
		bare := table.Schema{Name: l.Name}
		for _, c := range l.Columns {
			bare.Columns = append(bare.Columns, table.Column{Name: c.Name, Type: c.Type.Plain()}) // SQLite can't read a PRIVATE type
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
