package history

import (
	"iter"

	"tabletrail/internal/storage/chunk"
)

// Line yields a commit, the one that next names for it, and so on until that is zero. It is the one walk along single
// parents, as Ancestry.Outside is along all. An error ends it.
func (g *Graph) Line(from *Commit, next func(*Commit) chunk.Hash) iter.Seq2[*Commit, error] {
	return func(yield func(*Commit, error) bool) {
		var err error
		for c := from; yield(c, err) && err == nil; {
			h := next(c)
			if h.IsZero() {
				return
			}
			c, err = g.Load(h)
		}
	}
}

// FirstParent returns the first parent, or zero.
func (c *Commit) FirstParent() chunk.Hash { return c.parentAt(0) }

// Against returns the parent from whose snapshot the commit's edits start, or zero.
func (c *Commit) Against() chunk.Hash { return c.parentAt(c.against) }

// OnSharedLine returns the parent that SharedParent numbers, or zero.
func (c *Commit) OnSharedLine() chunk.Hash { return c.parentAt(c.SharedParent()) }

func (c *Commit) parentAt(position int) chunk.Hash {
	if len(c.Parents) == 0 {
		return chunk.Hash{}
	}
	return c.Parents[position]
}

// parent returns the commit that c's edits start from, or nil if there is none.
func (g *Graph) parent(c *Commit) (*Commit, error) {
	if len(c.Parents) == 0 {
		return nil, nil
	}
	return g.Load(c.Against())
}
