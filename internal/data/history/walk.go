package history

import (
	"bytes"
	"cmp"
	"container/heap"
	"iter"
	"slices"

	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/graphindex"
)

// NewestFirst orders commits so that children come before parents, and the same on every machine.
func NewestFirst(a, b *Commit) int {
	if a.Height != b.Height {
		return cmp.Compare(b.Height, a.Height)
	}
	return cmp.Or(b.Time.Compare(a.Time), bytes.Compare(a.Hash[:], b.Hash[:]))
}

// OldestFirst is the reverse of NewestFirst.
func OldestFirst(a, b *Commit) int { return NewestFirst(b, a) }

// Backward yields a list of commits from its end, as a walk would.
func Backward(commits []*Commit) iter.Seq2[*Commit, error] {
	return func(yield func(*Commit, error) bool) {
		for i := len(commits) - 1; i >= 0 && yield(commits[i], nil); i-- {
		}
	}
}

// Union returns the commits in some lists, each once and after its parents.
func Union(lists ...[]*Commit) []*Commit {
	all := slices.Concat(lists...)
	slices.SortFunc(all, OldestFirst)
	return slices.CompactFunc(all, func(a, b *Commit) bool { return a.Hash == b.Hash })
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

// addParents calls add with each parent of c that the frontier has not seen.
func (f *frontier) addParents(c *Commit, add func(*Commit)) error {
	for _, h := range c.Parents {
		if f.seen[h] {
			continue
		}
		parent, err := f.graph.Load(h)
		if err != nil {
			return err
		}
		add(parent)
	}
	return nil
}

// Log yields the heads and all their ancestors, each after all its children.
func (g *Graph) Log(heads ...*Commit) iter.Seq2[*Commit, error] { return g.LogOf(nil, heads...) }

// LogOf is Log for the commits that pass a filter.
func (g *Graph) LogOf(filter Filter, heads ...*Commit) iter.Seq2[*Commit, error] {
	return g.LogAbove(0, filter, heads...)
}

// LogAbove is LogOf for the commits that are higher than a height.
func (g *Graph) LogAbove(height uint64, filter Filter, heads ...*Commit) iter.Seq2[*Commit, error] {
	return func(yield func(*Commit, error) bool) {
		w := g.Ancestry().walkFrom(filter, heads...)
		w.above = height
		w.all(yield)
	}
}

// Outside yields the heads and their ancestors that are not in the set and that pass a filter, in the order of
// NewestFirst. It costs about what those that pass do.
func (a *Ancestry) Outside(filter Filter, heads ...*Commit) iter.Seq2[*Commit, error] {
	return func(yield func(*Commit, error) bool) { a.walkFrom(filter, heads...).all(yield) }
}

func (a *Ancestry) walkFrom(filter Filter, heads ...*Commit) *walk {
	g := a.walk.graph
	joined := filter.Joined()
	wanted := kindsIn(filter)
	passes := func(c *Commit) (bool, error) { return g.passes(c, joined, wanted) }
	return &walk{frontier: g.frontier(heads...), set: a, index: a.index, filter: joined, passes: passes}
}

func (w *walk) all(yield func(*Commit, error) bool) {
	for {
		c, err := w.step()
		if c == nil && err == nil || !yield(c, err) || err != nil {
			return
		}
	}
}

// A walk goes down from some heads, and stops at the commits of a set. It follows parents until it meets a closed commit
// whose ancestors all have their marks. From there on, if it has a filter, it takes from the index just those that pass.
type walk struct {
	*frontier
	set    *Ancestry
	index  *graphindex.Index
	filter Filter
	// passes tests the commits that the index has not found.
	passes func(*Commit) (bool, error)
	// above is the height at which it ends.
	above uint64

	// The index supplies the ancestors of from, which are at the positions below top. Those below unread are still to
	// come, and none of them is higher than highest.
	from        *Commit
	top, unread int
	highest     uint64
	// found are the positions that pass the filter, in the stretch that is being read.
	found []int
	// supplied has the commits that the index has found.
	supplied map[chunk.Hash]bool
	// last is the commit that was taken last. Its parents have yet to be added.
	last *Commit
	// done is the commit that was tested last. A walk that goes back tests none up to it again.
	done *Commit
}

// step returns the next commit, or nil at the end.
func (w *walk) step() (*Commit, error) {
	for {
		if err := w.refill(); err != nil || w.Len() == 0 || w.queue[0].Height <= w.above {
			return nil, err
		}
		c := w.next()
		inside, err := w.set.Contains(c)
		if err != nil {
			return nil, err
		}
		if inside {
			continue
		}
		w.last = c
		if w.done != nil && NewestFirst(w.done, c) >= 0 {
			continue
		}
		w.done = c
		if w.supplied[c.Hash] {
			return c, nil
		}
		if passes, err := w.passes(c); err != nil {
			return nil, err
		} else if passes {
			return c, nil
		}
	}
}

// refill makes sure that the frontier has the commit that comes next.
func (w *walk) refill() error {
	if c := w.last; c != nil && !w.leavesToIndex(c) {
		if err := w.addParents(c, w.add); err != nil {
			return err
		}
	}
	w.last = nil
	for w.unread > 0 && w.highest > w.above && (w.Len() == 0 || w.queue[0].Height <= w.highest) {
		if err := w.set.readAbove(w.highest); err != nil {
			return err
		}
		if err := w.readMore(); err != nil {
			w.doWithoutIndex()
		}
	}
	return nil
}

// leavesToIndex reports whether the index supplies the ancestors of a commit.
func (w *walk) leavesToIndex(c *Commit) bool {
	if len(w.filter) == 0 || w.index == nil {
		return false
	}
	place, found, _ := c.placeIn(w.index) // following its parents is right in any case
	if found && w.from == nil && place.Closed && place.Position <= w.index.Marked {
		w.from = c
		w.supplied = map[chunk.Hash]bool{}
		w.top = place.Position
		w.unread = place.Position
		w.highest = c.Height
	}
	return found && w.from != nil && place.Position <= w.top
}

// foundAtOnce is how many of the commits that the index has found are read at a time.
const foundAtOnce = 64

// readMore adds the last few of the unread commits that pass the filter.
func (w *walk) readMore() (err error) {
	floor := 0
	if w.set.index == w.index {
		floor = w.set.floor
	}
	if w.unread <= floor {
		w.unread = 0
		return nil
	}
	stretch := w.index.StretchOf(w.unread - 1)
	if len(w.found) == 0 {
		if w.found, err = w.index.Find(stretch, w.filter); err != nil {
			return err
		}
		w.found = slices.DeleteFunc(w.found, func(position int) bool { return position < floor || position >= w.unread })
	}
	rest := max(0, len(w.found)-foundAtOnce)
	for _, position := range w.found[rest:] {
		c, err := w.graph.commitAt(w.index, position)
		if err != nil {
			return err
		}
		w.add(c)
		w.supplied[c.Hash] = true
	}
	w.found = w.found[:rest]
	w.unread = stretch.From
	if rest > 0 {
		w.unread = w.found[rest-1] + 1
	}
	below, err := w.index.At(max(0, w.unread-1))
	w.highest = below.Highest
	return err
}

// doWithoutIndex goes back to the commit at which the index took over, and follows its parents.
func (w *walk) doWithoutIndex() {
	w.graph.dropIndex()
	w.frontier = w.graph.frontier(append(w.queue, w.from)...)
	w.index = nil
	w.unread = 0
}
