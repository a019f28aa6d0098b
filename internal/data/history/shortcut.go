package history

import (
	"slices"

	"tabletrail/internal/storage/graphindex"
)

// Shortcuts let a walk that needs the shape of the graph pass over long stretches with nothing that it wants.
type Shortcuts struct {
	graph *Graph
	index *graphindex.Index
	// stops are the positions of the commits that can't be passed over, in order.
	stops []int
}

// Shortcuts returns those that pass over no commit which passes a filter.
func (g *Graph) Shortcuts(filter Filter) *Shortcuts {
	s := &Shortcuts{graph: g, index: g.index.Load(), stops: []int{0}}
	ranges := graphindex.Join(filter.Or(markTrait.only(traitCrooked)))
	if s.index == nil || len(ranges) == 0 {
		return &Shortcuts{}
	}
	for at := s.index.StretchOf(0); at.To <= s.index.Marked; at = s.index.StretchOf(at.To) {
		stops, err := s.index.Find(at, ranges)
		if err != nil {
			g.dropIndex()
			return &Shortcuts{}
		}
		s.stops = append(s.stops, stops...)
	}
	return s
}

// From returns a commit that c is built on, by way of first parents, or c itself. Of the commits that c has and it lacks,
// none passes the filter.
func (s *Shortcuts) From(c *Commit) *Commit {
	if s.index == nil {
		return c
	}
	place, _, _ := c.placeIn(s.index) // c itself is always a right answer
	if !place.Closed || place.Position >= s.index.Marked {
		return c
	}
	after, _ := slices.BinarySearch(s.stops, place.Position+1)
	node, err := s.index.NextClosed(s.stops[after-1])
	if err != nil {
		return c
	}
	if lower, err := s.graph.Load(node.Hash); err == nil {
		return lower
	}
	return c
}

// Above is From, but stays at least n first parents above where that leads.
func (s *Shortcuts) Above(c *Commit, n int) *Commit {
	lowest := s.From(c)
	if lowest.Hash == c.Hash {
		return c
	}
	place, _, _ := lowest.placeIn(s.index)
	for range n {
		node, err := s.index.NextClosed(place.Position + 1)
		if err == nil {
			lowest, err = s.graph.Load(node.Hash)
		}
		if err != nil || lowest.Hash == c.Hash {
			return c
		}
		place, _, _ = lowest.placeIn(s.index)
	}
	return lowest
}
