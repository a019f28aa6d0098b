// Package survey makes up a freshwater survey of any size, and the work that
// field staff do on it while offline.
//
// Everything follows from a seed, and any row can be made without making the
// others. So files are written on all cores, and a checker can know what a row
// should hold without storing the survey.
package survey

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
)

// MaxScale is the largest survey, at 2.5 billion rows.
const MaxScale = 100

// A Spec picks one survey. Equal specs give equal bytes.
type Spec struct {
	Scale   float64 `json:"scale"` // 1 is 25 million rows
	Seed    uint64  `json:"seed"`
	Single  bool    `json:"single,omitempty"`  // one big table in place of the forty
	Shuffle bool    `json:"shuffle,omitempty"` // files are not in key order
	Counter bool    `json:"counter,omitempty"` // adds a COUNTER table that every laptop bumps
	Photos  bool    `json:"photos,omitempty"`  // adds PhotosTable
	Codes   bool    `json:"codes,omitempty"`   // visits and samples are keyed by a crew's code and a serial number, not by UUIDs
	// Regions, if set, makes it a national programme of which that many regions take part. At AllRegions it has the rows of its scale.
	Regions int `json:"regions,omitempty"`
	// Health gives a national programme the tables and the work of community health workers.
	Health bool `json:"health,omitempty"`
}

// PhotosTable has a FILE for each laptop and number. It starts empty, and is no part of the model.
const PhotosTable = "photos"

// PhotosSchema makes that table.
const PhotosSchema = "CREATE TABLE " + PhotosTable + " (laptop TEXT NOT NULL, n INTEGER NOT NULL, photo FILE, PRIMARY KEY (laptop, n));\n"

// String names the spec uniquely, in a form fit for a file name.
func (s Spec) String() string {
	name := "survey"
	if s.Single {
		name = "single"
	} else if s.Health {
		name = "health"
	}
	name += fmt.Sprintf("-%g-%d", s.Scale, s.Seed)
	if s.Shuffle {
		name += "-shuffled"
	}
	if s.Counter {
		name += "-counter"
	}
	if s.Photos {
		name += "-photos"
	}
	if s.Codes {
		name += "-codes"
	}
	if s.Regions > 0 {
		name += fmt.Sprintf("-%d-regions", s.Regions)
	}
	return name
}

// A Row has one cell for each column, as text. The empty string is NULL.
type Row []string

// A Column is one column of a table.
type Column struct {
	Name, Type string
	parent     *Table // set for a foreign key
	unique     bool
	draw       cell
}

// Same reports whether two cells of this column spell one value.
func (c Column) Same(a, b string) bool {
	if a == b || c.Type != double {
		return a == b
	}
	x, errX := strconv.ParseFloat(a, 64)
	y, errY := strconv.ParseFloat(b, 64)
	return errX == nil && errY == nil && x == y
}

// Literal spells a cell of this column in SQL.
func (c Column) Literal(v string) string {
	switch {
	case v == "":
		return "NULL"
	case c.Type == bigint || c.Type == double || c.Type == counter:
		return v
	}
	return "'" + strings.ReplaceAll(v, "'", "''") + "'"
}

// A Table has families of rows that share their first cell, such as the
// counts of one sample. Families are numbered in key order.
type Table struct {
	Name     string
	Columns  []Column
	KeyLen   int // the key is the first KeyLen columns
	Rows     int
	Families int

	first   int      // its rows are numbered from the one after
	parts   []*Table // of a table that is divided among regions, each one's
	stream  stream
	indexed string                          // the column of the secondary index, if any
	starts  func(f int, r *rand.Rand) []Row // the first cells of each row of a family
}

// Family returns the rows of family f, in key order. A divided table has one region's families after another's.
func (t *Table) Family(f int) []Row {
	for _, part := range t.parts {
		if f < part.Families {
			return part.Family(f)
		}
		f -= part.Families
	}
	r := t.stream.at(f)
	rows := t.starts(f, r)
	for i, start := range rows {
		rows[i] = t.complete(r, start...)
	}
	return rows
}

// complete draws the cells that follow start.
func (t *Table) complete(r *rand.Rand, start ...string) Row {
	row := make(Row, len(t.Columns))
	for i := copy(row, start); i < len(row); i++ {
		row[i] = t.Columns[i].draw(r)
	}
	return row
}

// RowID names a row by table and key.
func (t *Table) RowID(row Row) string {
	return t.Name + "(" + strings.Join(row[:t.KeyLen], ",") + ")"
}

// Names returns the names of the columns.
func (t *Table) Names() []string {
	names := make([]string, len(t.Columns))
	for i, c := range t.Columns {
		names[i] = c.Name
	}
	return names
}

// A Survey is a set of tables. It is safe for concurrent use.
type Survey struct {
	Spec   Spec
	Tables []*Table // parents before children

	// Regions are those of a national programme, the largest first. Each is a survey too, with a Name and the same shared tables.
	Regions []*Survey
	Name    string

	sites, species, notices, visits, samples, counts, readings, referrals, tallies *Table
	// A region has a whole, a position in that, and a size as a multiple of the mean.
	whole    *Survey
	position int
	weight   float64
}

// New returns the survey that spec picks.
func New(spec Spec) (*Survey, error) {
	if !(spec.Scale > 0 && spec.Scale <= MaxScale) {
		return nil, fmt.Errorf("scale %g is not above 0 and at most %d", spec.Scale, MaxScale)
	}
	s := &Survey{Spec: spec}
	if spec.Single {
		s.addObservations()
	} else {
		s.addSurvey()
	}
	if spec.Counter || spec.Regions > 0 {
		s.addTallies()
	}
	return s, s.divide()
}

// Schema returns the SQL that makes the empty tables.
func (s *Survey) Schema() string {
	var sql strings.Builder
	for _, t := range s.Tables {
		var lines, references []string
		for i, c := range t.Columns {
			line := c.Name + " " + c.Type
			if i < t.KeyLen || c.parent != nil {
				line += " NOT NULL"
			}
			if c.unique {
				line += " UNIQUE"
			}
			lines = append(lines, line)
			if c.parent != nil {
				references = append(references, fmt.Sprintf("FOREIGN KEY (%s) REFERENCES %s (%[1]s)", c.Name, c.parent.Name))
			}
		}
		lines = append(lines, "PRIMARY KEY ("+strings.Join(t.Names()[:t.KeyLen], ", ")+")")
		fmt.Fprintf(&sql, "CREATE TABLE %s (\n  %s\n);\n", t.Name, strings.Join(append(lines, references...), ",\n  "))
		if t.indexed != "" {
			fmt.Fprintf(&sql, "CREATE INDEX %s_%s ON %[1]s (%[2]s);\n", t.Name, t.indexed)
		}
	}
	if s.Spec.Photos {
		sql.WriteString(PhotosSchema)
	}
	return sql.String()
}
