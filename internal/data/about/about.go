// Package about keeps what people are told of a survey's tables and columns: descriptions, units, and how to name a row.
//
// They are rows of trail_rules, under the IDs of their tables and columns. So they follow renames, and are synced, merged and
// held like rules. No definition has them, since a change of that would bear on every merge.
package about

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
)

// The most characters of a description, and of a unit.
const (
	LongestText = 2000
	LongestUnit = 40
)

// A Table is what is said of one.
type Table struct {
	Text string
	// Label has the positions of the columns by which people know a row.
	Label []int
	// Columns has an entry for each.
	Columns []Column
}

// A Column is what is said of one. Hidden says that it means nothing to people.
type Column struct {
	Text, Unit string
	Hidden     bool
}

// String returns the description with its unit, as in "Body mass (g)".
func (c Column) String() string {
	if c.Text == "" || c.Unit == "" {
		return c.Text + c.Unit
	}
	return c.Text + " (" + c.Unit + ")"
}

// An entry is the value of the row about/TABLE, or about/TABLE/COLUMN.
type entry struct {
	Text  string     `json:"text,omitempty"`
	Unit  string     `json:"unit,omitempty"`
	Label []table.ID `json:"label,omitempty"`
	Hide  []table.ID `json:"hide,omitempty"`
}

// rowFor returns the name of the row for a column or, if that is -1, for its table.
func rowFor(l *table.Layout, column int) string {
	if column < 0 {
		return rules.AboutPrefix + string(l.ID)
	}
	return rules.AboutPrefix + string(l.ID) + "/" + string(l.Columns[column].ID)
}

// entriesIn returns a snapshot's, by their rows' names. It passes over one that it can't read.
func entriesIn(data table.Snapshot) (map[string]entry, error) {
	at := data.Catalog.Position(table.RulesTable)
	if at < 0 {
		return nil, nil
	}
	type job struct{ rows chunk.Hash }
	return table.Once(data.Env, job{data.At(at).Rows.Root()}, func() (map[string]entry, error) {
		rows, err := rules.Stored(data)
		all := map[string]entry{}
		for name, text := range rows {
			var e entry
			if strings.HasPrefix(name, rules.AboutPrefix) && json.Unmarshal([]byte(text), &e) == nil {
				all[name] = e
			}
		}
		return all, err
	})
}

// Of returns what a snapshot says of one of its tables. A column that has been dropped, or made private, is no part of a label.
func Of(data table.Snapshot, l *table.Layout) (Table, error) {
	all, err := entriesIn(data)
	own := all[rowFor(l, -1)]
	t := Table{Text: own.Text, Columns: make([]Column, len(l.Columns))}
	for i, c := range l.Columns {
		e := all[rowFor(l, i)]
		t.Columns[i] = Column{Text: e.Text, Unit: e.Unit, Hidden: slices.Contains(own.Hide, c.ID)}
	}
	for _, id := range own.Label {
		if i := slices.IndexFunc(l.Columns, func(c table.Column) bool { return c.ID == id && c.Type.Kind != value.KindPrivate }); i >= 0 {
			t.Label = append(t.Label, i)
		}
	}
	return t, err
}

// A Change is for a table or a column. What is nil stays as it is, and what is empty is removed.
type Change struct {
	Text *string
	// Unit is for a column. Label and Hide are for a table, and name its columns.
	Unit        *string
	Label, Hide *[]string
}

// Set returns the snapshot with a change to a table or, unless its name is empty, to one of its columns.
func Set(ctx context.Context, data table.Snapshot, name, column string, change Change) (table.Snapshot, error) {
	t, err := data.Table(name)
	if err != nil {
		return data, err
	}
	at := t.Position(column)
	switch {
	case t.IsReserved():
		return data, fmt.Errorf("%s is not one of the survey's own tables", t.Name)
	case column != "" && at < 0:
		return data, fmt.Errorf("no such column: %s.%s", t.Name, column)
	case at < 0 && change.Unit != nil:
		return data, fmt.Errorf("a unit is for a column, and %s is a table", t.Name)
	case at >= 0 && (change.Label != nil || change.Hide != nil):
		return data, fmt.Errorf("a label, and what to hide, are for a table, and %s.%s is a column", t.Name, column)
	}
	all, err := entriesIn(data)
	e := all[rowFor(t.Layout, at)]
	if err := cmp.Or(err, e.take(t.Layout, change)); err != nil {
		return data, err
	}
	text, err := json.Marshal(e)
	if err != nil {
		return data, err
	}
	return rules.PutRow(ctx, data, rowFor(t.Layout, at), strings.TrimPrefix(string(text), "{}"))
}

func (e *entry) take(l *table.Layout, change Change) error {
	if err := cmp.Or(takeText(&e.Text, change.Text, LongestText), takeText(&e.Unit, change.Unit, LongestUnit),
		takeColumns(&e.Label, l, change.Label), takeColumns(&e.Hide, l, change.Hide)); err != nil {
		return err
	}
	for _, c := range l.Columns {
		if kind := c.Type.Kind; change.Label != nil && slices.Contains(e.Label, c.ID) && (kind == value.KindPrivate || kind == value.KindBlob || kind == value.KindFile) {
			return fmt.Errorf("%s is of type %s, and a label must be words that everybody can read", c.Name, c.Type)
		}
	}
	return nil
}

func takeText(to, given *string, most int) error {
	if given == nil {
		return nil
	}
	*to = strings.Join(strings.Fields(*given), " ")
	if !utf8.ValidString(*to) || utf8.RuneCountInString(*to) > most || strings.ContainsFunc(*to, unicode.IsControl) {
		return fmt.Errorf("a description is up to %d characters of plain text, and a unit up to %d", LongestText, LongestUnit)
	}
	return nil
}

func takeColumns(to *[]table.ID, l *table.Layout, given *[]string) error {
	if given == nil {
		return nil
	}
	*to = nil
	for _, name := range *given {
		at := l.Position(strings.TrimSpace(name))
		if at < 0 {
			return fmt.Errorf("no such column: %s.%s", l.Name, name)
		}
		if !slices.Contains(*to, l.Columns[at].ID) {
			*to = append(*to, l.Columns[at].ID)
		}
	}
	return nil
}
