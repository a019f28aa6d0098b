package play

import (
	"fmt"
	"slices"
	"strings"

	"tabletrail"
	"tabletrail/internal/lab/model"
)

// meaning says what an answer asks for. A bulk answer to many branches also settles what it causes in the later ones.
func (d desk) meaning(c tabletrail.Conflict, take string, manyAtOnce bool) model.Answer {
	d.joinStrangers(c)
	if isAboutCell(c) && !manyAtOnce && (take != "base" || !c.Absent[tabletrail.Base]) {
		return d.cellAnswer(c, take)
	}
	answer := model.Answer{Rows: append(d.rowsOf(c), d.alsoAbout(c, manyAtOnce)...), Both: take == "both"}
	answer.Everything = c.Kind == "schema" || c.RowKey == "" && c.Kind != "tangle"
	theirs := d.theirs(c, manyAtOnce)
	switch take {
	case "ours":
		answer.Took = []model.Version{d.ours.Version, d.now.Version}
		answer.Removes = removed(c, tabletrail.Ours)
	case "theirs":
		answer.Took = theirs
		answer.Removes = removed(c, tabletrail.Theirs)
	}
	answer.Disputed = d.disputed(c, answer.Rows, theirs)
	if c.Kind == "rule" {
		answer.Accepts = take == "theirs"
		answer.TurnsDown = !answer.Accepts
		answer.Accepted = d.brought(stem(c.Table), theirs)
	}
	if answer.Everything && !answer.Accepts {
		d.forgetTallies(^model.Events(0))
	}
	return answer
}

// removed returns the row that goes if a side is taken which a conflict row shows as absent.
func removed(c tabletrail.Conflict, taken tabletrail.Side) []string {
	if c.Kind != "delete" || !c.Absent[taken] {
		return nil
	}
	return namesIn(c.Sides[tabletrail.Ours].Text() + c.Sides[tabletrail.Theirs].Text())
}

// alsoAbout returns what an answer may change, though its conflict row doesn't show it.
func (d desk) alsoAbout(c tabletrail.Conflict, manyAtOnce bool) []string {
	switch {
	case manyAtOnce && stem(c.Table) == labels:
		return d.labels()
	case c.Kind == "foreign_key" && d.now.table(samples).name == "":
		return []string{samples} // a jar's parent comes back with its table
	default:
		return nil
	}
}

// labels returns those of every side. Any new one may be a deleted one under another key, so they are tangled.
func (d desk) labels() (names []string) {
	for _, s := range append([]side{{tables: d.ours}}, d.sides...) {
		for _, row := range s.tables.table(labels).rows {
			names = append(names, row[model.Name])
		}
	}
	return names
}

// theirs returns the tables that a conflict row may mean by that side. A merge may also bring in the branch's own held rows.
func (d desk) theirs(c tabletrail.Conflict, all bool) (versions []model.Version) {
	if strings.Contains(c.Source, "wait for review") {
		for _, h := range d.holds {
			versions = append(versions, d.tablesAt(h.head).Version)
		}
		return versions
	}
	for _, s := range d.sides {
		if all || strings.Contains(c.Source, s.source) {
			versions = append(versions, s.tables.Version)
		}
	}
	return versions
}

// brought returns the values in a table that only their sides have.
func (d desk) brought(table string, theirs []model.Version) (facts []model.Fact) {
	for _, version := range theirs {
		for f, truth := range model.Changes(d.ours.Version, version) {
			if truth && strings.HasPrefix(f.Row, letters[table]) {
				facts = append(facts, f)
			}
		}
	}
	return facts
}

// disputed returns what the sides of a conflict about some rows disagree on, as far as that is sure.
func (d desk) disputed(c tabletrail.Conflict, rows []string, theirs []model.Version) (facts []model.Fact) {
	if isAboutCell(c) {
		return d.cellAnswer(c, "").Disputed
	}
	if len(theirs) != 1 {
		return nil
	}
	isAboutRows := c.Kind == "delete" || c.Kind == "tangle"
	isAboutColumn := isAboutADrop(c)
	for f := range model.Changes(d.now.Version, theirs[0]) {
		isOfColumn := f.Row == stem(c.Table) && f.Column == model.Definition+stem(c.Column) ||
			strings.HasPrefix(f.Row, letters[stem(c.Table)]) && f.Column == stem(c.Column)
		if isAboutRows && slices.Contains(rows, f.Row) || isAboutColumn && isOfColumn {
			facts = append(facts, f)
		}
	}
	return facts
}

// isAboutADrop reports whether a conflict is about a column that one side lacks.
func isAboutADrop(c tabletrail.Conflict) bool {
	return c.Kind == "schema" && c.Column != "" && c.RowKey == "" && (c.Absent[tabletrail.Ours] || c.Absent[tabletrail.Theirs])
}

func (d desk) cellAnswer(c tabletrail.Conflict, take string) model.Answer {
	answer := model.Answer{Column: stem(c.Column), Rows: d.rowsOf(c)}
	shown := map[string][]string{}
	for i, v := range c.Sides {
		values, _ := valuesIn(answer.Column, v.Text())
		if v.IsNull() && defaults[answer.Column] != "" {
			for _, row := range answer.Rows {
				values = append(values, model.Null(stem(c.Table), row))
			}
		}
		shown[tabletrail.Side(i).String()] = values
		answer.Shown = append(answer.Shown, values...)
	}
	answer.Chosen = shown[take]
	if take == "ours" {
		answer.StillHeld = d.stillHeld(c, answer.Rows, shown["base"])
	}
	for _, value := range answer.Shown {
		ours, theirs := slices.Contains(shown["ours"], value), slices.Contains(shown["theirs"], value)
		if ours != theirs {
			answer.Disputed = append(answer.Disputed, model.Fact{Column: answer.Column, Value: value})
		}
		if take == "add" && (ours && theirs || !slices.Contains(shown["base"], value)) {
			answer.Chosen = append(answer.Chosen, value)
		}
	}
	return answer
}

// stillHeld returns those of a cell's values that are put back, and that another branch under review has.
func (d desk) stillHeld(c tabletrail.Conflict, rows, values []string) (held []string) {
	for _, row := range rows {
		for _, value := range values {
			f := model.Fact{Row: row, Column: stem(c.Column), Value: value}
			brings := func(s side) bool { return !strings.Contains(c.Source, s.source) && d.model.Has(s.tables.Version, f) }
			if slices.ContainsFunc(d.sides, brings) && d.model.Said(d.model.PutBack(d.viewpoint(d.head()), row), f, true) {
				held = append(held, value)
			}
		}
	}
	return held
}

// rowsOf returns the rows that a conflict shows, and those that have its key on any side.
func (d desk) rowsOf(c tabletrail.Conflict) []string {
	rows := namesIn(fmt.Sprint(c.Sides))
	if t, err := d.state().Working().Table(c.Table); err == nil && c.RowKey != "" {
		if row, _ := t.RowByKey(c.RowKey); row != nil {
			rows = append(rows, namesIn(fmt.Sprint(row.Values))...)
		}
	}
	for _, s := range d.sides {
		rows = append(rows, s.tables.namesAt(c.Table, c.Key)...)
	}
	return append(rows, d.ours.namesAt(c.Table, c.Key)...)
}

// joinStrangers takes the two rows of a conflict about a new row's name for one.
func (d desk) joinStrangers(c tabletrail.Conflict) {
	ours, theirs := c.Sides[tabletrail.Ours].Text(), c.Sides[tabletrail.Theirs].Text()
	if c.Kind == "cell" && c.Column == model.Name && c.Sides[tabletrail.Base].IsNull() && ours != "" && theirs != "" {
		d.joinInserts(stem(c.Table), ours, theirs, append([]side{{head: d.head()}}, d.sides...))
	}
}

// joinInserts follows the rule that two plain inserts of one key are one row, whose cells clash. It doesn't hold for rows
// that any side has ever had together.
func (l *laptop) joinInserts(table, a, b string, sides []side) {
	for commit, version := range l.versions {
		t := version.table(table)
		known := slices.ContainsFunc(sides, func(s side) bool { return l.ancestry(s.head)[commit] })
		if known && t.where(model.Name, a) != nil && t.where(model.Name, b) != nil {
			return
		}
	}
	l.model.Join(a, b)
}
