package model

import (
	"fmt"
	"strconv"
	"strings"
)

// The columns that mean something to the model. In any other, each value is written once in a story.
const (
	// Name holds the row's identity, so that its fact says that the row exists.
	Name = "tag"
	// Key and Code hold values that pass from row to row.
	Key  = "id"
	Code = "code"
	// Parent holds the name of the row that this one refers to.
	Parent = "site"
	// Count holds a sum of sightings.
	Count = "n"
	// Definition starts the columns of a row that stands for a table, and whose cells are the names of that one's columns.
	// More words may follow, as in "column n type".
	Definition = "column "
	// Keyed is the column of such a row that has the table's key.
	Keyed = "key"
	// Titled is the one that has its name.
	Titled = "table"
	// MadeUp holds a value that the product draws by itself. Nobody says what it is, but no two rows may share one.
	MadeUp = "u"
)

// Null returns the value that stands for a row's NULL in a column that has a default. There, it is the default that needs no fact.
func Null(table, row string) string { return table + nullMark + row }

const nullMark = " NULL "

// nullIn returns the table of a fact whose value is a [Null].
func (f Fact) nullIn() (table string, isNull bool) {
	table, _, isNull = strings.Cut(f.Value, nullMark)
	return table, isNull
}

// A Fact says that a row has a value in a column or, for a count, that the value is among its sightings.
type Fact struct{ Row, Column, Value string }

// exists returns the fact that there is a row.
func exists(row string) Fact { return Fact{row, Name, row} }

func (f Fact) String() string {
	if f.Column == Name {
		return "the row " + f.Value
	}
	return fmt.Sprintf("%s.%s = %s", f.Row, f.Column, f.Value)
}

func isDefinition(f Fact) bool { return strings.HasPrefix(f.Column, Definition) }

// isTrait reports whether a fact is a NULL, or says more of a column than its name.
func (f Fact) isTrait() bool {
	_, isNull := f.nullIn()
	return isNull || isDefinition(f) && f.Column != Definition+f.Defined()
}

// Defined returns the column that a fact is in, or that it defines.
func (f Fact) Defined() string {
	column, _, _ := strings.Cut(strings.TrimPrefix(f.Column, Definition), " ")
	return column
}

// MostSightings is how many sightings one story can have.
const MostSightings = 31

// Sighting returns the amount of the ith. Each is a power of four, so that a sum shows how often it holds each.
func Sighting(i int) int64 { return 1 << (2 * i) }

// Sightings returns the amounts in a count. It reports false if that holds one twice, or less than never.
func Sightings(count int64) (amounts []string, ok bool) {
	for i := range MostSightings {
		if count&Sighting(i) != 0 {
			amounts = append(amounts, strconv.FormatInt(Sighting(i), 10))
			count -= Sighting(i)
		}
	}
	return amounts, count == 0
}

// A Row is its cells by their columns. It lacks those that are NULL.
type Row map[string]string

// Facts returns what a row says. It reports false if its count is no set of sightings.
func (r Row) Facts() (facts []Fact, ok bool) {
	ok = true
	for column, cell := range r {
		values := []string{cell}
		if column == Count {
			count, err := strconv.ParseInt(cell, 10, 64)
			values, ok = Sightings(count)
			ok = ok && err == nil
		}
		for _, value := range values {
			facts = append(facts, Fact{r[Name], column, value})
		}
	}
	return facts, ok
}

// A Version is the tables at one moment.
type Version struct {
	facts map[Fact]bool
	// flaws are wrong whatever the history.
	flaws []Fault
}

// NewVersion returns the version that has these rows.
func NewVersion(rows []Row) Version {
	v := Version{facts: map[Fact]bool{}}
	used := map[Fact]bool{}
	for _, row := range rows {
		facts, ok := row.Facts()
		if !ok {
			v.flaws = append(v.flaws, Fault{Harm: Miscounted, Fact: Fact{row[Name], Count, row[Count]}})
		}
		for _, f := range facts {
			if _, isNull := f.nullIn(); isNull || f.Column != MadeUp {
				v.facts[f] = true
			}
			value := Fact{Column: f.Column, Value: f.Value}
			if used[value] && !passes(f.Column) && !isDefinition(f) && f.Column != Keyed {
				v.flaws = append(v.flaws, Fault{Harm: Doubled, Fact: f})
			}
			used[value] = true
		}
	}
	return v
}

// passes reports whether a column's values may be those of other rows too.
func passes(column string) bool { return column == Key || column == Code || column == Parent }

// Changes returns the facts that are true in one version and not in the other, as they are in the later.
func Changes(before, after Version) map[Fact]bool {
	changes := map[Fact]bool{}
	for f := range before.facts {
		if !after.facts[f] {
			changes[f] = false
		}
	}
	for f := range after.facts {
		if !before.facts[f] {
			changes[f] = true
		}
	}
	return changes
}

// Has reports whether a fact is true in a version.
func (m *Model) Has(v Version, f Fact) bool { return m.plainAll(v.facts)[m.plain(f)] }

func (m *Model) hasRow(v Version, row string) bool {
	for f := range v.facts {
		if m.Same(f.Row, row) {
			return true
		}
	}
	return false
}
