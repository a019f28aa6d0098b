package inspect

import (
	"iter"

	"tabletrail/internal/data/history"
	"tabletrail/internal/storage/chunk"
)

// FirstParentsTo yields a head, its first parent, and so on. After n commits it may leap, but never past the n above where
// an ancestor came in.
func FirstParentsTo(g *history.Graph, head, ancestor *history.Commit, n int) iter.Seq2[*history.Commit, error] {
	shortcuts := g.Shortcuts(history.HashedBetween(ancestor.Hash, ancestor.Hash))
	passed := 0
	return g.Line(head, func(c *history.Commit) chunk.Hash {
		passed++
		parent, err := g.Load(c.FirstParent())
		if passed <= n || err != nil { // the line then ends, or meets the error
			return c.FirstParent()
		}
		return shortcuts.Above(parent, n).Hash
	})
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
