package tabletrail

import (
	"context"
	"maps"
	"slices"
	"strings"

	"tabletrail/internal/data/about"
	"tabletrail/internal/data/rules/fence"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/repo"
)

// A Description is a change to what people are told of a table or a column. What is nil stays as it is, and what is empty is removed.
type Description struct {
	Text *string
	// Unit is for a column.
	Unit *string
	// Label and Hide are for a table. They name the columns by which people know a row, and those that mean nothing to them.
	Label, Hide *[]string
}

// Describe makes changes to a table's columns, by their names, and to the table itself under the empty name. It makes all or none,
// and commits nothing. Descriptions follow renames, and are synced and held like rules. A [Table]'s Schema has them.
func (db *DB) Describe(ctx context.Context, table string, changes map[string]Description) error {
	return db.repo.Edit(ctx, func(w *repo.Work) (err error) {
		for _, column := range slices.Sorted(maps.Keys(changes)) {
			if err == nil {
				w.Data, err = about.Set(ctx, w.Data, table, column, about.Change(changes[column]))
			}
		}
		return err
	})
}

// SplitName reads TABLE or TABLE.COLUMN, either of which may have a dot in its own name.
func (s *Snapshot) SplitName(name string) (table, column string) {
	term := fence.ParseLock(name, s.data.Catalog)
	return term.Table, term.Column
}

// describe fills in what a snapshot says of one of its tables.
func (s *Schema) describe(data table.Snapshot) *Schema {
	said, _ := about.Of(data, s.layout) // rules that can't be read fail whatever depends on them
	s.Description, s.Label = said.Text, said.Label
	s.data = data
	for i, c := range said.Columns {
		s.Columns[i].Description, s.Columns[i].Unit = c.Text, c.Unit
		s.Columns[i].Hidden = c.Hidden
	}
	return s
}

// LabelOf returns the words by which people know a row, as in "Ridge · 2026-03-01". A reference is worded by its parent's
// label, if that has one. It returns nothing if the table has no Label.
func (s *Schema) LabelOf(row []Value) string {
	const deepest = 3
	return labelIn(s.data, s.layout, s.Label, storedValues(row), deepest)
}

func labelIn(data table.Snapshot, l *table.Layout, label []int, row []value.Value, depth int) string {
	const longestPart = 60
	var parts []string
	for _, i := range label {
		if row[i].IsNull() {
			continue
		}
		part := parentsLabel(data, l, i, row, depth)
		if part == "" && row[i].Class() != value.ClassText {
			part = l.Columns[i].Name + " " + Value(row[i]).Text()
		} else if part == "" {
			text := []rune(Value(row[i]).Text())
			part = string(text[:min(len(text), longestPart)])
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, " · ")
}

// parentsLabel returns that of the row that a column refers to, or nothing. It is for showing, so it makes do if that can't be read.
func parentsLabel(data table.Snapshot, l *table.Layout, column int, row []value.Value, depth int) string {
	links := data.Catalog.Links()
	at := slices.IndexFunc(links, func(link *table.Link) bool {
		return link.Child == l && link.Broken == nil && slices.Equal(link.ChildColumns, []int{column})
	})
	if at < 0 || depth == 0 {
		return ""
	}
	link := links[at]
	said, _ := about.Of(data, link.Target)
	rows, err := data.Edit().Table(link.Target.Name)
	if len(said.Label) == 0 || err != nil {
		return ""
	}
	parent, _ := rows.FindOne(context.Background(), link.TargetColumns, row[column:column+1])
	if parent == nil {
		return ""
	}
	return labelIn(data, link.Target, said.Label, parent, depth-1)
}

// labelOfHeld is LabelOf for a row that waits. It returns nothing for a deletion, or a table that the snapshot lacks.
func (s *Snapshot) labelOfHeld(held *HeldRow) string {
	t, err := s.Table(held.Table)
	if err != nil || held.Values == nil {
		return ""
	}
	row := make([]Value, len(t.Columns))
	for n, name := range held.Columns {
		if i := t.layout.Position(name); i >= 0 {
			row[i] = held.Values[n]
		}
	}
	return t.LabelOf(row)
}

// labelHeld gives the rows that a sync has held their labels.
func (db *DB) labelHeld(rows []HeldRow) {
	if len(rows) == 0 {
		return
	}
	state, err := db.State()
	for i := 0; i < len(rows) && err == nil; i++ {
		rows[i].Label = state.Working().labelOfHeld(&rows[i])
	}
}
