package scan

import (
	"bytes"
	"math"

	"tabletrail/internal/data/value"
	"tabletrail/internal/query/sum"
)

// groups holds one row for each set of rows that have been aggregated, in the order of their first rows.
type groups struct {
	partials []Partial
	// latest finds a group by its identity: the values in which its rows agree. Without it, only neighbouring rows are
	// aggregated.
	latest map[string]int
	rows   []groupRow
	found  int // the group that was last asked for
	data   []byte

	// Each group has so many sums and lists, and so many values for its other partials. places says which is each partial's.
	sumsEach, listsEach, valuesEach int
	lists                           [][]byte
	places                          []int
	sums                            []sum.Sum
	values                          []value.Value
	copied                          int // bytes that the values and the lists hold
}

// A groupRow says where a group's identity, and the key and cells of its first row, lie in the data.
type groupRow struct{ identity, key, cells, end int }

func newGroups(partials []Partial, ordered bool) *groups {
	g := &groups{partials: partials}
	if !ordered {
		g.latest = map[string]int{}
	}
	for _, p := range partials {
		each := &g.valuesEach
		switch p.Aggregate {
		case Sum:
			each = &g.sumsEach
		case Cells:
			each = &g.listsEach
		default:
		}
		g.places = append(g.places, *each)
		*each++
	}
	return g
}

// size estimates the bytes that the groups take.
func (g *groups) size() int {
	return 2*len(g.data) + 80*len(g.rows) + 64*len(g.sums) + 40*len(g.values) + 24*len(g.lists) + g.copied
}

// reset empties the groups, and keeps their memory.
func (g *groups) reset() {
	clear(g.latest)
	g.rows = g.rows[:0]
	g.data = g.data[:0]
	g.sums = g.sums[:0]
	g.values = g.values[:0]
	clear(g.lists)
	g.lists = g.lists[:0]
	g.copied = 0
}

func (g *groups) row(i int) (identity, key, cells []byte) {
	r := g.rows[i]
	return g.data[r.identity:r.key], g.data[r.key:r.cells], g.data[r.cells:r.end]
}

func (g *groups) sum(i, partial int) *sum.Sum { return &g.sums[i*g.sumsEach+g.places[partial]] }

func (g *groups) list(i, partial int) *[]byte { return &g.lists[i*g.listsEach+g.places[partial]] }

func (g *groups) value(i, partial int) *value.Value {
	return &g.values[i*g.valuesEach+g.places[partial]]
}

// find returns the number of the group with an identity. If there is none, it starts one with this row.
func (g *groups) find(identity, key, cells []byte) int {
	if g.found < len(g.rows) && bytes.Equal(g.data[g.rows[g.found].identity:g.rows[g.found].key], identity) {
		return g.found
	}
	var ok bool
	if g.found, ok = g.latest[string(identity)]; ok {
		return g.found
	}
	g.found = len(g.rows)
	if g.latest != nil {
		g.latest[string(identity)] = g.found
	}
	start := len(g.data)
	g.data = append(append(append(g.data, identity...), key...), cells...)
	g.rows = append(g.rows, groupRow{start, start + len(identity), len(g.data) - len(cells), len(g.data)})
	g.sums = append(g.sums, make([]sum.Sum, g.sumsEach)...)
	g.values = append(g.values, make([]value.Value, g.valuesEach)...)
	g.lists = append(g.lists, make([][]byte, g.listsEach)...)
	return g.found
}

func (g *groups) addRow(identity []byte, row *reader) {
	i := g.find(identity, row.Key(), row.cells)
	for k, p := range g.partials {
		switch v := p.of(row.Row); {
		case p.Aggregate == Cells && !v.IsNull():
			list := g.list(i, k)
			g.copied -= cap(*list)
			*list = value.AppendCell(*list, v)
			g.copied += cap(*list)
		case p.Aggregate == Cells:
		case p.Aggregate != Sum:
			g.addValue(g.value(i, k), p.Aggregate, v)
		case v.Class() == value.ClassInt:
			g.sum(i, k).AddInteger(v.Int(), 1)
		case v.Class() == value.ClassReal:
			g.sum(i, k).AddReal(v.Real(), 1)
		}
	}
}

// addGroup adds group number n of others to these.
func (g *groups) addGroup(others *groups, n int) {
	i := g.find(others.row(n))
	for k, p := range g.partials {
		switch p.Aggregate {
		case Sum:
			g.sum(i, k).Add(others.sum(n, k))
		case Cells:
			*g.list(i, k) = append(*g.list(i, k), *others.list(n, k)...)
			g.copied += cap(*others.list(n, k))
		default:
			g.addValue(g.value(i, k), p.Aggregate, *others.value(n, k))
		}
	}
}

func (g *groups) addValue(own *value.Value, aggregate Aggregate, v value.Value) {
	switch {
	case v.IsNull():
	case aggregate == Count || aggregate == Whole:
		*own = value.Int(own.Int() + v.Int())
	case aggregate == Magnitude:
		*own = value.Int(own.Int() + min(v.Int(), math.MaxInt64-own.Int()))
	case own.IsNull() || aggregate == Min && compare(v, *own) < 0 || aggregate == Max && compare(v, *own) > 0:
		g.copied += len(v.Bytes()) - len(own.Bytes())
		*own = v.Clone()
	}
}
