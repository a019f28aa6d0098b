package ui

import (
	"strings"

	"tabletrail"
)

// titleOf returns words by which a person may know a row: its label, or a column called name, or else its first two texts that
// are no keys.
func titleOf(schema *tabletrail.Schema, row *tabletrail.Row) string {
	if label := schema.LabelOf(row.Values); label != "" {
		return label
	}
	if i, err := schema.Position("name"); err == nil && !schema.Columns[i].Key && !row.Values[i].IsNull() {
		return *clip(row.Values[i], 60)
	}
	var words []string
	for i, c := range schema.Columns {
		readable := isText(c) || c.Type == "DATE"
		if len(words) < 2 && readable && !c.Key && !row.Values[i].IsNull() && !refers(schema, i) {
			words = append(words, *clip(row.Values[i], 30))
		}
	}
	return strings.Join(words, " ")
}

// refers reports whether a column is part of a foreign key.
func refers(schema *tabletrail.Schema, column int) bool {
	for _, fk := range schema.ForeignKeys {
		for _, name := range fk.Columns {
			if i, _ := schema.Position(name); i == column {
				return true
			}
		}
	}
	return false
}

// parents are the tables whose key a column holds, by that column's position.
type parents map[int]*labeler

// parentsOf finds in data the parents of a table, which may be of another version.
func parentsOf(data *tabletrail.Snapshot, schema *tabletrail.Schema) parents {
	found := parents{}
	for _, fk := range schema.ForeignKeys {
		if parent, i := parentBy(data, schema, fk); parent != nil {
			found[i] = newLabeler(data, parent, labelDepth)
		}
	}
	return found
}

// parentBy returns the table whose whole key a foreign key's one column holds, and that column's position, or else nil.
func parentBy(data *tabletrail.Snapshot, schema *tabletrail.Schema, fk tabletrail.ForeignKey) (*tabletrail.Table, int) {
	parent, err := data.Table(fk.Parent)
	if err != nil || !refersToKey(fk, parent.Schema) {
		return nil, 0
	}
	i, err := schema.Position(fk.Columns[0])
	if err != nil {
		return nil, 0
	}
	return parent, i
}

// refersToKey reports whether a foreign key is one column, which holds the parent's whole key.
func refersToKey(fk tabletrail.ForeignKey, parent *tabletrail.Schema) bool {
	if len(fk.Columns) != 1 || len(parent.Key) != 1 {
		return false
	}
	if len(fk.ParentColumns) == 0 {
		return true
	}
	i, _ := parent.Position(fk.ParentColumns[0])
	return i == parent.Key[0]
}

// titles returns, by position, the labels of the rows that a row refers to.
func (p parents) titles(values []tabletrail.Value) (map[int]string, error) {
	titles := map[int]string{}
	for i, parent := range p {
		title, err := parent.byKey(values[i])
		if err != nil {
			return nil, err
		}
		if title != "" {
			titles[i] = title
		}
	}
	return titles, nil
}
