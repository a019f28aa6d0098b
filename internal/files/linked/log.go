package linked

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/sqlitefile"
	"tabletrail/internal/query/lite"
)

// The log has an entry for each row that a statement writes. Its columns c1, c2 and so on have the key that the row had,
// and then all its new values. The triggers use nothing that a plain SQLite lacks.
const (
	logTable  = "trail_edits"
	createLog = "CREATE TABLE IF NOT EXISTS " + logTable +
		" (seq INTEGER PRIMARY KEY, id INTEGER DEFAULT (random()), at REAL DEFAULT (julianday('now')), tbl TEXT, op TEXT)"
)

// What an entry says of the row under its key.
const (
	opInserted = "i"
	opUpdated  = "u"
	opDeleted  = "d"
	// opAtRisk is for a row that REPLACE may remove, which fires no trigger.
	opAtRisk = "r"
)

const (
	beforeInsert = "BEFORE INSERT"
	beforeUpdate = "BEFORE UPDATE"
	afterInsert  = "AFTER INSERT"
	afterUpdate  = "AFTER UPDATE"
	afterDelete  = "AFTER DELETE"
)

var events = []string{beforeInsert, beforeUpdate, afterInsert, afterUpdate, afterDelete}

func triggerName(l *table.Layout, event string) string {
	return fmt.Sprintf("%s_%s_%x", logTable, strings.ReplaceAll(strings.ToLower(event), " ", "_"), string(l.ID))
}

// keyColumns returns where a layer has the columns that say which row each is. Without a key that is trail_row.
func keyColumns(l *table.Layout) []int {
	if l.Keyless() {
		return []int{len(l.Columns)}
	}
	return l.KeyColumns
}

// uniqueColumns returns the key's columns, and those of each unique index.
func uniqueColumns(l *table.Layout) [][]int {
	all := [][]int{keyColumns(l)}
	for _, p := range l.Paths[1:] {
		if p.Unique {
			all = append(all, p.Columns)
		}
	}
	return all
}

func cellNames(n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint("c", i+1))
	}
	return names
}

// intoLog returns the start of a statement that adds entries with so many cells, which are to follow.
func intoLog(l *table.Layout, op string, cells int) string {
	return fmt.Sprintf("INSERT INTO %s (tbl, op, %s) SELECT %s, '%s', ", logTable, commas(cellNames(cells)), value.Text(string(l.ID)), op)
}

// newHiddenKey makes up a trail_row. It starts with the time, as the database's own do, so that rows keep their order.
const newHiddenKey = `printf('%012X%08X%s', CAST((julianday('now') - 2440587.5) * 86400000 AS INTEGER), NEW._rowid_ & 4294967295, hex(randomblob(6)))`

// triggerBodies returns the statements of a table's triggers, by event.
func triggerBodies(l *table.Layout, columns []string) map[string]string {
	name, key := sqltext.Quote(l.Name), pick(columns, keyColumns(l))
	rivals := []string{"_rowid_ = NEW._rowid_"}
	for _, unique := range uniqueColumns(l) {
		rivals = append(rivals, list(pick(columns, unique), "@ = NEW.@", " AND "))
	}
	atRisk := intoLog(l, opAtRisk, len(key)) + commas(key) + " FROM " + name + " AS rival WHERE (" + strings.Join(rivals, " OR ") + ")"
	written := func(op, keyPattern string) string {
		return intoLog(l, op, len(key)+len(columns)) + list(key, keyPattern, ", ") + ", " + list(columns, "NEW.@", ", ")
	}
	bodies := map[string]string{
		beforeInsert: atRisk,
		beforeUpdate: atRisk + " AND _rowid_ <> OLD._rowid_",
		afterInsert:  written(opInserted, "NEW.@"),
		afterUpdate:  written(opUpdated, "OLD.@"),
		afterDelete:  intoLog(l, opDeleted, len(key)) + list(key, "OLD.@", ", "),
	}
	if l.Keyless() { // a new row, or a copy of one, is given its trail_row by an update, which is logged
		bodies[afterInsert] = fmt.Sprintf("UPDATE %[1]s SET %[2]s = CASE (SELECT count(*) FROM %[1]s AS twin WHERE %[2]s = NEW.%[2]s) WHEN 1 THEN %[2]s ELSE %[3]s END "+
			"WHERE _rowid_ = NEW._rowid_", name, grid.LabelColumn, newHiddenKey)
		bodies[beforeUpdate] = atRisk
		bodies[afterUpdate] = written(opUpdated, "NEW.@")
	}
	return bodies
}

// hasLog reports whether the log is there, and no program has written it again without its defaults.
func (all objects) hasLog() bool {
	log := all.table(logTable)
	return log != nil && strings.Contains(log.sql, "random()")
}

// fitLog gives the log enough columns for a table.
func fitLog(conn *sqlite3.Conn, l *table.Layout, layer *sqlitefile.Layer) error {
	present, err := columnsOf(conn, logTable)
	for _, cell := range cellNames(len(keyColumns(l)) + len(layer.Columns)) {
		if err == nil && !slices.Contains(present, cell) {
			err = conn.Exec("ALTER TABLE " + logTable + " ADD COLUMN " + cell)
		}
	}
	return err
}

// emptyLog also stops the recording.
func (r *refresher) emptyLog() error {
	empty := "DELETE FROM " + logTable
	if !r.objects.hasLog() {
		empty = "DROP TABLE IF EXISTS " + logTable + ";" + createLog
	}
	const spareRows = " WHERE header IS NULL" // which format 2 kept
	err := r.conn.Exec(empty + ";" + createReplaced + "; DELETE FROM " + headerTable + spareRows + "; UPDATE " + headerTable + " SET recording = 0")
	if err == nil {
		err = r.listReplaced()
	}
	for i := 0; i < len(r.sheets) && err == nil; i++ {
		err = fitLog(r.conn, r.sheets[i].Layout, r.sheets[i].layer)
	}
	return err
}

// watch gives a table that has just been written its triggers.
func watch(conn *sqlite3.Conn, l *table.Layout, layer *sqlitefile.Layer) error {
	if err := fitLog(conn, l, layer); err != nil {
		return err
	}
	statements := countTriggers(l, layer)
	bodies := triggerBodies(l, layer.Columns)
	for _, event := range events {
		when := event
		if event == beforeUpdate {
			when += " OF " + commas(slices.DeleteFunc(append(pick(layer.Columns, slices.Concat(uniqueColumns(l)...)), layer.FeatureID), isEmpty))
		}
		statements = append(statements, createTrigger(l, triggerName(l, event), when, bodies[event]))
	}
	// With the index last in the schema, a trigger that is dropped and made again can't get its serial back.
	statements = append(statements, "DROP INDEX IF EXISTS "+replacedIndex, "CREATE INDEX "+replacedIndex+" ON "+replacedTable+" (tbl)")
	if l.Keyless() {
		statements = append(statements, fmt.Sprintf("CREATE INDEX IF NOT EXISTS %s_%x ON %s (%[1]s)", grid.LabelColumn, string(l.ID), sqltext.Quote(l.Name)))
	}
	return conn.Exec(strings.Join(statements, ";\n"))
}

func createTrigger(l *table.Layout, name, event, body string) string {
	return fmt.Sprintf("CREATE TRIGGER %s %s ON %s WHEN (SELECT recording FROM %s) BEGIN %s; END", name, event, sqltext.Quote(l.Name), headerTable, body)
}

func isEmpty(name string) bool { return name == "" }

// An entry is one row of the log.
type entry struct {
	seq, id int64
	at      float64
}

// readLog returns a table's entries, oldest first.
func (s *sheet) readLog() (entries []entry, err error) {
	if !s.file.objects.hasLog() {
		return nil, nil
	}
	sql := fmt.Sprintf("SELECT seq, id, at FROM %s WHERE tbl = %s ORDER BY seq", logTable, value.Text(string(s.ID)))
	err = sqlitefile.Each(s.file.conn, sql, func(stmt *sqlite3.Stmt) error {
		entries = append(entries, entry{stmt.ColumnInt64(0), stmt.ColumnInt64(1), stmt.ColumnFloat(2)})
		return nil
	})
	return entries, err
}

// eachEdit passes to visit what each of some entries says. The values are valid only during the call.
func (s *sheet) eachEdit(entries []entry, visit func(e entry, op string, key, values []value.Value) error) error {
	if len(entries) == 0 {
		return nil
	}
	sql := fmt.Sprintf("SELECT op, %s FROM %s WHERE tbl = %s AND seq BETWEEN %d AND %d ORDER BY seq",
		list(cellNames(len(s.key)+len(s.layer.Columns)), logTable+".@", ", "), logTable, value.Text(string(s.ID)), entries[0].seq, entries[len(entries)-1].seq)
	var row []value.Value
	return sqlitefile.Each(s.file.conn, sql, func(stmt *sqlite3.Stmt) error {
		row = lite.AppendRow(row[:0], stmt)
		cells := row[1:]
		e := entries[0]
		entries = entries[1:]
		return visit(e, string(row[0].Bytes()), cells[:len(s.key)], cells[len(s.key):])
	})
}

// eachKey passes to visit the stored key of the row that each of some entries wrote or ended, if that can be read.
func (s *sheet) eachKey(entries []entry, visit func(e entry, op string, key []byte) error) error {
	return s.eachEdit(entries, func(e entry, op string, key, values []value.Value) error {
		if op == opUpdated {
			key = pick(values, s.key)
		}
		if stored, isStored := strings.CutPrefix(s.nameOf(key), storedKey); isStored {
			return visit(e, op, []byte(stored))
		}
		return nil
	})
}
