package ui

import (
	"slices"
	"strings"

	"tabletrail"
)

// madeUpLength is the length from which a key is taken to be made up, and to mean nothing to a person.
const madeUpLength = 15

// nameOf returns words by which a person knows a row: its key, with titles in place of what refers to other rows, and its
// own title. Where the key says nothing, the rows that it refers to stand in. titles is as in a shownRow.
func nameOf(schema *tabletrail.Schema, values []tabletrail.Value, titles map[int]string) string {
	if label := schema.LabelOf(values); label != "" {
		return label
	}
	return guessName(schema, values, titles)
}

func guessName(schema *tabletrail.Schema, values []tabletrail.Value, titles map[int]string) string {
	var parts []string
	telling := len(schema.Key) > 0
	for _, i := range schema.Key {
		switch {
		case titles[i] != "":
			parts = append(parts, titles[i])
		case isMadeUp(values[i].Text()):
			telling = false
		default:
			parts = append(parts, spellCell(schema, values, i))
		}
	}
	own := titleOf(schema, &tabletrail.Row{Values: values})
	if own != "" {
		parts = append(parts, own)
	}
	if telling {
		return strings.Join(parts, " · ")
	}
	for i := range values {
		if titles[i] != "" && !slices.Contains(schema.Key, i) {
			parts = append(parts, titles[i])
		}
	}
	for i := 0; own == "" && len(parts) < 3 && i < len(values); i++ {
		if titles[i] == "" && mayName(schema.Columns[i], values[i]) {
			parts = append(parts, spellCell(schema, values, i))
		}
	}
	if len(parts) == 0 {
		return "a blank row"
	}
	return strings.Join(parts, " · ")
}

// mayName is false for a private value, since the name of a row may end up in the message of a commit.
func mayName(c tabletrail.Column, v tabletrail.Value) bool { return !v.IsNull() && c.Group() == "" }

func isMadeUp(key string) bool {
	return len(key) >= madeUpLength && strings.Trim(key, "0123456789abcdefABCDEF-") == ""
}

func spellCell(schema *tabletrail.Schema, values []tabletrail.Value, i int) string {
	return schema.Columns[i].Name + " " + *clip(values[i], 40)
}

// nameByID is nameOf for a stored row. It is for messages, so it makes do if the row can't be read.
func nameByID(data *tabletrail.Snapshot, t *tabletrail.Table, id tabletrail.RowID) string {
	row, err := t.Row(id)
	if err != nil || row == nil {
		return "a row of " + t.Name
	}
	titles, _ := parentsOf(data, t.Schema).titles(row.Values)
	return nameOf(t.Schema, row.Values, titles)
}
