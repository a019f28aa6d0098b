package survey

import (
	"fmt"
	"strconv"
	"strings"
)

// A Bulk change is too big, or of the wrong kind, to list row by row. It
// clashes with backlogs only in the cells of Contested.
type Bulk struct {
	SQL string
	// Rows is how many it changes, and Contested has its changes to the cells that a backlog corrects too.
	Rows      int
	Contested []Change

	// The last field of Query's answer in CSV, header included, is Before in a
	// database without the change and After in one with all of it.
	Query, Before, After string

	// Rewrite changes a row of the survey as SQL does.
	Rewrite func(t *Table, row Row)
}

const (
	certaintyColumn = 4
	recoded         = "recoded"
	countRecoded    = "SELECT count(*) FROM species_counts WHERE certainty = '" + recoded + "'"
)

// recodable is the highest species that a recode may cover.
func (s *Survey) recodable() int { return s.species.Rows / 10 }

// countsSpeciesUpTo reports whether row is a count of one of the first species.
func (s *Survey) countsSpeciesUpTo(last int, t *Table, row Row) bool {
	if t != s.counts {
		return false
	}
	id, _ := strconv.Atoi(row[1]) // we wrote it
	return id <= last
}

// recode changes one cell in every count of the first few species: 250,000
// rows or a few more at scale 1, spread over the whole table.
func (s *Survey) recode() *Bulk {
	counted := make([]int, s.species.Rows+1)
	for f := range s.counts.Families {
		for _, id := range s.speciesIn(f, s.counts.stream.at(f)) {
			counted[id]++
		}
	}
	last, rows := 0, 0
	for rows < s.scaled(250000, 1) && last < s.recodable() {
		last++
		rows += counted[last]
	}
	return &Bulk{
		SQL:    fmt.Sprintf("UPDATE species_counts SET certainty = '%s' WHERE species_id <= %d;\n", recoded, last),
		Query:  countRecoded,
		Rows:   rows,
		Before: "0", After: strconv.Itoa(rows),
		Rewrite: func(t *Table, row Row) {
			if s.countsSpeciesUpTo(last, t, row) {
				row[certaintyColumn] = recoded
			}
		},
	}
}

// recodeAll changes one cell in every count that no backlog of a plan deletes.
func (s *Survey) recodeAll(plan []*Backlog) *Bulk {
	bulk := &Bulk{Query: countRecoded, Before: "0"}
	deleted := map[string]bool{}
	keys := []string{"('', 0)"} // VALUES needs a row
	for _, b := range plan {
		for _, c := range b.Changes() {
			switch {
			case c.Table != s.counts:
			case c.Op == Delete:
				deleted[c.RowID()] = true
				keys = append(keys, "("+strings.Join(c.Table.literals(c.Row[:c.Table.KeyLen]), ", ")+")")
			case c.Op == Update && c.Column == certaintyColumn:
				c.Value = recoded
				bulk.Contested = append(bulk.Contested, c)
			}
		}
	}
	const update = "UPDATE species_counts SET certainty = '%s' WHERE ((sample_id, species_id) IN (VALUES %s)) IS NOT TRUE;\n"
	bulk.SQL = fmt.Sprintf(update, recoded, strings.Join(keys, ", "))
	bulk.Rows = s.counts.Rows - len(deleted)
	bulk.After = strconv.Itoa(bulk.Rows)
	bulk.Rewrite = func(t *Table, row Row) {
		if t == s.counts && !deleted[t.RowID(row)] {
			row[certaintyColumn] = recoded
		}
	}
	return bulk
}

// SchemaChange adds a column to a table that every backlog changes.
func SchemaChange() *Bulk {
	return &Bulk{
		SQL:    "ALTER TABLE samples ADD COLUMN checked_by VARCHAR(80);\n",
		Query:  "SELECT * FROM samples LIMIT 0",
		Before: "notes", After: "checked_by",
		Rewrite: func(*Table, Row) {},
	}
}
