package history

import (
	"math"
	"slices"

	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/wire"
)

// A Holding is what the two commits of a split record (see package split). The first puts some of a backlog's rows
// back as its base has them, so that the rest can land. The second writes them again, and waits for review. Neither is
// anyone's work. A first commit that [Commit.TurnsDown] has no second.
type Holding struct {
	// Waits is set in the second commit.
	Waits bool
	// The backlog is what Tip has and Bases lack. Tip is the first parent of the first commit.
	Tip   chunk.Hash
	Bases []chunk.Hash
	// Coauthored says that the backlog has work of others than the commit's author.
	Coauthored bool
	// Rows counts the rows and definitions that wait, Definitions the latter, and Clashes the conflict rows that a merge of Tip had.
	Rows, Definitions, Clashes int
	// Rules are the reasons for which rules hold any of it.
	Rules []string
	// Reasons is the root of a tree that says why each row or table waits. Only format 2 has Unknown, that of the cells
	// which equal nothing in the backlog's base. The layers above give them their meaning.
	Reasons, Unknown chunk.Hash
}

// Field returns the holding as a commit records it.
func (h Holding) Field() Field {
	var w wire.Writer
	w.Bool(h.Waits)
	w.Hash(h.Tip)
	w.Count(len(h.Bases))
	for _, base := range h.Bases {
		w.Hash(base)
	}
	w.Bool(h.Coauthored)
	w.Count(h.Rows)
	w.Count(h.Definitions)
	w.Count(h.Clashes)
	w.Count(len(h.Rules))
	for _, rule := range h.Rules {
		w.Text(rule)
	}
	return Field{Tag: TagHolding, Bytes: w, Trees: []chunk.Hash{h.Reasons, h.Unknown}}
}

// Holding returns what a commit of a split records, or nil for any other commit.
func (c *Commit) Holding() *Holding {
	at := slices.IndexFunc(c.Fields, func(f Field) bool { return f.Tag == TagHolding })
	if at < 0 || len(c.Fields[at].Trees) != 2 || len(c.Parents) == 0 {
		return nil
	}
	f := c.Fields[at]
	r := wire.NewReader(f.Bytes)
	h := &Holding{Waits: r.Bool(), Tip: r.Hash(), Reasons: f.Trees[0], Unknown: f.Trees[1]}
	for range r.Items(chunk.HashSize) {
		h.Bases = append(h.Bases, r.Hash())
	}
	h.Coauthored = r.Bool()
	h.Rows = r.Below(math.MaxInt32)
	h.Definitions = r.Below(h.Rows + 1)
	h.Clashes = r.Below(math.MaxInt32)
	for range r.Items(1) {
		h.Rules = append(h.Rules, r.Text())
	}
	if r.End("the record of a split") != nil {
		return nil
	}
	return h
}

// WaitsForReview reports whether a commit is the second of a split.
func (c *Commit) WaitsForReview() bool {
	h := c.Holding()
	return h != nil && h.Waits
}

// OpenSplits returns those of some commits that are the first of a split, and whose second is not among them.
func OpenSplits(commits []*Commit) (open []*Commit) {
	closed := map[chunk.Hash]bool{}
	for _, c := range commits {
		if h := c.Holding(); h != nil && h.Waits {
			closed[c.Parents[0]] = true
		} else if h != nil {
			open = append(open, c)
		}
	}
	return slices.DeleteFunc(open, func(c *Commit) bool { return closed[c.Hash] })
}

// IsLanders reports whether a commit is a merge that a lander made, which is nobody's work.
func (c *Commit) IsLanders() bool {
	return slices.ContainsFunc(c.Fields, func(f Field) bool { return f.Tag == TagLanded })
}

// MergeOfOneSync and a branch's name are the message of the merge that adds a single sync to it.
const MergeOfOneSync = "Merge 1 sync into "

// LandedField marks a lander's merge. It says whether that was made elsewhere than on main at the survey's home.
func LandedField(elsewhere bool) Field {
	if elsewhere {
		return Field{Tag: TagLanded, Bytes: []byte{1}}
	}
	return Field{Tag: TagLanded}
}

// LandedAtHome reports whether a lander made a commit on main at the survey's home, or anywhere in format 2.
func (c *Commit) LandedAtHome() bool {
	return slices.ContainsFunc(c.Fields, func(f Field) bool { return f.Tag == TagLanded && len(f.Bytes) == 0 })
}

// WorkBehind returns the commits that people made and that a split holds rows of, each after its parents. If the
// backlog included rows that an earlier split held, it returns the commits behind those too. For a commit that is not
// of a split it returns none.
func (g *Graph) WorkBehind(c *Commit) ([]*Commit, error) {
	h := c.Holding()
	if h == nil {
		return nil, nil
	}
	backlog, err := g.BacklogOf(h)
	if err != nil {
		return nil, err
	}
	return g.WorkIn(backlog)
}

// BacklogOf returns the commits that were split, each after its parents.
func (g *Graph) BacklogOf(h *Holding) ([]*Commit, error) {
	bases := g.Ancestry()
	for _, hash := range h.Bases {
		base, err := g.Load(hash)
		if err != nil {
			return nil, err
		}
		bases.Add(base)
	}
	tip, err := g.Load(h.Tip)
	if err != nil {
		return nil, err
	}
	return bases.Missing(tip)
}

// WorkIn returns the commits that people made among these, and those behind the ones that wait for review, each once
// and after its parents.
func (g *Graph) WorkIn(commits []*Commit) (work []*Commit, err error) {
	for _, c := range commits {
		behind := []*Commit{c}
		if h := c.Holding(); h != nil && !h.Waits {
			continue
		} else if h != nil {
			if behind, err = g.WorkBehind(c); err != nil {
				return nil, err
			}
		}
		work = append(work, behind...)
	}
	return Union(work), nil
}
