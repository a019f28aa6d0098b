package play

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"tabletrail"
	"tabletrail/internal/lab/model"
)

// meaning says what an answer asks for.
func (d desk) meaning(c tabletrail.Conflict, take string) model.Answer {
	d.joinStrangers(c)
	d.noteShown(c)
	if isAboutCell(c) && (take != "base" || !c.Absent[tabletrail.Base]) {
		return d.cellAnswer(c, take)
	}
	answer := model.Answer{Rows: d.place(c), Before: d.now.Version, Source: c.Source, Both: take == "both"}
	isOneSided := c.RowKey != "" && (c.Absent[tabletrail.Ours] || c.Absent[tabletrail.Theirs]) // and so comes or goes whole
	if c.Kind != "cell" && !isOneSided {
		answer.Only = stem(c.Column)
	}
	theirs := versionsOf(d.theirs(c))
	switch take {
	case "ours":
		answer.Took = []model.Version{d.ours.Version, d.now.Version}
		answer.DoesWithout = losesHeldWork(c)
		answer.Declines = declined(c, tabletrail.Ours)
		answer.OnlyInCopies = d.onlyInCopies(c, answer.Rows, d.ours)
		answer.Removes = removed(c, tabletrail.Ours)
		answer.Chosen = valuesShown(c.Sides[tabletrail.Ours].Text())
	case "theirs":
		d.joinInDroppedTable(c)
		answer.Took = theirs
		answer.Declines = declined(c, tabletrail.Theirs)
		answer.OnlyInCopies = d.onlyInCopies(c, answer.Rows, d.theirs(c)...)
		answer.Removes = removed(c, tabletrail.Theirs)
		answer.Chosen = valuesShown(c.Sides[tabletrail.Theirs].Text())
	case "base":
		answer.Chosen = valuesShown(c.Sides[tabletrail.Base].Text())
	}
	answer.Disputed = d.disputed(c, answer.Rows, theirs)
	answer.Tangled = c.Kind == "tangle"
	answer.Orphan = c.Kind == "foreign_key"
	answer.Unheard = givenUUIDs(c)
	answer.Copies = d.copies(c, answer.Rows)
	if c.Kind == "rule" {
		answer.Accepts = take == "theirs"
		answer.TurnsDown = !answer.Accepts
		answer.DoesWithout = turnsDownDefinition(c, take)
		answer.Accepted = d.brought(stem(c.Table), theirs)
	}
	if stem(c.Table) == tallies && c.RowKey == "" && !answer.Accepts {
		d.takeBack(^model.Events(0))
	}
	return answer
}

// turnsDownDefinition reports whether an answer turns down what a rule holds, and that alters or drops a table.
func turnsDownDefinition(c tabletrail.Conflict, take string) bool {
	held := c.Sides[tabletrail.Theirs].Text()
	return take != "theirs" && (strings.Contains(held, "the definition of") || strings.Contains(held, "drops the table"))
}

// losesHeldWork reports whether a conflict row says that ours lacks work which went with a drop.
func losesHeldWork(c tabletrail.Conflict) bool {
	return c.Kind == "schema" && strings.Contains(c.Sides[tabletrail.Ours].Text(), "without the work that went with their drop")
}

// copies returns those of a conflict's rows of which each side may have its own.
func (d desk) copies(c tabletrail.Conflict, rows []string) []string {
	if isAboutWholeTable(c) && !c.Absent[tabletrail.Ours] && !c.Absent[tabletrail.Theirs] {
		return rows
	}
	return slices.DeleteFunc(slices.Clone(rows), func(row string) bool { return c.Kind != "tangle" || !d.wasCopied(row) })
}

// onlyInCopies is for those rows of a delete conflict that some sides have with an older ID than their newest. It returns
// the facts that no commit has had under that ID.
func (d desk) onlyInCopies(c tabletrail.Conflict, rows []string, sides ...tables) (facts []model.Fact) {
	for _, row := range rows {
		for _, side := range sides {
			id, births := side.table(stem(c.Table)).ids[row], d.born[row]
			if c.Kind == "delete" && d.wasCopied(row) && id != "" && !id.Is(births[len(births)-1]) {
				facts = append(facts, d.neverUnder(row, id)...)
			}
		}
	}
	return facts
}

// neverUnder returns the facts that a row has had in commits, but never with some ID.
func (w *world) neverUnder(row string, id tabletrail.Identity) []model.Fact {
	under := map[model.Fact]bool{}
	for _, version := range w.versions {
		own := version.table(tableOf(row)).ids[row]
		for f := range model.Changes(model.Version{}, version.Version) {
			if f.Row == row {
				under[f] = under[f] || own != "" && own.Is(id)
			}
		}
	}
	maps.DeleteFunc(under, func(_ model.Fact, was bool) bool { return was })
	return slices.Collect(maps.Keys(under))
}

func versionsOf(sides []tables) (versions []model.Version) {
	for _, s := range sides {
		versions = append(versions, s.Version)
	}
	return versions
}

// shownCell matches a cell of a row that is shown as JSON.
var shownCell = regexp.MustCompile(`"(\w+)":"?(\w+)`)

// valuesShown returns the values and sightings of the rows in some JSON.
func valuesShown(text string) (all []string) {
	for _, cell := range shownCell.FindAllStringSubmatch(text, -1) {
		if column := stem(cell[1]); column != model.Key && column != model.Parent && column != ofSample {
			values, _ := valuesIn(column, cell[2])
			all = append(all, values...)
		}
	}
	return all
}

// isAboutTable reports whether a conflict is about a definition or a rule, and so about all of a table's rows.
func isAboutTable(c tabletrail.Conflict) bool { return c.RowKey == "" && c.Kind != "tangle" }

func isAboutWholeTable(c tabletrail.Conflict) bool { return c.Kind == "schema" && c.Column == "" }

// place returns the rows that a conflict is about. Tables that clash whole are settled together.
func (d desk) place(c tabletrail.Conflict) []string {
	if c.Kind == "foreign_key" && d.now.table(samples).name == "" {
		return append(d.rowsOf(c), samples) // a jar's parent comes back with its table
	}
	if c.Kind == "not_null" {
		return append(d.rowsOf(c), stem(c.Table)) // the constraint goes if the side lacks it
	}
	if !isAboutTable(c) {
		return d.rowsOf(c)
	}
	rows := d.everyRow(stem(c.Table))
	for _, other := range d.open {
		if isAboutWholeTable(c) && isAboutWholeTable(other) {
			rows = append(rows, d.everyRow(stem(other.Table))...)
		}
	}
	for table := range letters {
		if c.Kind == "rule" && strings.Contains(c.Sides[tabletrail.Theirs].Text(), table) {
			rows = append(rows, d.everyRow(table)...)
		}
	}
	return rows
}

// everyRow returns the names of all rows that a table has ever had, and that of the row which stands for it.
func (w *world) everyRow(table string) []string {
	names := []string{table}
	for i := range w.values + 1 {
		names = append(names, fmt.Sprintf("%s%02d", letters[table], i))
	}
	return names
}

// removed returns the row that goes if a side is taken which a conflict row shows as absent.
func removed(c tabletrail.Conflict, taken tabletrail.Side) []string {
	if c.Kind != "delete" || !c.Absent[taken] {
		return nil
	}
	return namesIn(c.Sides[tabletrail.Ours].Text() + c.Sides[tabletrail.Theirs].Text())
}

var shownUUID = regexp.MustCompile(`\{[^{}]*"` + model.MadeUp + `":"([^"]*)[^{}]*\}`)

// givenUUIDs returns the rows that both sides of a conflict show with different UUIDs, and the base with none.
func givenUUIDs(c tabletrail.Conflict) (rows []string) {
	var uuids [3]map[string]string
	for side, shown := range c.Sides {
		uuids[side] = map[string]string{}
		for _, match := range shownUUID.FindAllStringSubmatch(shown.Text(), -1) {
			for _, row := range namesIn(match[0]) {
				uuids[side][row] = match[1]
			}
		}
	}
	for row, ours := range uuids[tabletrail.Ours] {
		if theirs := uuids[tabletrail.Theirs][row]; theirs != "" && theirs != ours && uuids[tabletrail.Base][row] == "" {
			rows = append(rows, row)
		}
	}
	return rows
}

// declined returns the new rows that a tangle shows for one side alone, if the other is taken.
func declined(c tabletrail.Conflict, taken tabletrail.Side) []string {
	if c.Kind != "tangle" {
		return nil
	}
	others := namesIn(c.Sides[tabletrail.Base].Text() + c.Sides[taken].Text())
	shown := namesIn(c.Sides[tabletrail.Ours].Text() + c.Sides[tabletrail.Theirs].Text())
	return slices.DeleteFunc(shown, func(name string) bool { return slices.Contains(others, name) })
}

// theirs returns the tables that a conflict row may mean by that side. A merge may also bring in the branch's own held rows.
func (d desk) theirs(c tabletrail.Conflict) (versions []tables) {
	if strings.Contains(c.Source, "wait for review") {
		for _, h := range d.holds {
			versions = append(versions, d.tablesAt(h.head))
		}
		return versions
	}
	for _, s := range d.sides {
		if strings.Contains(c.Source, s.source) {
			versions = append(versions, s.tables)
		}
	}
	if len(versions) == 0 {
		d.fail(broken, "%s comes from nothing that was merged", describe(c))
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
	answer := model.Answer{Column: stem(c.Column), Rows: d.rowsOf(c), Before: d.now.Version}
	answer.ShowedEmpty = c.Sides[tabletrail.Ours].IsNull() || c.Sides[tabletrail.Theirs].IsNull()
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
	rows = append(rows, d.ours.namesAt(c.Table, c.Key)...)
	if len(rows) == 0 { // an answer for another branch has taken the row away, and its table's key too
		if rows := d.places[question(c)]; len(rows) > 0 {
			return rows
		}
		return d.places[c.Table+c.RowKey]
	}
	return rows
}

// question returns what a conflict row asks, without its key.
func question(c tabletrail.Conflict) string {
	return fmt.Sprint(c.Source, c.Table, c.Kind, c.Column, c.Sides)
}

// joinStrangers takes the two rows of a conflict about a new row's name for one.
func (d desk) joinStrangers(c tabletrail.Conflict) {
	ours, theirs := c.Sides[tabletrail.Ours].Text(), c.Sides[tabletrail.Theirs].Text()
	if names := d.ours.namesAt(c.Table, c.Key); c.Absent[tabletrail.Ours] && len(names) == 1 {
		ours = names[0] // a later branch of the review has deleted it
	}
	if c.Kind == "cell" && c.Column == model.Name && c.Sides[tabletrail.Base].IsNull() && ours != "" && theirs != "" {
		d.joinInserts(stem(c.Table), ours, theirs, append([]side{{head: d.head()}}, d.sides...))
	}
}

// joinInDroppedTable is for an answer that brings a table back. If rows of it were held as the second insert of a key,
// no conflict row has shown them beside the first.
func (d desk) joinInDroppedTable(c tabletrail.Conflict) {
	if !isAboutWholeTable(c) || !c.Absent[tabletrail.Ours] {
		return
	}
	for _, s := range d.sides {
		for _, h := range d.holds {
			if h.head == s.head && strings.Contains(c.Source, s.source) {
				d.joinNewRows(stem(c.Table), d.sideAt("", h.since), s, d.seen(h.since)&^h.Work)
			}
		}
	}
}

// joinInserts follows the rule that two plain inserts of one key are one row, whose cells clash. It doesn't hold for rows
// that any side has ever had together, unless a query has since made a new row of one.
func (l *laptop) joinInserts(table, a, b string, sides []side) {
	for commit, version := range l.versions {
		t := version.table(table)
		known := slices.ContainsFunc(sides, func(s side) bool { return l.ancestry(s.head)[commit] })
		if known && t.where(model.Name, a) != nil && t.where(model.Name, b) != nil && !l.wasCopied(a) && !l.wasCopied(b) {
			return
		}
	}
	l.model.Join(a, b)
}
