package sqlitefile

import (
	"cmp"
	"errors"
	"hash/maphash"
	"slices"
	"time"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/setting"
	"tabletrail/internal/query/lite"
)

// Other programs lack the extensions of this SQLite, and compare dates, times and UUIDs as mere text. A view that would
// fail there, or give other rows, is replaced by its rows.

// ownNames lists the functions, tables and collations that a plain SQLite lacks.
const ownNames = `SELECT name FROM pragma_function_list WHERE NOT builtin AND name <> 'match'
	UNION SELECT name FROM pragma_collation_list WHERE name NOT IN ('BINARY', 'NOCASE', 'RTRIM')
	UNION SELECT 'generate_series'`

func (w *writer) keepMeaning(v table.View) (err error) {
	defer lite.CatchDepth(&err)
	needsMore, err := w.needsMore(v)
	if err != nil {
		return err
	}
	if needsMore {
		return w.storeOrLeaveOut(v)
	}
	if !w.readsTypedText(v, map[string]bool{}) {
		return nil
	}
	var failure error
	_ = w.RowsOf(v.Name, func(t grid.Table) error { // a view that fails in the database has no rows to keep
		if !w.hasRows(v.Name, t) {
			failure = w.storeView(v.Name, t)
		}
		return nil
	})
	return failure
}

// HasViews reports whether an open file has all the views, with the rows that they have in the database.
func (all Whole) HasViews(conn *sqlite3.Conn) bool {
	w := all.writerOn(conn)
	return !slices.ContainsFunc(w.Views, func(v table.View) bool { return w.checkView(v) != nil })
}

var errOtherView = errors.New("the file lacks the view, or has other rows in it")

func (w *writer) checkView(v table.View) (err error) {
	defer lite.CatchDepth(&err)
	if w.kindOf(v.Name) != "view" {
		return errOtherView
	}
	if !w.readsTypedText(v, map[string]bool{}) {
		return nil
	}
	return w.RowsOf(v.Name, func(t grid.Table) error {
		if !w.hasRows(v.Name, t) {
			return errOtherView
		}
		return nil
	})
}

// storeOrLeaveOut doesn't let a view that fails in the database keep everybody's tables out of their files.
func (w *writer) storeOrLeaveOut(v table.View) error {
	hasRun := false
	err := w.RowsOf(v.Name, func(t grid.Table) error {
		hasRun = true
		return w.storeView(v.Name, t)
	})
	if err == nil || hasRun {
		return err
	}
	return cmp.Or(w.conn.GetInterrupt().Err(), w.leaveOut(v, err.Error()))
}

func (w *writer) leaveOut(v table.View, why string) error {
	w.Note(setting.Messagef("the view %s is left out: %s", v.Name, why))
	w.Views = slices.DeleteFunc(slices.Clone(w.Views), func(other table.View) bool { return other == v })
	return run(w.conn, "DROP VIEW IF EXISTS "+w.plainName(v.Name))
}

func (w *writer) leaveOutViews() (err error) {
	defer lite.CatchDepth(&err)
	for _, v := range w.Views {
		if needsMore, err := w.needsMore(v); err != nil {
			return err
		} else if !needsMore {
			continue
		}
		return cmp.Or(w.leaveOut(v, "it needs what only this database has"), w.leaveOutViews()) // others may have read it
	}
	return nil
}

func (w *writer) needsMore(v table.View) (bool, error) {
	uses, err := w.usesExtension(v)
	return uses || lite.Try(w.conn, "SELECT * FROM "+w.plainName(v.Name)) != nil, err
}

func (w *writer) usesExtension(v table.View) (uses bool, err error) {
	tokens := sqltext.Tokens(v.SQL)
	err = each(w.conn, ownNames, func(row *sqlite3.Stmt) error {
		for at := 1; at < len(tokens); at++ {
			isCalled := at+1 < len(tokens) && tokens[at+1].Is("(") || tokens[at-1].Is("COLLATE") || tokens[at].Is("REGEXP", "GENERATE_SERIES")
			uses = uses || isCalled && table.Fold(tokens[at].Unquoted()) == table.Fold(row.ColumnText(0))
		}
		return nil
	})
	return uses, err
}

// readsTypedText reports whether a view may read a table that has dates, times or UUIDs. It passes over the views in seen.
func (w *writer) readsTypedText(v table.View, seen map[string]bool) bool {
	seen[v.Name] = true
	isTyped := func(t value.Type) bool { return lite.CollationOf(table.Column{Type: t}).OfType() }
	return slices.ContainsFunc(w.Tables, func(t grid.Table) bool {
		return slices.ContainsFunc(t.Types, isTyped) && sqltext.Mentions(v.SQL, t.Name)
	}) ||
		slices.ContainsFunc(w.Views, func(other table.View) bool {
			return !seen[other.Name] && sqltext.Mentions(v.SQL, other.Name) && w.readsTypedText(other, seen)
		})
}

// hasRows reports whether the file's view can be read, and has the same rows in any order.
func (w *writer) hasRows(view string, t grid.Table) bool {
	seed := maphash.MakeSeed()
	var difference uint64
	var row []value.Value
	err := t.Rows(func(row []value.Value) error {
		difference += sumOfRow(seed, row, t.Types)
		return nil
	})
	return err == nil && each(w.conn, "SELECT * FROM "+w.plainName(view), func(stmt *sqlite3.Stmt) error {
		row = lite.AppendRow(row[:0], stmt)
		difference -= sumOfRow(seed, row, t.Types)
		return nil
	}) == nil && difference == 0
}

// sumOfRow leaves out how the file spells its values, and the digits of a time that a GeoPackage lacks.
func sumOfRow(seed maphash.Seed, row []value.Value, types []value.Type) uint64 {
	var cells []byte
	for i, v := range row[:min(len(row), len(types))] {
		if fitted, err := types[i].Coerce(v); err == nil {
			v = fitted
		}
		switch kind := types[i].Kind; {
		case kind == value.KindFile:
			continue
		case kind == value.KindTimestamp && v.Class() == value.ClassText:
			v = value.TextBytes(v.Bytes()[:min(len(v.Bytes()), len(time.DateTime))])
		}
		cells = value.AppendCell(cells, v)
	}
	return maphash.Bytes(seed, cells)
}
