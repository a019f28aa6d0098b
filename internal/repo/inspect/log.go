package inspect

import (
	"iter"

	"tabletrail/internal/data/history"
	"tabletrail/internal/storage/chunk"
)

// FirstParents yields head, its first parent, and so on. An error ends the sequence.
func FirstParents(g *history.Graph, head *history.Commit) iter.Seq2[*history.Commit, error] {
	return firstParents(g, head, func(c *history.Commit) *history.Commit { return c })
}

// FirstParentsTo is FirstParents. After n commits it may leap, but never past the n above where an ancestor came in.
func FirstParentsTo(g *history.Graph, head, ancestor *history.Commit, n int) iter.Seq2[*history.Commit, error] {
	shortcuts := g.Shortcuts(history.HashedBetween(ancestor.Hash, ancestor.Hash))
	passed := 0
	return firstParents(g, head, func(c *history.Commit) *history.Commit {
		passed++
		if passed <= n {
			return c
		}
		return shortcuts.Above(c, n)
	})
}

// firstParents goes on from each parent's leap, which may be that parent.
func firstParents(g *history.Graph, head *history.Commit, leap func(*history.Commit) *history.Commit) iter.Seq2[*history.Commit, error] {
	return func(yield func(*history.Commit, error) bool) {
		c := head
		for yield(c, nil) && len(c.Parents) > 0 {
			parent, err := g.Load(c.Parents[0])
			if err != nil {
				yield(nil, err)
				return
			}
			c = leap(parent)
		}
	}
}

// MergedBy returns the ancestors of c that its first parent lacks, each after its children. It goes depth first,
// so that one laptop's commits stay together, and a drawing of them needs few lanes however many parents c has.
func MergedBy(g *history.Graph, c *history.Commit) ([]*history.Commit, error) {
	if len(c.Parents) < 2 {
		return nil, nil
	}
	first, err := g.Load(c.Parents[0])
	if err != nil {
		return nil, err
	}
	missing, err := g.Ancestry(first).Missing(c)
	if err != nil {
		return nil, err
	}
	commits := map[chunk.Hash]*history.Commit{}
	children := map[chunk.Hash]int{}
	for _, m := range missing {
		commits[m.Hash] = m
		for _, parent := range m.Parents {
			children[parent]++
		}
	}
	var ordered []*history.Commit
	for ready := []*history.Commit{c}; len(ready) > 0; {
		next := ready[len(ready)-1]
		ready = ready[:len(ready)-1]
		ordered = append(ordered, next)
		for _, parent := range next.Parents {
			children[parent]--
			if children[parent] == 0 && commits[parent] != nil {
				ready = append(ready, commits[parent])
			}
		}
	}
	return ordered[1:], nil
}
