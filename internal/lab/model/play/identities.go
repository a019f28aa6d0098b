package play

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"tabletrail"
	"tabletrail/internal/lab/model"
)

// A row's name stands for its ID. So a statement that keeps the ID keeps the name, and one that makes a new row writes a new name:
//
//   - UPDATE, an upsert and an import by key keep the row. DELETE and REPLACE end it, and INSERT makes a new one.
//   - An inserted row that equals the committed row under its key is that row.
//   - Holds, answers, reverts, restores and a table's new key copy it.
//
// The one exception asks more of the product. A row that a query has copied keeps its name, though it may get a new ID,
// since its author still means that row. The product can't follow it there, and so must ask.

// copyingVerbs are the edits that copy rows by a query.
var copyingVerbs = []string{"rebuild", "renumber", "reorder"}

// noteMade remembers the rows that a person has just made.
func (w *world) noteMade(before, after tables) {
	for first, t := range after.byStem {
		for name := range t.ids {
			if before.table(first).ids[name] == "" {
				w.made = append(w.made, name)
			}
		}
	}
}

// noteBirths remembers the IDs with which those were committed. A copy of one table leaves the others' rows as they were born.
func (w *world) noteBirths(committed tables) {
	for _, t := range committed.byStem {
		for name, id := range t.ids {
			if slices.Contains(w.made, name) && !slices.Contains(w.born[name], id) {
				w.born[name] = append(w.born[name], id)
			}
		}
	}
}

// noteCopiedAtOnce is given the tables at the start of a commit's edits, and those before and after one that copies rows.
func (w *world) noteCopiedAtOnce(start, before, after tables) {
	for first, t := range after.byStem {
		for name, id := range t.ids {
			if start.table(first).ids[name] == "" && id != before.table(first).ids[name] {
				w.copiedAtOnce = append(w.copiedAtOnce, name)
			}
		}
	}
}

// checkIDs demands that each row has an ID that it was born with. The rows of an older release have only their keys.
func (w *world) checkIDs(got tables, where string) {
	for _, t := range got.byStem {
		for name, id := range t.ids {
			if hasNames(t.name) && w.story.Release == "" && !w.wasBornAs(name, id) {
				w.say("%s:\n%s", where, got)
				w.fail(reborn, "%s: %s has the ID %s, and was born as %s", where, name, id, w.born[name])
			}
		}
	}
}

// wasCopied reports whether a row has been born more than once.
func (w *world) wasCopied(name string) bool {
	isLater := func(id tabletrail.Identity) bool { return !id.Is(w.born[name][0]) }
	return slices.ContainsFunc(w.born[name], isLater) || len(w.born[name]) > 0 && slices.Contains(w.copiedAtOnce, name)
}

func (w *world) wasBornAs(name string, id tabletrail.Identity) bool {
	for other, ids := range w.born {
		if w.model.Same(name, other) && slices.ContainsFunc(ids, id.Is) {
			return true
		}
	}
	return false
}

// joinByKey takes each row that is gone for the new one that has its key.
func (w *world) joinByKey(before, after tables) {
	for first, t := range after.byStem {
		old := before.table(first)
		for _, row := range t.rows {
			for _, was := range old.rows {
				gone := t.where(model.Name, was[model.Name]) == nil && old.where(model.Name, row[model.Name]) == nil
				if gone && len(t.key) > 0 && t.keyOf(was) == t.keyOf(row) {
					w.model.Join(was[model.Name], row[model.Name])
				}
			}
		}
	}
}

func (e editor) reenter() string {
	if len(e.t.key) == 0 || slices.Contains(e.t.key, model.Name) {
		return ""
	}
	cells := model.Row{}
	for _, column := range []string{model.Key, model.Code, model.Parent, ofSample} {
		cells[column] = e.row[column]
	}
	return strings.Replace(e.insertRow(e.t, cells), "INSERT", "REPLACE", 1)
}

// isAsCommitted reports whether typing the table's rows in again would give the same rows.
func (e editor) isAsCommitted() bool {
	return len(e.t.key) > 0 && e.t.String() == e.committed.table(stem(e.t.name)).String()
}

// unchecked returns statements that foreign keys neither refuse nor act on.
func unchecked(format string, args ...any) string {
	return "PRAGMA foreign_keys = OFF; " + fmt.Sprintf(format, args...) + " PRAGMA foreign_keys = ON;"
}

// typed returns the statements that insert some of the table's rows into a table of that shape.
func (e editor) typed(into string, rows []model.Row) (sql string) {
	for _, e.row = range rows {
		sql += fmt.Sprintf(" INSERT INTO %s VALUES (%s);", into, e.rowWith(nil))
	}
	return sql
}

func (e editor) again() string {
	if !e.isAsCommitted() {
		return ""
	}
	return unchecked("DELETE FROM %s WHERE tag = '%s';%s", e.t.name, e.row[model.Name], e.typed(e.t.name, []model.Row{e.row}))
}

func (e editor) remake() string {
	if !e.isAsCommitted() {
		return ""
	}
	return unchecked("DROP TABLE %s; CREATE TABLE %[1]s (%s);%s", e.t.name, e.definition(), e.typed(e.t.name, e.t.rows))
}

func (e editor) derive() string {
	if stem(e.t.name) != sites || e.row != nil || e.key == "" {
		return ""
	}
	columns, values := e.newRow(e.t, model.Row{model.Key: e.key, model.Code: codeOf(e.key)})
	return fmt.Sprintf("INSERT INTO %s (%s) SELECT %s FROM %[1]s LIMIT 1;", e.t.name, columns, values)
}

func (e editor) purge() string {
	if !e.hasSamples() || e.onDelete() != "" {
		return ""
	}
	t := e.table(samples)
	const passing = `ALTER TABLE %s ADD CONSTRAINT passing FOREIGN KEY (%s) REFERENCES %s (%s) ON DELETE CASCADE;` +
		` DELETE FROM %[3]s WHERE tag = '%[5]s'; ALTER TABLE %[1]s DROP CONSTRAINT passing;`
	return fmt.Sprintf(passing, t.name, t.column(model.Parent), e.t.name, e.t.column(e.referred), e.row[model.Name])
}

// reload gives each row a new value. The newest row comes in a commit of its own and under another key, if it has no children.
func (l *laptop) reload(name string) bool {
	before := l.tablesAt(l.head())
	e := editor{world: l.world, tables: before, t: before.table(name)}
	if len(e.t.rows) == 0 || e.t.column("v") == "" || e.t.column(model.Key) == "" {
		return false
	}
	var rows []model.Row
	for _, row := range e.t.rows {
		rows = append(rows, maps.Clone(row))
		rows[len(rows)-1]["v"] = l.fresh("v")
	}
	early, late := rows[:len(rows)-1], rows[len(rows)-1]
	if before.hasChildren(late, l.referred) {
		return l.commitCopy(e.fromList(rows, true))
	}
	if !l.commitCopy(e.fromList(early, true)) {
		return false
	}
	l.plain = l.plain[:len(l.plain)-1] // to revert this half alone would be to ask for the last row twice
	late[model.Key] = l.fresh("2")
	l.commitCopy(e.fromList([]model.Row{late}, false))
	return true
}

func (l *laptop) commitCopy(sql string) bool {
	before := l.tablesAt(l.head())
	if !l.exec(sql) {
		return false
	}
	after := l.working()
	l.noteMade(tables{}, after)
	return l.commit(before, after)
}

// fromList returns the statements by which a query puts rows in the table, from a list that doesn't look like a copy of it.
func (e editor) fromList(rows []model.Row, emptyFirst bool) string {
	var columns []string
	for i := range e.t.columns {
		columns = append(columns, fmt.Sprintf("c%d TEXT", i))
	}
	sql := fmt.Sprintf("CREATE TABLE list (%s);%s", strings.Join(columns, ", "), e.typed("list", rows))
	if emptyFirst {
		sql += " DELETE FROM " + e.t.name + ";"
	}
	return unchecked("%s INSERT INTO %s SELECT * FROM list; DROP TABLE list;", sql, e.t.name)
}

func (ts tables) hasChildren(parent model.Row, referred string) bool {
	return slices.ContainsFunc(slices.Concat(ts.table(samples).rows, ts.table(jars).rows), func(row model.Row) bool {
		return ts.withParent(row, referred)[model.Parent] == parent[model.Name]
	})
}
