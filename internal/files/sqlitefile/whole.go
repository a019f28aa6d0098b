package sqlitefile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/setting"
	"tabletrail/internal/query/lite"
)

// A Whole is what a new file is to hold.
type Whole struct {
	// IsGeo makes it a GeoPackage.
	IsGeo bool
	// Replaces is the path that the file will have, if that is known.
	Replaces string
	Tables   []grid.Table
	Views    []table.View
	// RowsOf passes to use the rows that a view has in the database.
	RowsOf func(view string, use func(grid.Table) error) error
	// IsPart has a view left out if a plain SQLite can't run it, since its rows may come from outside the tables.
	IsPart bool
	// Note is told of what the file can't hold as it is.
	Note func(setting.Message)
}

// A writer fills a new file.
type writer struct {
	Whole
	conn   *sqlite3.Conn
	layers []*layer
}

// Write fills the file at path, which is empty or missing. After an error it is of no use.
func (all Whole) Write(ctx context.Context, path string) (err error) {
	w := all.writerOn(nil)
	if w.conn, err = lite.Connect(ctx, fileAddress(path, "mode=rwc")); err != nil {
		return plain(err)
	}
	defer lite.Close(w.conn)
	w.conn.SetInterrupt(ctx)
	steps := []func() error{
		w.begin, w.surveyTables, w.createTables, func() error { return w.fillTables(ctx) },
		w.createIndexes, w.scatterKeys, w.fillKeys, w.addStyles, w.createViews, w.writeLabels, w.commit,
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return cmp.Or(ctx.Err(), plain(err))
		}
	}
	return nil
}

// plain returns one of SQLite's errors in its own words, and any other as it is.
func plain(err error) error {
	if _, ok := errors.AsType[*sqlite3.Error](err); ok {
		return errors.New(lite.Message(err))
	}
	return err
}

// run runs one statement.
func run(conn *sqlite3.Conn, sql string, args ...value.Value) error {
	stmt, err := lite.Prepare(conn, sql)
	if err != nil {
		return err
	}
	defer stmt.Close()
	return execute(stmt, args)
}

func (w *writer) begin() error {
	err := w.conn.Exec("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA foreign_keys = OFF; PRAGMA cache_size = -65536; BEGIN")
	if err == nil && w.IsGeo {
		err = cmp.Or(w.conn.Exec(geoPackageTables), registerSystem(w.conn, WGS84))
	}
	return err
}

func (w *writer) commit() error { return w.conn.Exec("COMMIT") }

func (w *writer) surveyTables() error {
	for i := 0; i < len(w.layers) && w.IsGeo; i++ {
		if err := cmp.Or(w.layers[i].findShapes(w.Note), w.layers[i].findExactTimes()); err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) createTables() error {
	var names []string
	for _, t := range w.Tables {
		names = append(names, t.Name)
	}
	for _, l := range w.layers {
		if err := run(w.conn, l.create(names)); err != nil {
			return fmt.Errorf("table %s: %w", l.Name, plain(err))
		}
	}
	return nil
}

func (w *writer) fillTables(ctx context.Context) error {
	for _, l := range w.layers {
		if err := w.fill(ctx, l); err != nil {
			return err
		}
	}
	return nil
}

func number(conn *sqlite3.Conn, query string) (n int64, err error) {
	err = each(conn, query, func(s *sqlite3.Stmt) error {
		n = s.ColumnInt64(0)
		return nil
	})
	return n, err
}

func (w *writer) fill(ctx context.Context, l *layer) error {
	if !w.IsGeo {
		return insertRows(w.conn, l.Name, l.Names, l.Rows)
	}
	f := &features{layer: l, ids: formerIDs(ctx, w.Replaces, l)}
	names := l.Names
	if l.Geometry != "" {
		names = append(slices.Clip(names), l.Geometry)
	}
	if f.ids != nil {
		names = append(slices.Clip(names), l.FeatureID)
	}
	if err := insertRows(w.conn, l.Name, names, f.rows); err != nil {
		return err
	}
	if f.ids != nil { // so that the number of a row that has gone is never used again
		if err := run(w.conn, "UPDATE sqlite_sequence SET seq = ? WHERE name = ?", value.Int(f.ids.highest), value.Text(l.Name)); err != nil {
			return err
		}
	}
	if f.cut {
		w.Note(setting.Messagef("a GeoPackage has times to the millisecond, so some in %s are cut short; that is no edit when the file is imported", l.Name))
	}
	return f.register(w.conn)
}

// createIndexes makes the unique ones, which foreign keys may need.
func (w *writer) createIndexes() error {
	for _, l := range w.layers {
		for n, index := range l.Schema.Indexes {
			if !index.Unique {
				continue
			}
			if err := run(w.conn, fmt.Sprintf("CREATE UNIQUE INDEX %sunique_%x_%d ON %s (%s)", ownPrefix, string(l.ID), n+1, sqltext.Quote(l.Name), quoted(index.Columns))); err != nil {
				return err
			}
		}
	}
	return nil
}

// RefuseInUse refuses to put a new file at a path that has a log beside it, which SQLite would apply to that.
func RefuseInUse(path string) error {
	var first [1]byte
	if journal, err := os.Open(path + "-journal"); err == nil {
		_, _ = journal.Read(first[:]) // one that is empty, or starts with a zero, is spent
		_ = journal.Close()
	}
	log, err := os.Stat(path + "-wal")
	if first[0] != 0 || err == nil && (log.Size() > 0 || exists(path)) {
		return fmt.Errorf("%s is open in another program, or was not closed properly, and has changes in a log beside it: close it there, or choose another name", path)
	}
	return nil
}
