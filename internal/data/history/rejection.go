package history

import (
	"bytes"
	"slices"

	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/wire"
)

// Work is turned down by a commit that follows it and takes it out, so that whoever has the work loses it in an
// ordinary merge. For part of a branch that is the first commit of a split, whose second is never written. For all of
// it, it is a merge that has its first parent's tables.

// TurnsDown reports whether a commit is of either kind.
func (c *Commit) TurnsDown() bool { return c.has(TagTurnsDown) || len(c.RejectedInFormat2()) > 0 }

// IsReview reports whether a commit ends a review.
func (c *Commit) IsReview() bool { return c.has(TagReviewed) }

// IsChosen reports whether a commit is a merge that somebody asked for by name: a review, or one by hand. A sync or a
// pull merges whatever it finds, whoever runs it.
func (c *Commit) IsChosen() bool {
	return len(c.Parents) > 1 && !c.IsLanders() && c.SharedParent() == 0 && !c.has(TagJoined) && c.Holding() == nil
}

// HadOnMain returns the commits that a merge by hand names in a field with TagHadOnMain. It accepts neither those nor their ancestors.
func (c *Commit) HadOnMain() map[chunk.Hash]bool {
	had := map[chunk.Hash]bool{}
	for _, f := range c.Fields.Tagged(TagHadOnMain) {
		had[wire.NewReader(f.Bytes).Hash()] = true
	}
	return had
}

// MayHoldElsewhere reports whether a commit puts held rows back, and may have done so on another branch or host than main at home.
func (c *Commit) MayHoldElsewhere() bool {
	return c.Holding() != nil && !c.WaitsForReview() && !c.has(TagHeldAtHome) && !c.TurnsDown()
}

// AskedField records that a merge asked whether a commit that takes work out should stand.
func AskedField(about chunk.Hash) Field { return Field{Tag: TagAsked, Bytes: about[:]} }

// AskedAbout reports whether a merge records that of a commit.
func (c *Commit) AskedAbout(other *Commit) bool {
	return slices.ContainsFunc(c.Fields, func(f Field) bool { return f.Tag == TagAsked && bytes.Equal(f.Bytes, other.Hash[:]) })
}

func (c *Commit) has(tag Tag) bool {
	return slices.ContainsFunc(c.Fields, func(f Field) bool { return f.Tag == tag })
}

// RejectedHeads returns the parents that a merge turns down whole.
func (c *Commit) RejectedHeads() []chunk.Hash {
	if len(c.Parents) < 2 || c.Holding() != nil || !c.TurnsDown() {
		return nil
	}
	return c.Parents[1:]
}

// RejectedInFormat2 returns, by their heads, the names of the branches that a commit of format 2 rejected.
func (c *Commit) RejectedInFormat2() (names map[chunk.Hash]string) {
	for _, f := range c.Fields.Tagged(TagVerdict) {
		r := wire.NewReader(f.Bytes)
		head := r.Hash()
		name := r.Text()
		if !r.Bool() || r.End("a verdict") != nil {
			continue
		}
		if names == nil {
			names = map[chunk.Hash]string{}
		}
		names[head] = name
	}
	return names
}

// Rejected returns the commits that a merge has only because it turns them down whole, each after its parents.
func (g *Graph) Rejected(c *Commit) ([]*Commit, error) {
	if len(c.RejectedHeads()) == 0 {
		return nil, nil
	}
	return g.BroughtBy(c)
}

// BroughtBy returns the commits that a merge has and its first parent lacks, without the merge itself.
func (g *Graph) BroughtBy(merge *Commit) ([]*Commit, error) {
	parents := make([]*Commit, len(merge.Parents))
	for i, h := range merge.Parents {
		var err error
		if parents[i], err = g.Load(h); err != nil {
			return nil, err
		}
	}
	return g.Ancestry(parents[0]).Missing(parents[1:]...)
}

// AuthorsIn returns who made the work in some commits, and behind those that wait for review, each once.
func (g *Graph) AuthorsIn(commits []*Commit) (authors []string, err error) {
	work, err := g.WorkIn(commits)
	for i := 0; i < len(work) && err == nil; i++ {
		var bySync bool
		if bySync, err = g.MadeBySync(work[i]); !bySync && !slices.Contains(authors, work[i].Author) {
			authors = append(authors, work[i].Author)
		}
	}
	return authors, err
}

// Standing returns some commits without those that another of them has turned down whole. A commit stands all the same if
// one of the heads reaches it by another way, as when the rejected branch had only merged it in.
func (g *Graph) Standing(commits []*Commit, heads ...*Commit) ([]*Commit, error) {
	doubted := map[chunk.Hash]bool{}
	for _, c := range commits {
		work, err := g.Rejected(c)
		if err != nil {
			return nil, err
		}
		for _, w := range work {
			doubted[w.Hash] = true
		}
	}
	at := slices.IndexFunc(commits, func(c *Commit) bool { return doubted[c.Hash] })
	if at < 0 {
		return slices.Clone(commits), nil
	}
	lowest := commits[at].Height
	for _, c := range commits[at:] {
		if doubted[c.Hash] {
			lowest = min(lowest, c.Height)
		}
	}
	reached, err := g.reachedAround(heads, lowest)
	return slices.DeleteFunc(slices.Clone(commits), func(c *Commit) bool { return doubted[c.Hash] && !reached[c.Hash] }), err
}

// reachedAround returns the commits, down to a height at least, that some heads reach without passing a rejected head.
func (g *Graph) reachedAround(heads []*Commit, lowest uint64) (map[chunk.Hash]bool, error) {
	f := g.frontier(heads...)
	for f.Len() > 0 && f.queue[0].Height > lowest {
		c := f.next()
		parents, err := g.LoadAll(c.Parents[:len(c.Parents)-len(c.RejectedHeads())])
		if err != nil {
			return nil, err
		}
		for _, parent := range parents {
			f.add(parent)
		}
	}
	return f.seen, nil
}
