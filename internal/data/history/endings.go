package history

import (
	"cmp"
	"errors"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// An Ending is a commit that removed a row, a column or a table, and the parent that still had it.
type Ending struct {
	Before, After *Commit
	// Hold is set if the other side has the commit too, and has put its rows back. It is the commit that writes them again.
	Hold *Commit
	// Again is such a commit, if the other side has neither. The ending took effect only there.
	Again *Commit
	// bringsHeld says that After merges rows that waited. A turn within a review of several branches is known only by that.
	bringsHeld bool
}

// Is reports whether two endings are one step.
func (e Ending) Is(other Ending) bool {
	return e.After.Hash == other.After.Hash && e.Before.Hash == other.Before.Hash
}

// IsAnswer reports whether it is a review or a pull with answers, and that one's shared parent. What it removed had landed.
func (e Ending) IsAnswer() bool {
	c := e.After
	switch {
	case len(c.Parents) < 2 || c.Resolutions.IsZero():
		return false
	case c.has(TagPulled):
		return c.Parents[1] == e.Before.Hash
	}
	return (c.IsReview() || e.bringsHeld) && c.Parents[0] == e.Before.Hash
}

// IsTurnedDown reports whether it is a merge with answers, and a parent that was merged in, or a pull's own. What it removed had
// not landed.
func (e Ending) IsTurnedDown() bool {
	c, shared := e.After, 0
	if c.has(TagPulled) {
		shared = 1
	}
	return len(c.Parents) > 1 && !c.Resolutions.IsZero() && c.Parents[shared] != e.Before.Hash
}

// EndingsIn returns the endings that may be among some commits, which another side lacks, or in the held work behind
// them. A split or a rejection ends nothing, since it is nobody's edit. Nor does a merge, unless it was edited by hand.
func (g *Graph) EndingsIn(commits []*Commit, other *Ancestry) ([]Ending, error) {
	return g.stepsIn(commits, other, func(c *Commit) bool { return len(c.Parents) < 2 || c.MayBeEditedMerge() })
}

// MergesIn is EndingsIn for the merges, each of which may have passed an ending on from one parent to the others.
func (g *Graph) MergesIn(commits []*Commit, other *Ancestry) ([]Ending, error) {
	return g.stepsIn(commits, other, func(c *Commit) bool { return len(c.Parents) > 1 })
}

func (g *Graph) stepsIn(commits []*Commit, other *Ancestry, wanted func(*Commit) bool) (endings []Ending, err error) {
	for _, c := range commits {
		work, err := g.WorkIn([]*Commit{c})
		if err != nil {
			return nil, err
		}
		isVoid := c.WaitsForReview() && slices.ContainsFunc(commits, c.isTakenOutBy)
		for _, edit := range work {
			if !wanted(edit) {
				continue
			}
			own, err := g.endingsOf(edit, c, other)
			if err != nil {
				return nil, err
			}
			endings = append(endings, slices.DeleteFunc(own, func(e Ending) bool { return isVoid && e.Again != nil })...)
		}
	}
	return endings, nil
}

// isTakenOutBy reports whether another commit turns down or withdraws any of what waits in this one.
func (c *Commit) isTakenOutBy(other *Commit) bool {
	return slices.Contains(other.Parents, c.Hash) && (other.TurnsDown() || other.Fields.WentBack())
}

// endingsOf is EndingsIn for one edit, and the commit that brings it. That is the edit itself, or one that waits for review.
func (g *Graph) endingsOf(edit, bringer *Commit, other *Ancestry) (endings []Ending, err error) {
	shared, err := other.Contains(edit)
	if err != nil || edit.TurnsDown() || shared && !bringer.WaitsForReview() {
		return nil, err
	}
	parents, err := g.LoadAll(edit.Parents)
	for _, parent := range parents {
		e := Ending{Before: parent, After: edit}
		e.bringsHeld = slices.ContainsFunc(parents[1:], (*Commit).WaitsForReview)
		if shared {
			e.Hold = bringer
		} else if bringer.WaitsForReview() {
			e.Again = bringer
		}
		endings = append(endings, e)
	}
	return endings, err
}

// BasesOf returns the commits at which the work that an ending removed has parted from another side, and from what
// some earlier endings removed.
func (g *Graph) BasesOf(e Ending, other *Ancestry, earlier ...Ending) ([]*Commit, error) {
	known := other.Clone()
	if e.Hold != nil {
		bases, err := g.LoadAll(e.Hold.Holding().Bases)
		if err != nil {
			return nil, err
		}
		known = g.Ancestry(bases...)
	}
	for _, merged := range earlier {
		heard := []*Commit{merged.Before}
		if merged.Again != nil && e.IsAnswer() { // the answer found that work put back
			var err error
			if heard, err = g.LoadAll(merged.Again.Holding().Bases); err != nil {
				return nil, err
			}
		}
		for _, c := range heard {
			known.Add(c)
		}
	}
	return known.Bases(e.Before)
}

// BasesWithout returns the newest of some bases and their ancestors that have none of the backlog of a split.
func (g *Graph) BasesWithout(bases []*Commit, split *Holding) ([]*Commit, error) {
	backlog, errBacklog := g.BacklogOf(split)
	older, err := g.LoadAll(split.Bases)
	if err := errors.Join(errBacklog, err); err != nil {
		return nil, err
	}
	follows := map[chunk.Hash]bool{}
	for _, c := range backlog {
		follows[c.Hash] = true
	}
	since, err := g.Ancestry(older...).Missing(bases...)
	if err != nil {
		return nil, err
	}
	for _, c := range since {
		follows[c.Hash] = follows[c.Hash] || slices.ContainsFunc(c.Parents, func(h chunk.Hash) bool { return follows[h] })
		if h := c.Holding(); h != nil && h.Tip == split.Tip { // they have done without it already
			return bases, nil
		}
		if !follows[c.Hash] {
			older = append(older, c)
		}
	}
	return g.Ancestry(older...).Bases(bases...)
}

// LastEndings returns those of one thing's endings that stand: it came back after the others. There are several if
// people removed it without hearing of each other. Both lists are oldest first.
func (g *Graph) LastEndings(all []Ending) (last []Ending, err error) {
	for _, e := range all {
		last = slices.DeleteFunc(last, e.Is)
		var beside []Ending
		for _, earlier := range last {
			behind, err := g.IsAncestor(earlier.takesEffectFor(e), e.After)
			if err != nil {
				return nil, err
			}
			if !behind || earlier.After.Hash == e.After.Hash {
				beside = append(beside, earlier)
			}
		}
		if onlyPassesOn := len(e.After.Parents) > 1 && len(beside) < len(last); !onlyPassesOn {
			last = append(slices.Clip(beside), e)
		}
	}
	return last, nil
}

// takesEffectFor returns the commit from which an ending holds for a later one. If it waits for review, and the other doesn't
// wait with it, that is the commit which writes the held rows again.
func (e Ending) takesEffectFor(later Ending) *Commit {
	own, other := cmp.Or(e.Hold, e.Again), cmp.Or(later.Hold, later.Again)
	if own == nil || other != nil && own.Hash == other.Hash {
		return e.After
	}
	return own
}

// DropsIn returns the last endings of a table or a column among some commits, which another side lacks. has reports
// whether a catalog has it.
func (g *Graph) DropsIn(commits []*Commit, other *Ancestry, has func(*table.Catalog) bool) ([]Ending, error) {
	all, err := g.EndingsIn(commits, other)
	if err != nil {
		return nil, err
	}
	drops, err := g.losing(all, has)
	if err != nil {
		return nil, err
	}
	return g.LastEndings(drops)
}

// EchoesIn returns the merges that passed such a drop on, each with its parent that had not heard of it.
func (g *Graph) EchoesIn(commits []*Commit, other *Ancestry, has func(*table.Catalog) bool) ([]Ending, error) {
	merges, err := g.MergesIn(commits, other)
	if err != nil {
		return nil, err
	}
	return g.losing(merges, has)
}

// losing returns those of some steps that lose a table or a column.
func (g *Graph) losing(steps []Ending, has func(*table.Catalog) bool) (losing []Ending, _ error) {
	for _, e := range steps {
		before, errBefore := g.Catalog(e.Before)
		after, err := g.Catalog(e.After)
		if err := errors.Join(errBefore, err); err != nil {
			return nil, err
		}
		if has(before) && !has(after) {
			losing = append(losing, e)
		}
	}
	return losing, nil
}
