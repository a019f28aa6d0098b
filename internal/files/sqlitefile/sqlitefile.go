// Package sqlitefile reads and writes SQLite database files, GeoPackages among them.
//
// Write puts one table into any such file. A Whole makes a new one with many tables, which other programs can edit,
// and labels each table with the version that it began as.
package sqlitefile

import (
	"errors"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/query/lite"
)

// each passes every row of a query to visit.
func each(conn *sqlite3.Conn, query string, visit func(*sqlite3.Stmt) error) (err error) {
	defer catchLackOfMemory(&err)
	stmt, _, err := conn.Prepare(query)
	if err != nil {
		return errors.New(lite.Message(err))
	}
	defer stmt.Close()
	for stmt.Step() {
		if err := visit(stmt); err != nil {
			return err
		}
	}
	if errors.Is(stmt.Err(), sqlite3.TOOBIG) {
		return errTooLarge
	}
	if stmt.Err() != nil {
		return errors.New(lite.Message(stmt.Err()))
	}
	return nil
}

// textAffinity follows a type whose name would let SQLite turn text such as 1.0 into a number.
const textAffinity = " TEXT"

func quoted(names []string) string {
	list := make([]string, len(names))
	for i, name := range names {
		list[i] = sqltext.Quote(name)
	}
	return strings.Join(list, ", ")
}
