package play

import (
	"cmp"
	"fmt"
	"slices"
	"tabletrail"

	"tabletrail/internal/lab/model"
)

// alterations are the edits that change a definition.
var alterations = map[string]func(editor) string{
	"widen":    editor.widen,    // widen TABLE [COLUMN]: a new column, x or one of the [defaults]
	"narrow":   editor.narrow,   // narrow TABLE COLUMN
	"rename":   editor.rename,   // rename TABLE [COLUMN]
	"retype":   editor.retype,   // retype TABLE [id]: its count from COUNTER to INTEGER, or its id from INTEGER to TEXT, or back
	"require":  editor.require,  // require TABLE COLUMN: NOT NULL
	"rekey":    editor.rekey,    // rekey TABLE: the rows' names become its key or, if they are, it gets its first key back
	"unkey":    editor.unkey,    // unkey TABLE: it has no key
	"rebuild":  editor.rebuild,  // rebuild TABLE [WAY]: a copy of it takes its place, made in one of the [copyings]
	"renumber": editor.renumber, // renumber TABLE [WAY]: the same, with each id one higher
	"reorder":  editor.reorder,  // reorder TABLE [WAY]: the same, with the ids 1 and 2 exchanged
	"remake":   editor.remake,   // remake TABLE: it is dropped and made again, and its rows are typed in as they were committed
	"drop":     editor.drop,     // drop TABLE
}

// usual is the default of the column d.
const usual = "usual"

// defaults has the clauses of the columns that have one.
var defaults = map[string]string{"d": " DEFAULT '" + usual + "'", model.MadeUp: " DEFAULT (uuid())"}

func (e editor) alter(format string, args ...any) string {
	if slices.Contains(args, "") {
		return ""
	}
	return "ALTER TABLE " + e.t.name + " " + fmt.Sprintf(format, args...) + ";"
}

func (e editor) widen() string {
	column := cmp.Or(e.arg, "x")
	if e.t.column(column) != "" {
		return ""
	}
	return e.alter("ADD COLUMN %s", column+" TEXT"+defaults[column])
}

func (e editor) narrow() string { return e.alter("DROP COLUMN %s", e.t.column(e.arg)) }

func (e editor) rename() string {
	if e.arg == "" {
		return e.alter("RENAME TO %s", e.fresh(stem(e.t.name)+"_"))
	}
	return e.alter("RENAME COLUMN %s TO %s", e.t.column(e.arg), e.fresh(e.arg+"_"))
}

func (e editor) retype() string {
	column, other := e.t.column(model.Count), "COUNTER"
	if e.arg == model.Key {
		column, other = e.t.column(model.Key), "TEXT"
	}
	to := "INTEGER"
	if slices.ContainsFunc(e.t.columns, func(c tabletrail.Column) bool { return c.Name == column && c.Type == to }) {
		to = other
	}
	return e.alter("ALTER COLUMN %s TYPE %s", column, to)
}

func (e editor) require() string {
	return e.alter("ALTER COLUMN %s SET NOT NULL", e.t.column(cmp.Or(e.arg, "v")))
}

// isReferredTo reports whether the table's key is what its children refer to. Once they are dropped it may change, but no
// foreign key could then come back with them.
func (e editor) isReferredTo() bool {
	return stem(e.t.name) == sites && e.referred == model.Key || stem(e.t.name) == samples && e.story.mentions("jar")
}

func (e editor) rekey() string {
	if e.isReferredTo() {
		return ""
	}
	key := model.Name
	if slices.Equal(e.t.key, []string{model.Name}) {
		key = e.t.column(model.Key)
		if stem(e.t.name) == samples && e.story.has(childKey) {
			key = model.Parent + ", " + key
		}
	}
	return e.unkey() + e.alter("ADD PRIMARY KEY (%s)", key)
}

func (e editor) unkey() string {
	if len(e.t.key) == 0 || e.isReferredTo() {
		return ""
	}
	return e.alter("DROP PRIMARY KEY")
}

func (e editor) drop() string {
	if stem(e.t.name) == sites {
		return ""
	}
	return "DROP TABLE " + e.t.name + ";"
}
