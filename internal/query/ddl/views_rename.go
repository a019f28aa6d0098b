package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/query/lite"
)

// RenameInView returns a view's SQL under new names. Only SQLite knows which of its names stand for what, so it does the
// renaming, and the view must then compile to the program that it had. Otherwise the error is table.ErrViewLeftBehind.
func RenameInView(catalog *table.Catalog, v table.View, to []table.Names, declare BuiltIns) (string, error) {
	others := slices.DeleteFunc(slices.Clone(catalog.Views), func(other table.View) bool { return same(other.Name, v.Name) })
	conn, err := bareMirror(catalog, append(others, v), declare)
	if err != nil {
		return "", err
	}
	defer lite.Close(conn)
	r := viewRenaming{conn: conn, name: v.Name}
	if r.program = r.compile(); r.program == "" {
		return v.SQL, nil
	}
	if err := r.run("PRAGMA writable_schema = ON"); err != nil { // so that another view which can't be read stops no rename
		return "", err
	}
	for i, l := range catalog.Tables {
		if err := r.renameColumns(l, to[i].Columns); err != nil {
			return "", err
		}
	}
	if err := r.renameTables(catalog.Tables, others, to); err != nil {
		return "", err
	}
	return r.text()
}

// A viewRenaming follows one view in a mirror.
type viewRenaming struct {
	conn *sqlite3.Conn
	name string
	// program is what the view compiled to at the start.
	program string
}

func (r viewRenaming) run(statements ...string) error {
	for _, statement := range statements {
		if err := lite.Run(r.conn, statement); err != nil {
			return fmt.Errorf("view %s: %s", r.name, lite.Message(err))
		}
	}
	return nil
}

// compile returns the instructions that read the view, in which no name of a column stands, or nothing if it can't be read.
func (r viewRenaming) compile() string {
	stmt, _, err := r.conn.Prepare("EXPLAIN SELECT * FROM " + sqltext.Quote(r.name))
	if err != nil {
		return ""
	}
	defer stmt.Close()
	var program strings.Builder
	for stmt.Step() {
		if opcode := stmt.ColumnText(1); opcode != "Transaction" { // which has the version of the schema
			fmt.Fprintln(&program, opcode, stmt.ColumnInt64(2), stmt.ColumnInt64(3), stmt.ColumnInt64(4))
		}
	}
	return program.String()
}

func (r viewRenaming) text() (string, error) {
	stmt, _, err := r.conn.Prepare("SELECT sql FROM sqlite_schema WHERE type = 'view' AND name = ? COLLATE NOCASE")
	if err != nil {
		return "", err
	}
	defer stmt.Close()
	if err := stmt.BindText(1, r.name); err != nil || !stmt.Step() {
		return "", fmt.Errorf("view %s is not in its mirror: %w", r.name, cmp.Or(err, stmt.Err(), table.ErrViewLeftBehind))
	}
	return stmt.ColumnText(0), nil
}

func (r viewRenaming) renameColumns(l *table.Layout, to []string) error {
	var columns []string
	for _, c := range l.Columns {
		columns = append(columns, c.Name)
	}
	for _, step := range renameSteps(columns, to) {
		err := r.run("ALTER TABLE " + sqltext.Quote(l.Name) + " RENAME " + sqltext.Quote(step[0]) + " TO " + sqltext.QuoteIfNeeded(step[1]))
		if err == nil && r.compile() != r.program {
			err = r.renameRest(l.Name, step[0], step[1])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// renameRest is for a view that reads a column through WITH or a subquery. SQLite renames only the inner use. What
// another view calls the column is that view's affair.
func (r viewRenaming) renameRest(tableName, from, to string) error {
	sql, err := r.text()
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(sqltext.Tokens(sql), func(t sqltext.Token) bool { return same(t.Unquoted(), tableName) }) {
		return table.ErrViewLeftBehind
	}
	var edits []sqltext.Edit
	tokens := append(sqltext.Tokens(sql), sqltext.Token{})
	for i := slices.IndexFunc(tokens, func(t sqltext.Token) bool { return t.Is("AS") }) + 1; i > 0 && i < len(tokens)-1; i++ {
		t := tokens[i]
		if t.IsName() && same(t.Unquoted(), from) && !tokens[i+1].Is(".", "(") && !tokens[i-1].Is("AS", "FROM", "JOIN") {
			edits = append(edits, sqltext.Edit{From: t.Pos, To: t.End(), Text: sqltext.QuoteIfNeeded(to)})
		}
	}
	if r.run("DROP VIEW "+sqltext.Quote(r.name), sqltext.Splice(sql, edits)) != nil || r.compile() != r.program {
		return table.ErrViewLeftBehind
	}
	return nil
}

func (r viewRenaming) renameTables(tables []*table.Layout, others []table.View, to []table.Names) error {
	var statements, was, now []string
	for i, l := range tables {
		was = append(was, l.Name)
		now = append(now, to[i].Table)
	}
	for _, other := range others { // none is needed to tell which names are tables', and one may have a new name of those
		statements = append(statements, "DROP VIEW IF EXISTS "+sqltext.Quote(other.Name))
	}
	for _, step := range renameSteps(was, now) {
		if !same(step[1], r.name) {
			statements = append(statements, "ALTER TABLE "+sqltext.Quote(step[0])+" RENAME TO "+sqltext.Quote(step[1]))
		}
	}
	return r.run(statements...)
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
