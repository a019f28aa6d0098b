package scan

import (
	"bytes"
	"math"

	"tabletrail/internal/value"
)

// A tally is the value of a Partial so far.
type tally struct {
	value.Value
	lost float64 // what rounding has taken from a sum of reals, as in SQLite's own
}

func (t tally) rounded() bool { return t.lost != 0 && !math.IsNaN(t.lost) && !math.IsInf(t.lost, 0) }

// overflows reports whether two tallies are integers, or reals, that have no sum.
func (t *tally) overflows(other *tally) bool {
	if t.Class() == value.ClassReal {
		return math.IsInf(t.Real()+other.Real(), 0)
	}
	sum := t.Int() + other.Int()
	return (t.Int()^sum)&(other.Int()^sum) < 0
}

// add folds another tally in, and returns how many bytes it had to copy.
func (t *tally) add(fold Fold, other *tally) int {
	switch {
	case fold <= Sum && t.Class() == value.ClassInt:
		t.Value = value.Int(t.Int() + other.Int())
	case other.IsNull():
	case t.IsNull() || fold == Min && compare(other.Value, t.Value) < 0 || fold == Max && compare(other.Value, t.Value) > 0:
		grown := len(other.Bytes()) - len(t.Bytes())
		*t = tally{other.Clone(), other.lost}
		return grown
	case fold > Sum:
	default:
		sum, lost := Add(t.Real(), other.Real())
		t.Value, t.lost = value.Real(sum), t.lost+other.lost+lost
	}
	return 0
}

// Add returns the sum of two reals, and what rounding took from it.
func Add(a, b float64) (sum, lost float64) {
	if math.Abs(a) < math.Abs(b) {
		a, b = b, a
	}
	sum = a + b
	return sum, a - sum + b
}

// groups holds one row for each set of rows that have been folded together, in the order of their first rows.
type groups struct {
	partials []Partial
	// latest finds a group by its identity: the values in which its rows agree. Without it, only neighbours are folded.
	latest  map[string]int
	rows    []groupRow
	data    []byte
	tallies []tally
	copied  int
}

// A groupRow says where a group's identity, and the key and cells of its first row, lie in the data.
type groupRow struct{ identity, key, cells, end int }

func newGroups(partials []Partial, ordered bool) *groups {
	if ordered {
		return &groups{partials: partials}
	}
	return &groups{partials: partials, latest: map[string]int{}}
}

// size estimates the bytes that the groups take.
func (g *groups) size() int { return 2*len(g.data) + 80*len(g.rows) + 48*len(g.tallies) + g.copied }

// reset empties the groups, and keeps their memory.
func (g *groups) reset() {
	clear(g.latest)
	g.rows, g.data, g.tallies, g.copied = g.rows[:0], g.data[:0], g.tallies[:0], 0
}

func (g *groups) row(i int) (identity, key, cells []byte) {
	r := g.rows[i]
	return g.data[r.identity:r.key], g.data[r.key:r.cells], g.data[r.cells:r.end]
}

func (g *groups) talliesOf(i int) []tally { return g.tallies[i*len(g.partials):][:len(g.partials)] }

// add folds a row or a group into the one with its identity. Where a sum would overflow it starts another, and
// leaves it to SQLite to complain.
func (g *groups) add(identity, key, cells []byte, tallies []tally) {
	i, found := len(g.rows)-1, false
	if g.latest != nil {
		i, found = g.latest[string(identity)]
	} else if i >= 0 {
		found = bytes.Equal(g.data[g.rows[i].identity:g.rows[i].key], identity)
	}
	for k := 0; found && k < len(tallies); k++ {
		found = g.partials[k].Fold != Sum || !g.tallies[i*len(tallies)+k].overflows(&tallies[k])
	}
	if !found {
		start := len(g.data)
		g.data = append(append(append(g.data, identity...), key...), cells...)
		i, g.rows = len(g.rows), append(g.rows, groupRow{start, start + len(identity), len(g.data) - len(cells), len(g.data)})
		if g.tallies = append(g.tallies, make([]tally, len(tallies))...); g.latest != nil {
			g.latest[string(identity)] = i
		}
	}
	for k, own := 0, g.talliesOf(i); k < len(own); k++ {
		g.copied += own[k].add(g.partials[k].Fold, &tallies[k])
	}
}
