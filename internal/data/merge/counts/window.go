package counts

import (
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/storage/chunk"
)

// A window holds the commits above a floor, linked by their positions. Every backlog in a storm may have another base,
// and each needs the commits that have landed since. The window finds those without reading the graph again.
type window struct {
	// floor and its ancestors are below, which is nil at first. They are ancestors of every base so far.
	floor []*history.Commit
	below *history.Ancestry
	nodes []node
	index map[chunk.Hash]int
}

// A node is a commit in the window or, if commit is nil, a parent of one that lies below.
type node struct {
	commit  *history.Commit
	number  int
	parents []int
}

// between returns the commits that some heads have and their bases lack, in no order, and their span.
func (b *Book) between(bases, heads []*history.Commit) ([]*history.Commit, span, error) {
	w := &b.window
	if w.below == nil {
		*w = window{floor: bases, below: b.graph.Ancestry(bases...), index: map[chunk.Hash]int{}}
	}
	if err := b.include(heads); err != nil {
		return nil, span{}, err
	}
	inBases, err := b.reachFloor(bases)
	if err != nil {
		return nil, span{}, err
	}
	var commits []*history.Commit
	s := b.newSpan()
	for i, inHeads := range w.reach(heads) {
		if n := &w.nodes[i]; inHeads && !inBases[i] && n.commit != nil {
			commits = append(commits, n.commit)
			s.add(n.number)
		}
	}
	return commits, s, nil
}

// reachFloor is reach for some bases. It first lowers the floor if they lack any of it.
func (b *Book) reachFloor(bases []*history.Commit) (reached []bool, err error) {
	w := &b.window
	old := w.floor
	for _, c := range old {
		w.position(c.Hash)
	}
	reached = w.reach(bases)
	if !slices.ContainsFunc(old, func(c *history.Commit) bool { return !reached[w.index[c.Hash]] }) {
		return reached, nil
	}
	if w.floor, err = w.below.Bases(bases...); err == nil {
		w.below = b.graph.Ancestry(w.floor...)
		err = b.include(old)
	}
	if err != nil {
		*w = window{}
		return nil, err
	}
	return w.reach(bases), nil
}

// include puts in the window some commits and their ancestors, down to the floor.
func (b *Book) include(heads []*history.Commit) error {
	w := &b.window
	var todo []chunk.Hash
	for _, c := range heads {
		todo = append(todo, c.Hash)
	}
	for ; len(todo) > 0; todo = todo[1:] {
		at := w.position(todo[0])
		if w.nodes[at].commit != nil {
			continue
		}
		n, err := b.nodeOf(todo[0])
		if err != nil {
			*w = window{}
			return err
		}
		if n.commit != nil {
			w.nodes[at] = n
			todo = append(todo, n.commit.Parents...)
		}
	}
	return nil
}

// nodeOf reads a commit, unless it lies below the window.
func (b *Book) nodeOf(h chunk.Hash) (node, error) {
	c, err := b.graph.Load(h)
	if err != nil {
		return node{}, err
	}
	if below, err := b.window.below.Contains(c); below || err != nil {
		return node{}, err
	}
	n := node{commit: c}
	for _, parent := range c.Parents {
		n.parents = append(n.parents, b.window.position(parent))
	}
	n.number, err = b.read(c)
	return n, err
}

// position returns that of a commit's node, which it makes if need be.
func (w *window) position(h chunk.Hash) int {
	at, ok := w.index[h]
	if !ok {
		at = len(w.nodes)
		w.index[h] = at
		w.nodes = append(w.nodes, node{})
	}
	return at
}

// reach says, by position, which nodes are among some commits and their ancestors.
func (w *window) reach(heads []*history.Commit) []bool {
	var todo []int
	for _, c := range heads {
		todo = append(todo, w.position(c.Hash))
	}
	reached := make([]bool, len(w.nodes))
	for len(todo) > 0 {
		at := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		if !reached[at] {
			reached[at] = true
			todo = append(todo, w.nodes[at].parents...)
		}
	}
	return reached
}
