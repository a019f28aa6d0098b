package history

import (
	"slices"

	"tabletrail/internal/storage/graphindex"
)

// First returns the first commit, in the order of OldestFirst, that is in a head's history, passes a filter and is wanted.
// It returns nil if there is none. With an index it reads little of what came later.
func (g *Graph) First(filter Filter, head *Commit, wanted func(*Commit) bool) (*Commit, error) {
	s := &firstSearch{graph: g, filter: filter.Joined(), history: g.Ancestry(head), wanted: wanted}
	searched := g.Ancestry()
	if x := g.index.Load(); x != nil && len(filter) > 0 {
		last, err := g.Load(x.Last.Hash)
		if err == nil && s.searchIndex(x) == nil { // otherwise the walk does it all
			searched.Add(last)
		}
	}
	for c, err := range searched.Outside(filter, head) {
		if err != nil {
			return nil, err
		}
		s.consider(c)
	}
	return s.first, nil
}

type firstSearch struct {
	graph   *Graph
	filter  Filter
	history *Ancestry
	wanted  func(*Commit) bool
	first   *Commit
}

func (s *firstSearch) consider(c *Commit) {
	if (s.first == nil || OldestFirst(c, s.first) < 0) && s.wanted(c) {
		s.first = c
	}
}

// searchIndex goes through the indexed commits from the lowest, until they are higher than one that it has found.
func (s *firstSearch) searchIndex(x *graphindex.Index) error {
	found := map[graphindex.Stretch][]int{}
	return x.ByHeight(func(height uint64, position int) (more bool, err error) {
		if s.first != nil && height > s.first.Height {
			return false, nil
		}
		if position < x.Marked {
			stretch := x.StretchOf(position)
			if _, asked := found[stretch]; !asked {
				found[stretch], err = x.Find(stretch, s.filter)
			}
			if _, passes := slices.BinarySearch(found[stretch], position); !passes || err != nil {
				return true, err
			}
		}
		return true, s.considerAt(x, position)
	})
}

func (s *firstSearch) considerAt(x *graphindex.Index, position int) error {
	c, err := s.graph.commitAt(x, position)
	if err != nil {
		return err
	}
	counts, err := s.history.Contains(c)
	if counts && position >= x.Marked {
		counts, err = s.graph.passes(c, s.filter, kindsIn(s.filter))
	}
	if counts && err == nil {
		s.consider(c)
	}
	return err
}
