package history

import (
	"bytes"
	"cmp"
	"container/heap"
	"errors"
	"iter"
	"maps"
	"slices"

	"tabletrail/internal/storage/chunk"
)

// NewestFirst orders commits so that children come before parents, and the same on every machine.
func NewestFirst(a, b *Commit) int {
	return cmp.Or(cmp.Compare(b.Height, a.Height), b.Time.Compare(a.Time), bytes.Compare(a.Hash[:], b.Hash[:]))
}

// A frontier is a walk down the graph in the order of NewestFirst.
type frontier struct {
	graph *Graph
	queue []*Commit
	seen  map[chunk.Hash]bool
}

func (f *frontier) Len() int           { return len(f.queue) }
func (f *frontier) Less(i, j int) bool { return NewestFirst(f.queue[i], f.queue[j]) < 0 }
func (f *frontier) Swap(i, j int)      { f.queue[i], f.queue[j] = f.queue[j], f.queue[i] }
func (f *frontier) Push(c any)         { f.queue = append(f.queue, c.(*Commit)) }
func (f *frontier) Pop() any {
	c := f.queue[len(f.queue)-1]
	f.queue = f.queue[:len(f.queue)-1]
	return c
}

func (g *Graph) frontier(heads ...*Commit) *frontier {
	f := &frontier{graph: g, seen: map[chunk.Hash]bool{}}
	for _, c := range heads {
		f.add(c)
	}
	return f
}

func (f *frontier) add(c *Commit) {
	if !f.seen[c.Hash] {
		f.seen[c.Hash] = true
		heap.Push(f, c)
	}
}

func (f *frontier) next() *Commit { return heap.Pop(f).(*Commit) }

func (f *frontier) addParents(c *Commit) error {
	for _, h := range c.Parents {
		if f.seen[h] {
			continue
		}
		parent, err := f.graph.Load(h)
		if err != nil {
			return err
		}
		f.add(parent)
	}
	return nil
}

// Log yields the heads and all their ancestors, each after all its children.
func (g *Graph) Log(heads ...*Commit) iter.Seq2[*Commit, error] {
	return func(yield func(*Commit, error) bool) {
		for f := g.frontier(heads...); f.Len() > 0; {
			c := f.next()
			if !yield(c, nil) {
				return
			}
			if err := f.addParents(c); err != nil {
				yield(nil, err)
				return
			}
		}
	}
}

// An Ancestry is some commits and all their ancestors. It reads the graph only as deep as it is asked about, and
// only once, so many questions cost little more than one. It is not safe for concurrent use.
type Ancestry struct{ walk *frontier }

// Ancestry returns the set of the heads and their ancestors.
func (g *Graph) Ancestry(heads ...*Commit) *Ancestry { return &Ancestry{g.frontier(heads...)} }

// Add puts a commit and its ancestors in the set.
func (a *Ancestry) Add(c *Commit) { a.walk.add(c) }

// Clone returns an independent copy, which need not read again what this one has.
func (a *Ancestry) Clone() *Ancestry {
	return &Ancestry{&frontier{graph: a.walk.graph, queue: slices.Clone(a.walk.queue), seen: maps.Clone(a.walk.seen)}}
}

// Contains reports whether c is in the set.
func (a *Ancestry) Contains(c *Commit) (bool, error) {
	for f := a.walk; !f.seen[c.Hash] && f.Len() > 0 && f.queue[0].Height > c.Height; {
		top := f.next()
		if err := f.addParents(top); err != nil {
			heap.Push(f, top) // so that no later answer rests on half a walk
			return false, err
		}
	}
	return a.walk.seen[c.Hash], nil
}

// split walks down from the heads. It returns the commits outside the set, and those in it at which the walk stopped.
func (a *Ancestry) split(heads []*Commit) (outside, edge []*Commit, err error) {
	for f := a.walk.graph.frontier(heads...); f.Len() > 0; {
		c := f.next()
		inside, err := a.Contains(c)
		if err == nil && !inside {
			outside = append(outside, c)
			err = f.addParents(c)
		}
		if err != nil {
			return nil, nil, err
		}
		if inside {
			edge = append(edge, c)
		}
	}
	return outside, edge, nil
}

// Missing returns the heads and their ancestors that are not in the set, each after its parents.
func (a *Ancestry) Missing(heads ...*Commit) ([]*Commit, error) {
	outside, _, err := a.split(heads)
	slices.Reverse(outside)
	return outside, err
}

// Bases returns the nearest ancestors that the heads share with the set, a head included if it is in the set. None
// is an ancestor of another. Their order is the same on every machine, and from either side.
func (a *Ancestry) Bases(heads ...*Commit) ([]*Commit, error) {
	_, edge, err := a.split(heads)
	if err != nil {
		return nil, err
	}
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
