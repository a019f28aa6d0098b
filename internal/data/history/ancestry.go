package history

import (
	"container/heap"
	"errors"
	"maps"
	"slices"

	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/graphindex"
)

// An Ancestry is some commits and all their ancestors. It reads the graph only as deep as it is asked about, only once,
// and no further than to a commit whose ancestors the index knows. It is not safe for concurrent use.
type Ancestry struct {
	heads []*Commit
	// The set is the commits below floor in the index, and those that the walk has seen or will. index may be nil.
	walk  *frontier
	index *graphindex.Index
	floor int
}

// Ancestry returns the set of the heads and their ancestors.
func (g *Graph) Ancestry(heads ...*Commit) *Ancestry {
	a := &Ancestry{walk: g.frontier(), index: g.index.Load()}
	for _, c := range heads {
		a.Add(c)
	}
	return a
}

// Add puts a commit and its ancestors in the set.
func (a *Ancestry) Add(c *Commit) {
	if !a.walk.seen[c.Hash] {
		a.heads = append(a.heads, c)
		a.enter(c)
	}
}

func (a *Ancestry) enter(c *Commit) {
	place, found := a.place(c)
	if found && place.Closed {
		a.floor = max(a.floor, place.Position+1)
	}
	if !found || place.Position >= a.floor {
		a.walk.add(c)
	}
}

// place looks a commit up in the index. If that is damaged, the set begins again without it.
func (a *Ancestry) place(c *Commit) (_ graphindex.Place, found bool) {
	if a.index == nil {
		return graphindex.Place{}, false
	}
	place, found, err := c.placeIn(a.index)
	if err != nil {
		g := a.walk.graph
		g.dropIndex()
		*a.walk = *g.frontier(a.heads...)
		a.index = nil
		a.floor = 0
	}
	return place, found
}

// headsBeyond returns the heads that were added since the set, or another, had these.
func (a *Ancestry) headsBeyond(earlier []*Commit) []*Commit {
	n := 0
	for n < min(len(earlier), len(a.heads)) && earlier[n] == a.heads[n] {
		n++
	}
	return a.heads[n:]
}

// Clone returns an independent copy, which need not read again what this one has.
func (a *Ancestry) Clone() *Ancestry {
	clone := *a
	clone.heads = slices.Clip(a.heads)
	clone.walk = &frontier{graph: a.walk.graph, queue: slices.Clone(a.walk.queue), seen: maps.Clone(a.walk.seen)}
	return &clone
}

// Contains reports whether c is in the set.
func (a *Ancestry) Contains(c *Commit) (bool, error) {
	place, found := a.place(c)
	for {
		if found && place.Position < a.floor || a.walk.seen[c.Hash] {
			return true, nil
		}
		if more, err := a.readOneAbove(c.Height); !more {
			return false, err
		}
	}
}

// readOneAbove takes a step of the walk, unless it is done with all the commits above a height.
func (a *Ancestry) readOneAbove(height uint64) (stepped bool, err error) {
	if a.walk.Len() == 0 || a.walk.queue[0].Height <= height {
		return false, nil
	}
	top := a.walk.next()
	if err := a.walk.addParents(top, a.enter); err != nil {
		heap.Push(a.walk, top) // so that no later answer rests on half a walk
		return false, err
	}
	return true, nil
}

func (a *Ancestry) readAbove(height uint64) error {
	for {
		if more, err := a.readOneAbove(height); !more {
			return err
		}
	}
}

// Missing returns the heads and their ancestors that are not in the set, each after its parents.
func (a *Ancestry) Missing(heads ...*Commit) ([]*Commit, error) { return a.MissingOf(nil, heads...) }

// MissingOf is Missing for the commits that pass a filter.
func (a *Ancestry) MissingOf(filter Filter, heads ...*Commit) (missing []*Commit, err error) {
	for c, err := range a.Outside(filter, heads...) {
		if err != nil {
			return nil, err
		}
		missing = append(missing, c)
	}
	slices.Reverse(missing)
	return missing, nil
}

// MissingUpTo is Missing, unless those commits weigh more than most. It then stops, and reports false.
func (a *Ancestry) MissingUpTo(most uint64, heads ...*Commit) (missing []*Commit, light bool, err error) {
	var weight uint64
	for c, err := range a.Outside(nil, heads...) {
		if err != nil {
			return nil, false, err
		}
		weight += c.Weight
		if weight > most {
			return nil, false, nil
		}
		missing = append(missing, c)
	}
	slices.Reverse(missing)
	return missing, true, nil
}

// edge returns commits in the set whose ancestors are all that the heads share with it.
//
// It walks down from the heads to the set. If it meets a closed commit first, the rest of that walk may be as long as
// the history. The walk from the set down to that commit's ancestors ends at the same place, and is short.
func (a *Ancestry) edge(heads []*Commit) (edge []*Commit, err error) {
	g := a.walk.graph
	passed := &Ancestry{walk: g.frontier(), index: a.index}
	for f := g.frontier(heads...); f.Len() > 0; {
		c := f.next()
		inside, err := a.Contains(c)
		if err != nil {
			return nil, err
		}
		if inside {
			edge = append(edge, c)
			continue
		}
		isPassed, err := passed.Contains(c)
		place, _ := a.place(c)
		switch {
		case isPassed || err != nil:
		case place.Closed:
			var below []*Commit
			passed.Add(c)
			below, err = passed.edge(a.heads)
			edge = append(edge, below...)
		default:
			err = f.addParents(c, f.add)
		}
		if err != nil {
			return nil, err
		}
	}
	return edge, nil
}

// Bases returns the nearest ancestors that the heads share with the set, a head included if it is in the set. None
// is an ancestor of another. Their order is the same on every machine, and from either side.
func (a *Ancestry) Bases(heads ...*Commit) ([]*Commit, error) {
	edge, err := a.edge(heads)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(edge, NewestFirst)
	var bases []*Commit
	nearer := a.walk.graph.Ancestry()
	for _, c := range edge {
		covered, err := nearer.Contains(c)
		if err != nil {
			return nil, err
		}
		if !covered {
			bases = append(bases, c)
			nearer.Add(c)
		}
	}
	return bases, nil
}

// Common returns the set of the commits that are behind each of some lists of heads. There must be one at least.
func (g *Graph) Common(lists ...[]*Commit) (_ *Ancestry, err error) {
	heads := lists[0]
	for i := 1; i < len(lists) && err == nil; i++ {
		heads, err = g.Ancestry(lists[i]...).Bases(heads...)
	}
	return g.Ancestry(heads...), err
}

// CommonToParents returns the set of the commits that are behind each parent of one, which must have some.
func (g *Graph) CommonToParents(c *Commit) (*Ancestry, error) {
	parents, err := g.LoadAll(c.Parents)
	if err != nil {
		return nil, err
	}
	return g.Common(slices.Collect(slices.Chunk(parents, 1))...)
}

// FirstBase returns the first of Bases, or nil if there is none.
func (a *Ancestry) FirstBase(head *Commit) (*Commit, error) {
	bases, err := a.Bases(head)
	if len(bases) == 0 {
		return nil, err
	}
	return bases[0], nil
}

// IsAncestor reports whether old is head or one of its ancestors.
func (g *Graph) IsAncestor(old, head *Commit) (bool, error) { return g.Ancestry(head).Contains(old) }

// Find returns the commit with this hash if it is in the set, and otherwise nil. It need not be in the store.
func (a *Ancestry) Find(h chunk.Hash) (*Commit, error) {
	c, err := a.walk.graph.Load(h)
	if errors.Is(err, chunk.ErrMissing) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	if contained, err := a.Contains(c); !contained {
		return nil, err
	}
	return c, nil
}
