package graphindex

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A model is the nodes of an index, and one mark for each.
type model struct {
	nodes []Node
	marks []Mark
}

func (m *model) grow(t *testing.T, r *rand.Rand, x *Index, n int) *Index {
	first := len(m.nodes)
	for i := first; i < first+n; i++ {
		node := Node{Height: uint64(1 + i/7 + r.IntN(50)), Closed: r.IntN(7) == 0}
		binary.BigEndian.PutUint64(node.Hash[:], r.Uint64())
		m.nodes = append(m.nodes, node)
		m.marks = append(m.marks, Mark(r.IntN(1000))<<r.IntN(30))
	}
	x = must.Get(x.Append(t.Context(), m.nodes[first:]))
	var all []Postings
	for _, s := range x.Unmarked() {
		p := Postings{Stretch: s}
		for position := s.From; position < s.To; position++ {
			p.Add(position, m.marks[position])
		}
		all = append(all, p)
	}
	return must.Get(x.WithMarks(t.Context(), all))
}

func (m *model) check(t *testing.T, r *rand.Rand, x *Index) {
	first := Mark(r.IntN(1000))
	ranges := Join([]Range{{first, first + 40}, {0, 0}, {first + 20, first + 90}, {1 << 30, 1 << 31}})
	var got, want []int
	for s := x.StretchOf(0); s.To <= x.Marked; s = x.StretchOf(s.To) {
		got = append(got, must.Get(x.Find(s, ranges))...)
	}
	for position, mark := range m.marks[:x.Marked] {
		if slices.ContainsFunc(ranges, func(in Range) bool { return in.First <= mark && mark <= in.Last }) {
			want = append(want, position)
		}
	}
	if !slices.Equal(got, want) || x.Len != len(m.nodes) || x.Len-x.Marked >= shortStretch {
		t.Fatalf("with %d nodes, of which %d are marked, it finds %d and not %d", x.Len, x.Marked, len(got), len(want))
	}
	for range 200 {
		position := r.IntN(x.Len)
		node := m.nodes[position]
		place, found, err := x.Place(node.Height, node.Hash, nil)
		if place != (Place{position, node.Closed}) || !found || err != nil || must.Get(x.At(position)).Hash != node.Hash {
			t.Fatalf("node %d is at %v, %t: %v", position, place, found, err)
		}
	}
}

func TestAnIndexAgreesWithAListAsItGrowsAndIsCut(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	trees := tree.NewStore(&chunk.Memory{})
	x := Empty(trees, 1)
	var m model
	for _, step := range []int{3, 1, 30, -20, 3000, longStretch, -5000, 7, 2 * longStretch, -longStretch, 900} {
		if step < 0 {
			gone := m.nodes[x.Len+step]
			memo := new(Memo)
			_, before, _ := x.Place(gone.Height, gone.Hash, memo)
			x = must.Get(x.Cut(t.Context(), x.Len+step))
			m = model{m.nodes[:x.Len], m.marks[:x.Len]}
			x = m.grow(t, r, x, 2)
			if _, after, _ := x.Place(gone.Height, gone.Hash, memo); !before || after {
				t.Fatalf("a node that was cut off is found before: %t, and after: %t", before, after)
			}
		} else {
			x = m.grow(t, r, x, step)
		}
		x = must.Get(Open(trees, 1, x.Root()))
		m.check(t, r, x)
	}
	if other := must.Get(Open(trees, 2, x.Root())); other.Len != 0 {
		t.Error("an index of another version was opened")
	}
}
