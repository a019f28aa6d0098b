package survey

import (
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

// A cell draws one value.
type cell func(*rand.Rand) string

const (
	bigint  = "BIGINT"
	double  = "DOUBLE"
	date    = "DATE"
	counter = "COUNTER"
)

// surveyDays is how long the survey ran before the laptops' backlogs begin.
const surveyDays = 3650

func day(n int) string {
	return time.Date(2016, time.April, 1+n, 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
}

func dateColumn(name string) Column {
	return Column{Name: name, Type: date, draw: func(r *rand.Rand) string { return day(r.IntN(surveyDays)) }}
}

// uniform is an integer column from lo to hi.
func uniform(name string, lo, hi int) Column {
	return Column{Name: name, Type: bigint, draw: func(r *rand.Rand) string { return strconv.Itoa(lo + r.IntN(hi-lo+1)) }}
}

// tally is an integer column from 1 to most, mostly small.
func tally(name string, most int) Column {
	return Column{Name: name, Type: bigint, draw: func(r *rand.Rand) string { return strconv.Itoa(1 + favourLow(r, most)) }}
}

// reading is a column of measurements, commonest midway between lo and hi.
func reading(name string, lo, hi float64, decimals int) Column {
	unit := math.Pow10(decimals)
	least := int(lo * unit)
	span := int((hi - lo) * unit)
	return Column{Name: name, Type: double, draw: func(r *rand.Rand) string {
		steps := least + (r.IntN(span+1)+r.IntN(span+1))/2
		return strconv.FormatFloat(float64(steps)/unit, 'f', decimals, 64)
	}}
}

func varchar(name string, length int, draw cell) Column {
	return Column{Name: name, Type: "VARCHAR(" + strconv.Itoa(length) + ")", draw: draw}
}

// filled makes the column NULL in all but the given share of rows.
func (c Column) filled(share float64) Column {
	draw := c.draw
	c.draw = func(r *rand.Rand) string {
		if r.Float64() >= share {
			return ""
		}
		return draw(r)
	}
	return c
}

// choice draws from a list separated by '|', the first items most often.
func choice(list string) cell {
	items := strings.Split(list, "|")
	return func(r *rand.Rand) string { return items[favourLow(r, len(items))] }
}

// phrase joins two cells.
func phrase(first cell, between string, second cell) cell {
	return func(r *rand.Rand) string { return first(r) + between + second(r) }
}

// label draws a prefix and six digits.
func label(prefix string) cell {
	return func(r *rand.Rand) string { return prefix + "-" + strconv.Itoa(1e6 + r.IntN(1e6))[1:] }
}

// word draws a pronounceable word in lower case.
func word(r *rand.Rand) string {
	const consonants, vowels = "bcdfghlmnprstv", "aeiou"
	var w []byte
	for range 3 + r.IntN(3) {
		w = append(w, consonants[r.IntN(len(consonants))], vowels[r.IntN(len(vowels))])
	}
	return string(w)
}

func properName(r *rand.Rand) string {
	w := word(r)
	return strings.ToUpper(w[:1]) + w[1:]
}

// notes is free text, with commas and apostrophes that need quoting.
func notes(share float64) Column {
	seen := choice("flow steady|bed very soft|foam at inlet|reeds cut back|after a storm|sheep in water|" +
		"lid leaking|mesh clogged|farmer's dog loose|ice at edges|nearly dry|ink has run")
	done := choice("left as is|sketch made|revisit soon|office knows|sampled twice|details in diary|" +
		"tried the far bank|needs an expert's eye")
	return varchar("notes", 200, phrase(seen, ", ", done)).filled(share)
}

// reference is a foreign key to any row of a parent whose rows are numbered,
// or to the row that the table's starts function names.
func reference(parent *Table) Column {
	key := parent.Columns[0]
	c := uniform(key.Name, parent.first+1, parent.first+parent.Rows)
	c.Type = key.Type
	c.parent = parent
	return c
}
