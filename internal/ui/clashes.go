package ui

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"slices"
	"strings"

	"tabletrail/internal/merge"
	"tabletrail/internal/repo"
	"tabletrail/internal/table"
	"tabletrail/internal/value"
)

// clashPage is how many clashes are sent at a time.
const clashPage = 50

// Positions in merge.Columns.
const (
	atSource = iota
	atTable
	atKey
	atColumn
	atKind
	atBase
	atOurs
	atTheirs
	atOurAuthor
	atTheirAuthor
)

// facets are the columns of a conflict row that the page filters by.
func facets() map[string]int {
	return map[string]int{"table": atTable, "column": atColumn, "kind": atKind, "author": atTheirAuthor, "source": atSource}
}

// A clashFilter picks one conflict row by its ID, or those that have some values of the facets and contain a text.
type clashFilter struct {
	ID     []byte
	Facets map[string]string
	Text   string
}

func (f clashFilter) picks(row merge.Row) bool {
	if f.ID != nil {
		return bytes.Equal(f.ID, row.ID)
	}
	for name, want := range f.Facets {
		if at, ok := facets()[name]; !ok || text(row.Values[at]) != want {
			return false
		}
	}
	sought := strings.ToLower(f.Text)
	return sought == "" || slices.ContainsFunc(row.Values[atTable:], func(v value.Value) bool { return strings.Contains(strings.ToLower(text(v)), sought) })
}

func text(v value.Value) string { return string(v.AppendText(nil)) }

// seenAfter adds a conflict row to the digest of those before it.
func seenAfter(seen string, row merge.Row) string {
	return digest(seen, row.ID, sha256.Sum256(value.AppendCells(nil, row.Values)))
}

// A clash is a conflict row as the page shows it.
type clash struct {
	ID   []byte `json:"id"`
	Seen string `json:"seen"`

	Source string `json:"source"`
	Table  string `json:"table"`
	Column string `json:"column"`
	Kind   string `json:"kind"`
	// Key names the row, unless the table has no key. Title is a few words from it.
	Key   []keyPart `json:"key"`
	Title string    `json:"title"`
	// Lines compare base, ours and theirs: one for a cell or a definition, and one for each column of a whole row.
	Lines []clashLine `json:"lines"`
	// Absent says which of the three lack the row or the definition.
	Absent      [3]bool `json:"absent"`
	OurAuthor   string  `json:"our_author"`
	TheirAuthor string  `json:"their_author"`
	// Settable means that it is about one cell, for which a person may give another value.
	Settable bool `json:"settable"`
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
	// Facets counts all conflict rows by each value of each facet.
	Facets map[string]map[string]int `json:"facets"`
}

func clashes(ctx context.Context, w *repo.Work, in struct {
	Filter clashFilter
	Skip   int
}) (clashesPage, error) {
	page := clashesPage{Clashes: []clash{}, Facets: map[string]map[string]int{}}
	open, err := w.OpenMerge(ctx)
	if errors.Is(err, repo.ErrNoMerge) {
		return page, nil
	} else if err != nil {
		return page, err
	}
	facets := facets()
	for name := range facets {
		page.Facets[name] = map[string]int{}
	}
	for row, err := range open.Rows(w.Data.Catalog, "", nil) {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return page, err
		}
		for name, at := range facets {
			page.Facets[name][text(row.Values[at])]++
		}
		if page.Total++; !in.Filter.picks(row) {
			continue
		}
		if page.Matching++; page.Matching > in.Skip && len(page.Clashes) < clashPage {
			c := clashOf(w.Data.Catalog, row.Values)
			c.ID, c.Seen = row.ID, seenAfter("", row)
			if c.Title, err = titleAt(w.Data, c.Table, row.Key); err != nil {
				return page, err
			}
			page.Clashes = append(page.Clashes, c)
		}
	}
	return page, nil
}

// clashOf reads the values of merge.Columns.
func clashOf(catalog *table.Catalog, values []value.Value) clash {
	c := clash{
		Source: text(values[atSource]), Table: text(values[atTable]), Column: text(values[atColumn]), Kind: text(values[atKind]),
		OurAuthor: text(values[atOurAuthor]), TheirAuthor: text(values[atTheirAuthor]), Key: []keyPart{}, Lines: []clashLine{},
	}
	l, ofRow := catalog.Table(c.Table), !values[atKey].IsNull()
	for n, part := range members(values[atKey]) {
		if l != nil && n < len(l.KeyColumns) && part.cell != nil {
			c.Key = append(c.Key, keyPart{l.Columns[l.KeyColumns[n]].Name, *part.cell})
		}
	}
	set := func(name string, side int, v cell) {
		i := slices.IndexFunc(c.Lines, func(line clashLine) bool { return line.Column == name })
		if i < 0 {
			i, c.Lines = len(c.Lines), append(c.Lines, clashLine{Column: name})
			if ofRow && l != nil && l.Position(name) >= 0 {
				c.Lines[i].Type = l.Columns[l.Position(name)].Type.String()
			}
		}
		c.Lines[i].Sides[side] = v
	}
	c.Settable = ofRow && c.Column != ""
	for side, v := range values[atBase : atTheirs+1] {
		if c.Absent[side] = v.IsNull() && !c.Settable; c.Settable || !ofRow {
			set(c.Column, side, clip(v, look))
			continue
		}
		for _, m := range members(v) {
			set(m.name, side, m.cell)
		}
	}
	return c
}

type member struct {
	name string
	cell cell
}

// members reads a flat JSON array or object in order, and keeps each number's digits.
func members(v value.Value) (all []member) {
	d := json.NewDecoder(strings.NewReader(text(v)))
	d.UseNumber()
	opening, err := d.Token()
	for err == nil && d.More() {
		var name, held json.Token
		if opening == json.Delim('{') {
			name, _ = d.Token() // the next call fails too
		}
		held, err = d.Token()
		m := member{}
		m.name, _ = name.(string)
		switch held := held.(type) {
		case string:
			m.cell = clip(value.Text(held), look)
		case json.Number:
			m.cell = new(held.String())
		}
		all = append(all, m)
	}
	return all
}

// valueFor reads what a person typed to settle a conflict row.
func valueFor(catalog *table.Catalog, row merge.Row, typed cell) (value.Value, error) {
	l := catalog.Table(text(row.Values[atTable]))
	if l == nil || row.Values[atKey].IsNull() || row.Values[atColumn].IsNull() {
		return value.Value{}, errors.New("only a clash over one cell can be given a value: choose a side for the others")
	}
	i, err := position(l, text(row.Values[atColumn]))
	if err != nil {
		return value.Value{}, err
	}
	return parseCell(l.Columns[i], typed)
}
