package play

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/model"
)

// This file has the edits whose statements mean more than the difference that they make.

// emptyings are the values by which a count N is emptied.
var emptyings = map[string]string{"typed": "0", "taken": "N - AMOUNT"}

func (e editor) zero() string { return e.set(model.Count, "0") }

// recount leaves out a count that someone has subtracted from, and nobody subtracts from it later. Both would rightly count.
func (e editor) recount() string {
	amount, column := e.row[model.Count], e.t.column(model.Count)
	sightings, _ := valuesIn(model.Count, amount)
	isCounter := slices.ContainsFunc(e.t.columns, func(c tabletrail.Column) bool { return c.Name == column && c.Type == "COUNTER" })
	isSubtracted := slices.ContainsFunc(sightings, func(s string) bool { return slices.Contains(e.subtracted, s) })
	emptying := emptyings[cmp.Or(e.arg, "typed")]
	if len(sightings) == 0 || !isCounter || isSubtracted || emptying == "" {
		return ""
	}
	maps.DeleteFunc(e.added, func(added int64, _ bool) bool { return slices.Contains(sightings, fmt.Sprint(added)) })
	e.subtracted = append(e.subtracted, sightings...)
	for _, sighting := range sightings {
		e.traces.Recounted = append(e.traces.Recounted, model.Fact{Row: e.row[model.Name], Column: model.Count, Value: sighting})
	}
	return e.set(model.Count, strings.NewReplacer("AMOUNT", amount, "N", column).Replace(emptying)) + e.set(model.Count, column+" + "+amount)
}

// rowWith returns the row as SQL, with some cells changed.
func (e editor) rowWith(changed model.Row) string {
	var cells []string
	for _, c := range e.t.columns {
		cell := "NULL"
		if text := cmp.Or(changed[stem(c.Name)], e.row[stem(c.Name)]); text != "" {
			cell = "'" + text + "'"
		}
		cells = append(cells, cell)
	}
	return strings.Join(cells, ", ")
}

func (e editor) upsert() string {
	if len(e.t.key) == 0 || e.add() == "" {
		return ""
	}
	values := e.rowWith(model.Row{model.Count: fmt.Sprint(model.Sighting(e.sightings - 1))})
	return fmt.Sprintf("INSERT INTO %s VALUES (%s) ON CONFLICT DO UPDATE SET %s = %[3]s + excluded.%[3]s;", e.t.name, values, e.t.column(model.Count))
}

// trace notes the parents that children have lost by one edit, and the column that it has added.
func (w *world) trace(verb string, before, after tables) {
	for f, truth := range model.Changes(before.Version, after.Version) {
		if truth && verb == "widen" {
			w.traces.Remade = append(w.traces.Remade, f)
		}
		if truth || f.Column != model.Parent {
			continue
		}
		hasAction := strings.HasPrefix(f.Row, letters[jars]) || w.onDelete() != "" || verb == "purge"
		parentIsGone := !w.model.Has(after.Version, model.Fact{Row: f.Value, Column: model.Name, Value: f.Value})
		switch {
		case verb == "clear":
			w.traces.Cleared = append(w.traces.Cleared, f)
		case !parentIsGone || !slices.Contains([]string{"delete", "replace", "reenter", "purge"}, verb):
		case hasAction:
			w.traces.Cascaded = append(w.traces.Cascaded, model.Child{Fact: f, Table: tableOf(f.Row)})
		case !w.story.has(loose):
			w.traces.Forced = append(w.traces.Forced, model.Child{Fact: f, Table: tableOf(f.Row)})
		}
	}
}

// noteAddedAgain is for a number that was typed and then recounted in one commit. If the count was empty before that,
// all that is left of it is an addition.
func (w *world) noteAddedAgain(before tables) {
	for _, f := range w.traces.Recounted {
		if before.hasNoSighting(f.Row) {
			w.model.Add(must.Get(strconv.ParseInt(f.Value, 10, 64)))
		}
	}
}

func (ts tables) hasNoSighting(row string) bool {
	for _, t := range ts.byStem {
		if sightings, _ := valuesIn(model.Count, t.where(model.Name, row)[model.Count]); len(sightings) > 0 {
			return false
		}
	}
	return true
}

// besideAdditions are the edits after and before which an addition in the same commit is still one.
var besideAdditions = []string{"recount", "add", "upsert", "edit", "insert", "sample", "jar", "respell"}

// tracesLeft returns the traces that still hold after all the edits of a commit.
func (w *world) tracesLeft(edits string, before, after tables) model.Traces {
	traces := w.traces
	shows := func(f model.Fact) bool { return !w.model.Has(before.Version, f) || !w.model.Has(after.Version, f) }
	traces.Recounted = slices.DeleteFunc(traces.Recounted, shows)
	traces.Remade = slices.DeleteFunc(traces.Remade, shows)
	for edit := range strings.SplitSeq(edits, ",") {
		if verb, _, _ := strings.Cut(strings.TrimSpace(edit), " "); !slices.Contains(besideAdditions, verb) {
			traces.Recounted = nil
		}
	}
	return traces
}
