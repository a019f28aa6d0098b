package ui

import (
	"context"
	"slices"
	"strings"

	"tabletrail"
)

const (
	// labelDepth is how many rows above one may lend it their words, as a visit and its site do to a sample.
	labelDepth = 2
	// labelNumbers is how many of a row's own numbers are in its label.
	labelNumbers = 2
)

// A labeler words the rows of a table so that each differs from its neighbours, as in "Weir · 2026-05-01 · stake 3".
// A row that has a name needs no more. Many goroutines may use it at once.
type labeler struct {
	*tabletrail.Table
	// owner labels the row that the first foreign key refers to, whose column is at ownerAt. It may be nil.
	owner   *labeler
	ownerAt int
	// marks are the positions of the numbers that go with the title.
	marks []int
}

func newLabeler(data *tabletrail.Snapshot, t *tabletrail.Table, depth int) *labeler {
	l := &labeler{Table: t}
	if _, err := t.Position("name"); err == nil {
		return l
	}
	l.marks = marksOf(t.Schema)
	if depth == 0 || len(t.ForeignKeys) == 0 {
		return l
	}
	if owner, at := parentBy(data, t.Schema, t.ForeignKeys[0]); owner != nil && owner.Name != t.Name {
		l.owner = newLabeler(data, owner, depth-1)
		l.ownerAt = at
	}
	return l
}

// marksOf returns the first whole numbers of a table whose rows belong to a day or to other rows, and so are much alike.
func marksOf(schema *tabletrail.Schema) (marks []int) {
	if len(schema.ForeignKeys) == 0 && !slices.ContainsFunc(schema.Columns, isDate) {
		return nil
	}
	for i, c := range schema.Columns {
		if c.Type == "INTEGER" && !c.Key && !refers(schema, i) && len(marks) < labelNumbers {
			marks = append(marks, i)
		}
	}
	return marks
}

func (l *labeler) label(row *tabletrail.Row) (string, error) {
	if label := l.LabelOf(row.Values); label != "" {
		return label, nil
	}
	parts := []string{""}
	if l.owner != nil {
		key := row.Values[l.ownerAt]
		above, err := l.owner.byKey(key)
		if err != nil {
			return "", err
		}
		if above == "" && !key.IsNull() && !isMadeUp(key.Text()) {
			above = spellCell(l.Schema, row.Values, l.ownerAt)
		}
		parts[0] = above
	}
	for _, i := range l.marks {
		if !row.Values[i].IsNull() {
			parts = append(parts, spellCell(l.Schema, row.Values, i))
		}
	}
	// A day tells more than a number, and a number more than a note, which may be cut off.
	at := len(parts)
	if slices.ContainsFunc(l.Columns, isDate) {
		at = 1
	}
	parts = slices.Insert(parts, at, titleOf(l.Schema, row))
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), " · "), nil
}

// byKey returns the label of the row with a key, or nothing if there is none.
func (l *labeler) byKey(key tabletrail.Value) (string, error) {
	row, err := l.Lookup(key)
	if err != nil || row == nil {
		return "", err
	}
	return l.label(row)
}

// search returns one that finds the rows whose labels may have a text.
func (l *labeler) search(text string) tabletrail.Search {
	search := tabletrail.Search{Text: text}
	if l.owner != nil {
		search.Beside = map[int]caption{l.ownerAt: l.owner.byKey}
	}
	return search
}

func labelColumns(schema *tabletrail.Schema) (names []string) {
	for _, i := range schema.Label {
		names = append(names, schema.Columns[i].Name)
	}
	return names
}

type descriptions struct {
	Table   string
	Changes map[string]tabletrail.Description
}

func describe(ctx context.Context, db *tabletrail.DB, in descriptions) (nothing, error) {
	return nothing{}, db.Describe(ctx, in.Table, in.Changes)
}
