package files

import (
	"math"
	"slices"

	"tabletrail/internal/data/value"
)

// Only the laptop that ran a query knows of its export. Elsewhere such a file shows itself at most by its cells: it repeats
// some of the table's columns, and has another in a different unit.

// convertedColumn returns the name of a column in which every number of the file is one function of the table's, or "".
func (d *draft) convertedColumn() (string, error) {
	columns := slices.DeleteFunc(d.given(), d.layout.InKey)
	lines := make([]conversion, len(d.layout.Columns))
	repeats := false
	err := d.eachCell(columns, func(column int, _ int64, was *value.Value, is value.Value) {
		if was == nil {
			return
		}
		repeats = repeats || !is.IsNull() && was.Equal(is)
		x, wasNumber := numberIn(*was)
		y, isNumber := numberIn(is)
		if wasNumber && isNumber && isNumeric(d.layout.Columns[column].Type.Kind) {
			lines[column].add(x, y)
		}
	})
	at := slices.IndexFunc(lines, conversion.isFound)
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
