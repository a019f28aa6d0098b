package ui

import (
	"encoding/json"
	"maps"
	"slices"
)

// tangleRows is the most rows of one table that are shown for each side of a tangle.
const tangleRows = 20

// A tangledTable has the first Rows that one side of a tangle has in one Table. More counts the others.
type tangledTable struct {
	Table string      `json:"table"`
	Rows  [][]keyPart `json:"rows"`
	More  int         `json:"more"`
}

// tangledTables reads one side of a tangle: a JSON object with an array of rows for each table. Any other member counts
// the rows that it leaves out, which makes a table without a name.
func tangledTables(side string) []tangledTable {
	var byTable map[string]json.RawMessage
	_ = json.Unmarshal([]byte(side), &byTable) // a side that can't be read shows no rows
	tables := []tangledTable{}
	var leftOut int
	for _, name := range slices.Sorted(maps.Keys(byTable)) {
		var rows []json.RawMessage
		if json.Unmarshal(byTable[name], &rows) != nil {
			_ = json.Unmarshal(byTable[name], &leftOut)
			continue
		}
		shown := rows[:min(len(rows), tangleRows)]
		t := tangledTable{Table: name, More: len(rows) - len(shown)}
		for _, row := range shown {
			t.Rows = append(t.Rows, valuesIn(string(row)))
		}
		tables = append(tables, t)
	}
	if leftOut > 0 {
		tables = append(tables, tangledTable{Rows: [][]keyPart{}, More: leftOut})
	}
	return tables
}

// valuesIn returns those of a row that aren't NULL, each cut short.
func valuesIn(row string) []keyPart {
	parts := []keyPart{}
	for _, m := range members(row) {
		if m.cell != nil {
			parts = append(parts, keyPart{m.name, *clipText([]byte(*m.cell), gridBytes)})
		}
	}
	return parts
}
