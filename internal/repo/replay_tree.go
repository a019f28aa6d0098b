package repo

import (
	"errors"
	"slices"
	"tabletrail/internal/data/history"
	"tabletrail/internal/storage/chunk"
)

// Rebuilt names the commits that have given their hash. They are the Heads and their ancestors, but for those in Left and
// all whose edits start from one of those, or from such a commit in turn.
type Rebuilt struct{ Heads, Left []chunk.Hash }

// A replayNode is a commit in the tree that Against makes of the history.
type replayNode struct {
	commit chunk.Hash
	// done says that it has been replayed before. The tree then leaves out such commits below it, unless they fork.
	done bool
	// from is the snapshot that it is built from, or zero for none. It is set once that is built, and is that of below.
	from, below chunk.Hash
	size        int
	children    []*replayNode
}

// firstUndone returns the lowest commits of some subtrees that are not done.
func firstUndone(nodes []*replayNode) (commits []chunk.Hash) {
	for ; len(nodes) > 0; nodes = nodes[1:] {
		if nodes[0].done {
			nodes = append(nodes, nodes[0].children...)
		} else {
			commits = append(commits, nodes[0].commit)
		}
	}
	return commits
}

// builtOn returns some commits, and all that are built on them among the ancestors of some heads.
func (s *Scratch) builtOn(first []chunk.Hash, heads []*history.Commit) (map[chunk.Hash]bool, error) {
	if len(first) == 0 {
		return nil, nil
	}
	children := map[chunk.Hash][]chunk.Hash{}
	for c, err := range s.Graph.Log(heads...) {
		if err != nil {
			return nil, err
		}
		children[c.Against()] = append(children[c.Against()], c.Hash)
	}
	built := map[chunk.Hash]bool{}
	for todo := slices.Clone(first); len(todo) > 0; todo = todo[1:] {
		built[todo[0]] = true
		todo = append(todo, children[todo[0]]...)
		delete(children, todo[0])
	}
	return built, nil
}

// replayTree returns the first commits, and how many are to be replayed. Each one's largest subtree is its first child,
// and so is replayed last: then only O(log n) snapshots wait for a child at any time.
func (s *Scratch) replayTree(heads []chunk.Hash, done Rebuilt, r *Replayed) (roots []*replayNode, total int, err error) {
	commits, errHeads := s.loadAll(heads)
	earlier, errDone := s.loadAll(slices.DeleteFunc(slices.Clone(done.Heads), func(h chunk.Hash) bool { return !s.Store.Has(h) }))
	left, errLeft := s.builtOn(done.Left, earlier)
	if err := errors.Join(errHeads, errDone, errLeft); err != nil {
		return nil, 0, err
	}
	replayed := s.Graph.Ancestry(earlier...)
	waiting := map[chunk.Hash][]*replayNode{}
	for c, err := range s.Graph.Log(commits...) {
		n := &replayNode{size: 1}
		if err == nil && !left[c.Hash] {
			n.done, err = replayed.Contains(c)
		}
		if err == nil && !n.done {
			err = s.Graph.Check(c)
		}
		if err != nil {
			return nil, 0, err
		}
		if n.done {
			r.Earlier++
		} else {
			total++
		}
		waiting[c.Against()] = append(waiting[c.Against()], n.adopt(c.Hash, waiting[c.Hash])...)
		delete(waiting, c.Hash)
	}
	return waiting[chunk.Hash{}], total, nil
}

// adopt gives a node its commit and its children. It returns the nodes that take its place among its parent's.
func (n *replayNode) adopt(commit chunk.Hash, children []*replayNode) []*replayNode {
	if n.done && (len(children) == 0 || len(children) == 1 && children[0].done) {
		return children
	}
	n.commit = commit
	n.children = children
	slices.SortStableFunc(n.children, func(a, b *replayNode) int { return b.size - a.size })
	for _, child := range n.children {
		n.size += child.size
		child.below = commit
	}
	return []*replayNode{n}
}

func (s *Scratch) loadAll(hashes []chunk.Hash) (commits []*history.Commit, err error) {
	commits = make([]*history.Commit, len(hashes))
	for i := 0; i < len(hashes) && err == nil; i++ {
		commits[i], err = s.Graph.Load(hashes[i])
	}
	return commits, err
}
