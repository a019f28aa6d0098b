package play

import (
	"fmt"
	"strings"

	"tabletrail/internal/lab/model"
)

// references returns the clause by which samples refer to their sites.
func (w *world) references(table, column string) string {
	if w.story.has(loose) {
		return ""
	}
	clause := fmt.Sprintf(" REFERENCES %s (%s)", table, column)
	if w.story.has(cascade) {
		clause += " ON UPDATE CASCADE"
	}
	return clause + w.onDelete()
}

// onDelete returns the action that looks after a deleted site's samples, if there is one.
func (w *world) onDelete() string {
	switch {
	case w.story.has(setNull) && !w.story.has(childKey):
		return " ON DELETE SET NULL"
	case w.story.has(cascade) || w.story.has(deletes):
		return " ON DELETE CASCADE"
	default:
		return ""
	}
}

// collation returns the clause by which codes are compared.
func (w *world) collation() string {
	if w.story.has(noCase) && w.story.has(byCode) {
		return " COLLATE NOCASE"
	}
	return ""
}

// childCollation returns that of the references. In a key they ignore case too, so that one site's samples differ by their ids.
func (w *world) childCollation() string {
	if w.story.has(childKey) {
		return w.collation()
	}
	return ""
}

// respell leaves the children as they are, since they still name this site.
func (e editor) respell() string {
	code := e.row[model.Code]
	if e.collation() == "" || code == "" {
		return ""
	}
	if code == strings.ToUpper(code) {
		return e.set(model.Code, "'"+strings.ToLower(code)+"'")
	}
	return e.set(model.Code, "'"+strings.ToUpper(code)+"'")
}

// rehomeJar writes all the columns of the jar's reference in one statement.
func (e editor) rehomeJar() string {
	if len(e.table(samples).rows) == 0 {
		return ""
	}
	sample := nth(e.table(samples).rows, e.arg)
	cells := "'" + sample[model.Key] + "'"
	if site := e.t.column(model.Parent); site != "" {
		cells += fmt.Sprintf(", %s = '%s'", site, sample[model.Parent])
	}
	return e.set(ofSample, cells)
}
