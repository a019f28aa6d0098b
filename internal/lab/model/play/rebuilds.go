package play

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/lab/model"
)

// copyings are the ways to copy the rows of OLD to the table fresh. CELLS are their new values, and FIRST names the oldest.
// None may put an edit on another row, whether or not the merge can follow it.
var copyings = map[string]string{
	"plain":    "INSERT INTO fresh SELECT CELLS FROM OLD;",
	"worded":   "INSERT INTO fresh SELECT CELLS AS count FROM OLD;",
	"batches":  "INSERT INTO fresh SELECT CELLS FROM OLD WHERE tag = FIRST; INSERT INTO fresh SELECT CELLS FROM OLD WHERE tag <> FIRST;",
	"union":    "INSERT INTO fresh SELECT CELLS FROM OLD WHERE tag = FIRST UNION ALL SELECT CELLS FROM OLD WHERE tag <> FIRST;",
	"subquery": "INSERT INTO fresh SELECT CELLS FROM (SELECT * FROM OLD);",
	"view":     "CREATE VIEW shown AS SELECT * FROM OLD; INSERT INTO fresh SELECT CELLS FROM shown; DROP VIEW shown;",
	"staging":  "CREATE TABLE stage AS SELECT * FROM OLD; INSERT INTO fresh SELECT CELLS FROM stage; DROP TABLE stage;",
	"join":     "CREATE TABLE map AS SELECT tag AS was FROM OLD; INSERT INTO fresh SELECT CELLS FROM map JOIN OLD ON was = tag; DROP TABLE map;",
	"joined":   "CREATE TABLE map AS SELECT tag AS was FROM OLD; INSERT INTO fresh SELECT CELLS FROM OLD JOIN map ON was = tag; DROP TABLE map;",
	refill:     "INSERT INTO fresh SELECT CELLS FROM OLD;",
}

// refill is the way in which the table stays, and gets its rows back from the copy.
const refill = "refill"

func (e editor) rebuild() string { return e.rebuildWith("") }

func (e editor) renumber() string { return e.rebuildWith("ID + 1") }

func (e editor) reorder() string {
	return e.rebuildWith("CASE ID + 0 WHEN 1 THEN 2 WHEN 2 THEN 1 ELSE ID END")
}

// rebuildWith follows SQLite's own recipe for changing a table. A formula may give each row another ID.
func (e editor) rebuildWith(formula string) string {
	copying, id := copyings[cmp.Or(e.arg, "plain")], e.t.column(model.Key)
	if copying == "" || formula != "" && id == "" {
		return ""
	}
	var cells []string
	for _, c := range e.t.columns {
		cells = append(cells, c.Name)
	}
	var children string
	switch {
	case formula != "":
		cells[slices.Index(cells, id)] = strings.ReplaceAll(formula, "ID", id)
		children = e.renumberChildren(formula)
	case e.arg == "":
		cells = []string{"*"}
	}
	var first string
	if len(e.t.rows) > 0 {
		first = e.t.rows[0][model.Name]
	}
	replacing := "DROP TABLE OLD; ALTER TABLE fresh RENAME TO OLD;"
	if e.arg == refill {
		replacing = "DELETE FROM OLD; INSERT INTO OLD SELECT * FROM fresh; DROP TABLE fresh;"
	}
	blanks := strings.NewReplacer("CELLS", strings.Join(cells, ", "), "OLD", e.t.name, "FIRST", "'"+first+"'")
	return unchecked("CREATE TABLE fresh (%s); %s %s%s", e.definition(), blanks.Replace(copying), blanks.Replace(replacing), children)
}

// renumberChildren keeps each child under its parent. A reference may be part of a key, so it steps out of the way first.
func (e editor) renumberChildren(formula string) (sql string) {
	column := ofSample
	if stem(e.t.name) == sites {
		if e.referred != model.Key {
			return ""
		}
		column = model.Parent
	}
	for _, t := range []*table{e.table(samples), e.table(jars)} {
		if reference := t.column(column); reference != "" {
			sql += fmt.Sprintf(" UPDATE %[1]s SET %[2]s = -(%[3]s); UPDATE %[1]s SET %[2]s = -%[2]s;", t.name, reference, strings.ReplaceAll(formula, "ID", reference))
		}
	}
	return sql
}

// definition returns the table's columns and its key.
func (e editor) definition() string {
	var parts, key []string
	for _, c := range e.t.columns {
		parts = append(parts, c.Name+" "+c.Type+e.constraintOn(stem(c.Name)))
	}
	for _, first := range e.t.key {
		key = append(key, e.t.column(first))
	}
	if len(key) > 0 {
		parts = append(parts, "PRIMARY KEY ("+strings.Join(key, ", ")+")")
	}
	return strings.Join(parts, ", ")
}

func (e editor) constraintOn(column string) string {
	parent := e.table(sites)
	switch column {
	case model.Code:
		return e.collation() + " UNIQUE"
	case model.Parent:
		return e.childCollation() + e.references(parent.name, parent.column(e.referred))
	default:
		return defaults[column]
	}
}
