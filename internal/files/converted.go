package files

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"tabletrail/internal/data/value"
)

// Only the laptop that ran a query knows of its export. Elsewhere such a file shows itself at most by its cells: it repeats
// some of the table's columns, and has another in a different unit, or with all its texts rewritten in one way.

// convertedColumn returns the name of a column in which the file's cells are one function of the table's, or "".
func (d *draft) convertedColumn() (string, error) {
	columns := slices.DeleteFunc(d.given(), d.layout.InKey)
	lines := make([]conversion, len(d.layout.Columns))
	texts := make([]rewriting, len(d.layout.Columns))
	repeats := false
	err := d.eachCell(columns, func(column int, _ int64, was *value.Value, is value.Value) {
		if was == nil {
			return
		}
		repeats = repeats || !is.IsNull() && was.Equal(is)
		if was.Class() == value.ClassText && is.Class() == value.ClassText {
			texts[column].add(*was, is, d.Shows(*was, is, column))
		}
		x, wasNumber := numberIn(*was)
		y, isNumber := numberIn(is)
		if wasNumber && isNumber && isNumeric(d.layout.Columns[column].Type.Kind) {
			lines[column].add(x, y)
		}
	})
	at := max(slices.IndexFunc(lines, conversion.isFound), slices.IndexFunc(texts, rewriting.isFound))
	if at < 0 || !repeats || err != nil {
		return "", err
	}
	return d.layout.Columns[at].Name, nil
}

// A conversion is the straight line through the first two points that differ in x.
type conversion struct {
	x, y, slope float64
	// points counts those on it, but for repeats of the first two. isBroken says that one was not on it.
	points   int
	secondX  float64
	isBroken bool
}

func (c *conversion) add(x, y float64) {
	switch {
	case c.points == 0:
		*c = conversion{x: x, y: y, points: 1}
	case c.points == 1 && x != c.x:
		c.slope = (y - c.y) / (x - c.x)
		c.secondX = x
		c.points++
	case !isAlmost(y, c.y+c.slope*(x-c.x)):
		c.isBroken = true
	case x != c.x && x != c.secondX:
		c.points++
	}
}

// isFound takes three points, since any two are on a line. People add a whole number to each by hand, so that is none.
func (c conversion) isFound() bool {
	offset := c.y - c.x
	return !c.isBroken && c.points > 2 && c.slope != 0 && !(isAlmost(c.slope, 1) && isAlmost(offset, math.Round(offset)))
}

func isAlmost(a, b float64) bool { return math.Abs(a-b) <= 1e-6*max(math.Abs(a), math.Abs(b), 1e-3) }

// A rewriting counts the texts of a column by the formula that would give them.
type rewriting struct {
	texts    int
	formulas map[string]*formulaUse
}

// A formulaUse counts the texts that one formula would give. isVaried says that they were not all made from the first.
type formulaUse struct {
	count    int
	first    string
	isVaried bool
}

func (r *rewriting) add(was, is value.Value, isKept bool) {
	const mostFormulas = 1000
	r.texts++
	if isKept {
		return
	}
	if r.formulas == nil {
		r.formulas = map[string]*formulaUse{}
	}
	old := string(was.Bytes())
	for _, formula := range formulasOf(old, string(is.Bytes())) {
		if use := r.formulas[formula]; use != nil {
			use.count++
			use.isVaried = use.isVaried || old != use.first
		} else if len(r.formulas) < mostFormulas {
			r.formulas[formula] = &formulaUse{count: 1, first: old}
		}
	}
}

// isFound takes most of the texts, since somebody may have edited the rest. One word that is replaced in many rows is no formula.
func (r rewriting) isFound() bool {
	for _, use := range r.formulas {
		if use.isVaried && 2*use.count > r.texts {
			return true
		}
	}
	return false
}

// formulasOf names the ways in which a query commonly makes one text of another.
func formulasOf(was, is string) (formulas []string) {
	if was == "" || is == "" {
		return nil
	}
	if strings.EqualFold(was, is) {
		formulas = append(formulas, "case")
	}
	if before, after, isWithin := strings.Cut(is, was); isWithin {
		formulas = append(formulas, fmt.Sprintf("%q || text || %q", before, after))
	}
	if before, after, isPart := strings.Cut(was, is); isPart {
		start := utf8.RuneCountInString(before)
		formulas = append(formulas, fmt.Sprintf("%d from %d", utf8.RuneCountInString(is), start),
			fmt.Sprintf("without %d and %d", start, utf8.RuneCountInString(after)))
	}
	return formulas
}
