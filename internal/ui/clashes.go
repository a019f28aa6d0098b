package ui

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"tabletrail"
)

// clashPage is how many clashes are sent at a time.
const clashPage = 50

// namingCells is the most cells by which a row without a key is named.
const namingCells = 6

// kindWords say what each kind of clash is.
var kindWords = map[string]string{
	"cell": "Both changed this cell", "delete": "The row was deleted, or given another key", "unique": "Two rows share a value that must be unique",
	"foreign_key": "It refers to a row that is gone", "check": "Together the edits break a rule", "not_null": "A required value is missing",
	"schema": "The table's design clashes", "tangle": "These rows traded keys or depend on each other, so they take one answer",
	"rule": "Held by a rule", "size": "Together the edits make the row too large",
}

// digestClash changes with anything that a conflict row shows.
func digestClash(c *tabletrail.Conflict) string {
	names := []string{c.Source, c.Table, c.RowKey, c.Column, c.Kind, c.OurAuthor, c.TheirAuthor}
	return digest(c.ID, fmt.Sprintf("%q", names), digestValues(c.Sides[:]))
}

// A clash is a conflict row as the page shows it.
type clash struct {
	ID   []byte `json:"id"`
	Seen string `json:"seen"`

	// Row is the same for the clashes over one row.
	Row string `json:"row"`
	// RowClashes counts them for a row that both sides added, also if a filter leaves some out.
	RowClashes int `json:"row_clashes"`

	Source string `json:"source"`
	Table  string `json:"table"`
	Column string `json:"column"`
	Kind   string `json:"kind"`
	// About says what Kind means.
	About string `json:"about"`
	// Key names the row: by its key or, if the table has none, by its other cells. Title is a few words from it.
	Key   []keyPart `json:"key"`
	Title string    `json:"title"`
	// Lines compare base, ours and theirs: one for a cell or a definition, and one for each column of a whole row.
	Lines []clashLine `json:"lines"`
	// Tangle takes their place for that kind, with the rows of each side.
	Tangle [][]tangledTable `json:"tangle"`
	// Absent says which of the three lack the row or the definition.
	Absent      [3]bool `json:"absent"`
	OurAuthor   string  `json:"our_author"`
	TheirAuthor string  `json:"their_author"`
	// NoOneBase and FromFile are as in the conflict row. Frozen means that the rule of that name covers its row.
	NoOneBase bool `json:"no_one_base"`
	FromFile  bool `json:"from_file"`
	Frozen    bool `json:"frozen"`
	// InDoubt means that the row may or may not have gone with a parent that was kept.
	InDoubt bool `json:"in_doubt"`
	// Included means that ours was typed over a count that had their change, so that the base is no answer.
	Included bool `json:"included"`
	// TurnedDown means that a commit is being undone, of which a curator turned down some rows. Its version is not offered.
	TurnedDown bool `json:"turned_down"`
	// RowID is that of the row in the tables, if it is there.
	RowID tabletrail.RowID `json:"row_id"`
	// Unopposed means that only theirs changed the cell, which asks because an earlier decision was about its row.
	Unopposed bool `json:"unopposed"`
	// Revised means that ours is not what was there when the merge began, but what earlier decisions have made of that.
	Revised bool `json:"revised"`
	// Overtaken means that ours has been replaced in the tables since. What stands there is then shown in its place.
	Overtaken bool `json:"overtaken"`
	// Settable means that it is about one cell, for which a person may give another value. Parent is that cell's foreign key.
	Settable bool  `json:"settable"`
	Parent   *link `json:"parent"`
	// Sum is set for a count whose two changes may be added up, and WhyNoSum for any other count. For a whole row, Sum
	// spells the cells that would change.
	Sum      cell   `json:"sum"`
	WhyNoSum string `json:"why_no_sum"`
}

type keyPart struct {
	Column string `json:"column"`
	Value  string `json:"value"`
}

type clashLine struct {
	Column string  `json:"column"`
	Type   string  `json:"type"`
	Sides  [3]cell `json:"sides"`
}

type clashesPage struct {
	Clashes []clash `json:"clashes"`
	// Total counts all conflict rows, and Matching those that the filter picks.
	Total    int `json:"total"`
	Matching int `json:"matching"`
	// InBulk counts those of them that can be settled at once: all but those of rules.
	InBulk int `json:"in_bulk"`
	// Addable means that some of those are counts that may be added up.
	Addable bool `json:"addable"`
	// Facets counts all conflict rows by each value of each facet.
	Facets map[string]map[string]int `json:"facets"`
	Kinds  map[string]string         `json:"kinds"`
	// TakeBack is how many decisions can be taken back, at this Version.
	TakeBack int    `json:"take_back"`
	Version  string `json:"version"`
}

func clashes(ctx context.Context, state *tabletrail.State, in struct {
	Filter clashFilter
	Skip   int
}) (page clashesPage, err error) {
	page = clashesPage{Clashes: []clash{}, Facets: map[string]map[string]int{}, Kinds: kindWords, Version: state.Version()}
	if page.TakeBack, err = state.DecisionsToTakeBack(); err != nil {
		return page, err
	}
	for name := range facets(&tabletrail.Conflict{}) {
		page.Facets[name] = map[string]int{}
	}
	data := state.Working()
	picks := in.Filter.in(data)
	var last string
	var places []rowPlace
	cellsOfRow := map[string]int{}
	for row, err := range state.Conflicts(ctx) {
		if err != nil {
			return page, err
		}
		for name, has := range facets(row) {
			page.Facets[name][has]++
		}
		page.Total++
		if row.Kind == "cell" && row.Absent[tabletrail.Base] {
			cellsOfRow[digest(rowOf(row))]++
		}
		if !picks(row) {
			continue
		}
		page.Matching++
		if row.Kind != "rule" {
			page.InBulk++
		}
		page.Addable = page.Addable || row.CanAdd
		endsPage := len(page.Clashes) >= clashPage && rowOf(row) != last // a row's cells stay together
		if page.Matching <= in.Skip || endsPage {
			continue
		}
		last = rowOf(row)
		page.Clashes = append(page.Clashes, clashOf(data, row))
		places = append(places, placeOf(row))
	}
	frozen, err := frozenAmong(ctx, state, places)
	for n, c := range page.Clashes {
		page.Clashes[n].RowClashes = cellsOfRow[c.Row]
		page.Clashes[n].Frozen = frozen[places[n]]
	}
	return page, errors.Join(err, markTurnedDown(ctx, state, page.Clashes))
}

// markTurnedDown sets that field. A revert is the only source of its merge.
func markTurnedDown(ctx context.Context, state *tabletrail.State, all []clash) error {
	if len(all) == 0 {
		return nil
	}
	undone := undoing.FindStringSubmatch(all[0].Source)
	if undone == nil {
		return nil
	}
	standings, err := state.Standings(ctx, "", []tabletrail.Hash{tabletrail.Hash(undone[1])})
	for n := range all {
		all[n].TurnedDown = slices.Contains(standings, tabletrail.StandingTurnedDown)
	}
	return err
}

// undoing matches the source of a revert's conflict rows.
var undoing = regexp.MustCompile(`^revert ([\da-z]+)$`)

// rowOf names the row that a conflict row is about, in its merge.
func rowOf(c *tabletrail.Conflict) string {
	return fmt.Sprintf("%q %q %q", c.Source, c.Table, cmp.Or(c.RowKey, string(c.ID)))
}

func clashOf(data *tabletrail.Snapshot, row *tabletrail.Conflict) clash {
	c := clash{
		ID: bytes.Clone(row.ID), Seen: digestClash(row), Row: digest(rowOf(row)), Absent: row.Absent,
		Source: row.Source, Table: row.Table, Column: row.Column, Kind: row.Kind, About: kindWords[row.Kind], Revised: row.Revised,
		Overtaken: row.Overtaken, OurAuthor: row.OurAuthor, TheirAuthor: row.TheirAuthor, Key: []keyPart{}, Lines: []clashLine{},
		Settable: row.RowKey != "" && row.Column != "",
	}
	c.NoOneBase = row.NoOneBase
	c.FromFile = row.FromFile
	c.InDoubt = row.InDoubt
	isAsBefore := !row.NoOneBase && digestValues(row.Sides[:tabletrail.Ours]) == digestValues(row.Sides[tabletrail.Ours:tabletrail.Theirs])
	if c.Unopposed = row.Kind == "cell" && row.Revised && !row.Overtaken && isAsBefore; c.Unopposed {
		c.About = "This changes what was just decided"
	}
	c.addSides(row)
	c.addCounts(row)
	if t, err := data.Table(row.Table); err == nil && row.RowKey != "" { // the table may have been dropped since
		c.describeRow(t.Schema, row.RowKey)
		c.nameRow(data, t, row)
		if stored, _ := t.RowByKey(row.RowKey); stored != nil { // it may have another kind of key by now
			c.RowID = stored.ID
		}
	}
	parents, _ := linksOf(data, row.Table)
	if i := slices.IndexFunc(parents, func(p link) bool { return slices.Contains(p.Columns, c.Column) }); i >= 0 {
		c.Parent = &parents[i]
	}
	return c
}

// addSides fills in the lines that compare the three sides.
func (c *clash) addSides(row *tabletrail.Conflict) {
	if row.Kind == "rule" {
		c.line("").Sides[tabletrail.Theirs] = new(plainReason(row.Sides[tabletrail.Theirs].Text()))
		return
	}
	if row.Kind == "tangle" {
		for _, v := range row.Sides {
			c.Tangle = append(c.Tangle, tangledTables(v.Text()))
		}
		return
	}
	wholeRow := row.RowKey != "" && row.Column == ""
	for side, v := range row.Sides {
		if v.IsNull() && !c.Settable {
			c.Absent[side] = true
		}
		if !wholeRow {
			c.line(c.Column).Sides[side] = clip(v, detailBytes)
			continue
		}
		for _, m := range members(v.Text()) {
			c.line(m.name).Sides[side] = m.cell
		}
	}
}

// addCounts adds what is known of a count, once the lines are there.
func (c *clash) addCounts(row *tabletrail.Conflict) {
	c.WhyNoSum = plainAdvice(row.WhyNotAdd)
	if c.Included = row.Included; c.Included {
		c.line(c.Column).Sides[tabletrail.Base] = cellOf(row.Before)
	}
	if !row.CanAdd {
		return
	}
	if row.Column != "" {
		c.Sum = cellOf(row.Sum)
		return
	}
	var changed []string
	for _, m := range members(row.Sum.Text()) {
		if m.cell != nil && !sameCell(m.cell, c.line(m.name).Sides[tabletrail.Base]) {
			changed = append(changed, m.name+" "+*m.cell)
		}
	}
	c.About = "One side corrected the key, and the other changed a count"
	c.Sum = new(strings.Join(changed, ", "))
}

// line returns the line for a column, and adds it if it is new.
func (c *clash) line(column string) *clashLine {
	i := slices.IndexFunc(c.Lines, func(line clashLine) bool { return line.Column == column })
	if i < 0 {
		i = len(c.Lines)
		c.Lines = append(c.Lines, clashLine{Column: column})
	}
	return &c.Lines[i]
}

// describeRow adds what the table's schema says: the names of the key's columns, and the type of each line.
func (c *clash) describeRow(schema *tabletrail.Schema, rowKey string) {
	for n, part := range members(rowKey) {
		if n < len(schema.Key) && part.cell != nil {
			c.Key = append(c.Key, keyPart{schema.Columns[schema.Key[n]].Name, *part.cell})
		}
	}
	for n, line := range c.Lines {
		if i, err := schema.Position(line.Column); err == nil {
			c.Lines[n].Type = schema.Columns[i].Type
		}
	}
}

// nameRow adds the row's title and, if the table has no key, its other cells. A row that can't be read goes without.
func (c *clash) nameRow(data *tabletrail.Snapshot, t *tabletrail.Table, row *tabletrail.Conflict) {
	values := valuesOf(t, row)
	if values == nil {
		return
	}
	titles, _ := parentsOf(data, t.Schema).titles(values)
	var words []string
	for i, column := range t.Columns {
		if titles[i] != "" && (column.Key || len(t.Key) == 0 || isMadeUp(values[t.Key[0]].Text())) {
			words = append(words, titles[i])
		}
		if len(t.Key) == 0 && len(c.Key) < namingCells && column.Name != row.Column && !values[i].IsNull() && !tooLong(values[i], gridBytes) {
			c.Key = append(c.Key, keyPart{column.Name, values[i].Text()})
		}
	}
	if own := titleOf(t.Schema, &tabletrail.Row{Values: values}); own != "" && len(t.Key) > 0 && !slices.ContainsFunc(t.Key, func(i int) bool { return titles[i] != "" }) {
		words = append(words, own)
	}
	c.Title = cmp.Or(t.LabelOf(values), strings.Join(words, " · "))
}

// valuesOf returns the row that a conflict row is about: as the working set has it, or else as one of the sides does.
func valuesOf(t *tabletrail.Table, c *tabletrail.Conflict) []tabletrail.Value {
	if row, err := t.RowByKey(c.RowKey); err == nil && row != nil {
		return row.Values
	}
	for _, side := range c.Sides {
		if c.Column == "" && c.Kind != "tangle" && !side.IsNull() {
			return rowFromJSON(t.Schema, side.Text())
		}
	}
	return nil
}

type member struct {
	name string
	cell cell
}

// members reads a flat JSON array or object in order, and keeps each number's digits.
func members(text string) (all []member) {
	d := json.NewDecoder(strings.NewReader(text))
	d.UseNumber()
	opening, err := d.Token()
	for err == nil && d.More() {
		var name, token json.Token
		if opening == json.Delim('{') {
			name, _ = d.Token() // the next call fails too
		}
		token, err = d.Token()
		m := member{}
		m.name, _ = name.(string)
		switch token := token.(type) {
		case string:
			m.cell = clipText([]byte(token), detailBytes)
		case json.Number:
			m.cell = new(token.String())
		}
		all = append(all, m)
	}
	return all
}
