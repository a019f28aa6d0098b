package linked

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/files/sqlitefile"
)

// An object is a table, view, index or trigger of the file.
type object struct {
	kind, name, table, sql string
	// serial is its row in the schema, and page its root. One that is dropped and made again gets another serial.
	serial, page int64
}

// objects are all of a file's, by kind and folded name.
type objects map[[2]string]*object

func readObjects(conn *sqlite3.Conn) (objects, error) {
	all := objects{}
	return all, sqlitefile.Each(conn, "SELECT type, name, tbl_name, sql, rowid, rootpage FROM sqlite_schema", func(s *sqlite3.Stmt) error {
		o := &object{s.ColumnText(0), s.ColumnText(1), s.ColumnText(2), s.ColumnText(3), s.ColumnInt64(4), s.ColumnInt64(5)}
		all[[2]string{o.kind, table.Fold(o.name)}] = o
		return nil
	})
}

func (all objects) table(name string) *object   { return all[[2]string{"table", table.Fold(name)}] }
func (all objects) trigger(name string) *object { return all[[2]string{"trigger", table.Fold(name)}] }

// on returns the indexes and triggers that a statement has made on a table, oldest first.
func (all objects) on(name string) (found []*object) {
	for _, o := range all {
		if o.kind != "table" && o.sql != "" && table.Fold(o.table) == table.Fold(name) {
			found = append(found, o)
		}
	}
	slices.SortFunc(found, oldestFirst)
	return found
}

// carriedOff returns this program's triggers and indexes of a table, wherever they are. A script may have renamed the
// table to keep it as a backup.
func (all objects) carriedOff(l *table.Layout) []*object {
	watcher := all.trigger(triggerName(l, afterUpdate))
	if watcher == nil {
		return nil
	}
	return slices.DeleteFunc(all.on(watcher.table), func(o *object) bool { return !o.isOwn() })
}

func (o *object) isOwn() bool { return strings.HasPrefix(o.name, "trail_") }

func (o *object) isOfLog() bool {
	return strings.HasPrefix(o.name, logTable) || strings.HasPrefix(o.name, countPrefix)
}

// writingTo returns the user's triggers that write to one of some tables, oldest first.
func (all objects) writingTo(tables []string) (found []*object) {
	for _, o := range all {
		if o.kind == "trigger" && !o.isOwn() && o.writesTo(tables) {
			found = append(found, o)
		}
	}
	slices.SortFunc(found, oldestFirst)
	return found
}

func oldestFirst(a, b *object) int { return int(a.serial - b.serial) }

// writesTo reports whether a trigger has a statement that writes to one of some tables.
func (o *object) writesTo(tables []string) bool {
	tokens := sqltext.Tokens(o.sql)
	for i := 3; i < len(tokens); i++ {
		isUpdated := tokens[i-1].Is("UPDATE") || tokens[i-3].Is("UPDATE") && tokens[i-2].Is("OR")
		isTarget := isUpdated || tokens[i-1].Is("INTO") || tokens[i-2].Is("DELETE") && tokens[i-1].Is("FROM")
		if isTarget && hasName(tables, tokens[i].Unquoted()) {
			return true
		}
	}
	return false
}

// A place is where the file has one of the database's tables now.
type place struct {
	// name is empty if the table is gone.
	name string
	// watcher is its trigger for updates. It is nil if a program has written the table again, which drops the triggers.
	watcher *object
	// print changes when the table or one of its triggers is made again.
	print string
}

func (all objects) placeOf(l *table.Layout) (at place) {
	found := all.table(l.Name)
	watcher := all.trigger(triggerName(l, afterUpdate))
	if found == nil && watcher != nil { // it has been renamed
		found = all.table(watcher.table)
	}
	if found == nil {
		return at
	}
	marks := []int64{found.serial, found.page}
	for _, event := range events {
		trigger := all.trigger(triggerName(l, event))
		if trigger == nil || table.Fold(trigger.table) != table.Fold(found.name) {
			return place{name: found.name}
		}
		marks = append(marks, trigger.serial)
	}
	return place{name: found.name, watcher: watcher, print: fmt.Sprint(marks)}
}

// namesOf returns what some columns are called now, with "" for those that are gone. SQLite renames a column in the
// triggers too, and the watcher ends with the new value of each.
func (at place) namesOf(written, present []string) []string {
	if at.watcher != nil {
		var logged []string
		tokens := sqltext.Tokens(at.watcher.sql)
		for i := 2; i < len(tokens); i++ {
			if tokens[i-2].Is("NEW") && tokens[i-1].Text == "." {
				logged = append(logged, tokens[i].Unquoted())
			}
		}
		if len(logged) >= len(written) {
			written = logged[len(logged)-len(written):]
		}
	}
	names := make([]string, len(written))
	for i, name := range written {
		if hasName(present, name) {
			names[i] = name
		}
	}
	return names
}

func hasName(names []string, name string) bool {
	return slices.ContainsFunc(names, func(other string) bool { return table.Fold(other) == table.Fold(name) })
}

func columnsOf(conn *sqlite3.Conn, name string) (names []string, err error) {
	err = sqlitefile.Each(conn, "PRAGMA table_info("+sqltext.Quote(name)+")", func(s *sqlite3.Stmt) error {
		names = append(names, s.ColumnText(1))
		return nil
	})
	return names, err
}
