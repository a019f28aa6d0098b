// Package scan shows tables to SQLite as read-only virtual tables. It picks the key or index that serves a query,
// applies filters before rows cross to SQLite, joins through hash tables, and reads long ranges on all cores.
package scan

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/query/lite"
)

// Two hidden columns follow a table's own, and hold each row as it is encoded. This is how SQL spells them.
const (
	KeyColumn   = `"trail:key"`
	CellsColumn = `"trail:cells"`

	hiddenColumns = 2
)

// A Registry is what the tables of one connection read. Call Begin before a statement is prepared, and End after it is reset.
type Registry struct {
	// OnIndex is told of each secondary index that a statement opens.
	OnIndex func(*table.Layout, *table.Path)
	// Limited says that the statement being prepared has a LIMIT, min or max, and so may want only the first rows of an order.
	Limited bool
	Stats   *Stats
	// Lazy, if it is set after Begin, has the rows, and the editor only their catalog.
	Lazy Lazy

	ctx    context.Context
	editor *table.Editor
	err    error
	joins  map[joinID]*hashJoin
	// lookups counts how often the statement has sought one row of each table, and fetching are the decoders that
	// find such rows beforehand.
	lookups  map[*table.Layout]int
	fetching []*decoder
	patience int64
}

// Stats counts how rows were found.
type Stats struct {
	Visited    int64 // entries that cursors walked over by themselves
	Hashed     int64 // hash tables built
	ReadAhead  int64 // scans handed to other cores
	Summarized int64 // scans that pre-aggregated rows
	Barred     int64 // scans that held back all but the top rows
	RolledUp   int64 // rollups that were read
	Fetched    int64 // parents that a join found fetched already
	Sorted     int64 // scans that had to sort their rows
}

// Begin points the tables at an editor, which must not change until End.
func (r *Registry) Begin(ctx context.Context, editor *table.Editor) {
	r.ctx = ctx
	r.editor = editor
	r.err = nil
	r.joins = map[joinID]*hashJoin{}
	r.lookups = map[*table.Layout]int{}
	r.fetching = nil
	r.patience = 0
}

// End frees what the statement built.
func (r *Registry) End() {
	for _, join := range r.joins {
		join.close()
	}
	r.ctx = nil
	r.editor = nil
	r.Lazy = nil
	r.joins = nil
	r.Limited = false
}

// Err returns the error that a table last gave to SQLite, which keeps only its text.
func (r *Registry) Err() error { return r.err }

func (r *Registry) fail(err error) error {
	if err != nil {
		r.err = err
	}
	return err
}

// register makes a table known to conn. Its arguments are hidden, as are so many partials after all other columns.
func register(conn *sqlite3.Conn, name string, columns []table.Column, arguments []int, partials int, t sqlite3.VTab) error {
	//nolint:staticcheck // its replacement needs a newer Go
	return sqlite3.CreateModule(conn, name, nil, func(conn *sqlite3.Conn, _, _, _ string, _ ...string) (sqlite3.VTab, error) {
		var sql strings.Builder
		sql.WriteString("CREATE TABLE x(")
		for i, c := range columns {
			sql.WriteString(sqltext.Quote(c.Name) + " " + lite.Affinity(c.Type))
			if slices.Contains(arguments, i) {
				sql.WriteString(" HIDDEN")
			}
			sql.WriteString(" COLLATE " + string(lite.CollationOf(c)) + ",")
		}
		sql.WriteString(KeyColumn + " BLOB HIDDEN PRIMARY KEY," + CellsColumn + " BLOB HIDDEN")
		for n := range partials {
			sql.WriteString("," + sqltext.Quote(PartialColumn(n)) + " HIDDEN")
		}
		sql.WriteString(") WITHOUT ROWID")
		if err := conn.DeclareVTab(sql.String()); err != nil {
			return nil, err
		}
		return t, conn.VTabConfig(sqlite3.VTAB_INNOCUOUS)
	})
}

// noRowID gives a cursor the RowID method that it must have. SQLite never calls it for a table WITHOUT ROWID.
type noRowID struct{}

func (noRowID) RowID() (int64, error) { return 0, errors.New("there is no rowid") }
