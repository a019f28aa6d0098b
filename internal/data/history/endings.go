package history

import (
	"errors"
	"slices"

	"tabletrail/internal/data/table"
)

// An Ending is a commit that removed a row, a column or a table, and the parent that still had it.
type Ending struct {
	Before, After *Commit
	// Hold is set if the other side has the commit too, and has put its rows back. It is the commit that writes them again.
	Hold *Commit
}

// EndingsIn returns the endings that may be among some commits, which another side lacks, or in the held work behind
// them. A split or a rejection ends nothing, since it is nobody's edit. Nor does a merge, unless it was edited by hand.
func (g *Graph) EndingsIn(commits []*Commit, other *Ancestry) (endings []Ending, err error) {
	for _, c := range commits {
		work, err := g.WorkIn([]*Commit{c})
		if err != nil {
			return nil, err
		}
		for _, edit := range work {
			own, err := g.endingsOf(edit, c, other)
			if err != nil {
				return nil, err
			}
			endings = append(endings, own...)
		}
	}
	return endings, nil
}

// endingsOf is EndingsIn for one edit, and the commit that brings it. That is the edit itself, or one that waits for review.
func (g *Graph) endingsOf(edit, bringer *Commit, other *Ancestry) (endings []Ending, err error) {
	shared, err := other.Contains(edit)
	if err != nil || edit.TurnsDown() || len(edit.Parents) > 1 && !edit.MayBeEditedMerge() || shared != bringer.WaitsForReview() {
		return nil, err
	}
	parents, err := g.LoadAll(edit.Parents)
	for _, parent := range parents {
		e := Ending{Before: parent, After: edit}
		if shared {
			e.Hold = bringer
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
		known.Add(merged.Before)
	}
	return known.Bases(e.Before)
}

// LastEndings returns those of one thing's endings that stand: it came back after the others. There are several if
// people removed it without hearing of each other. Both lists are oldest first.
func (g *Graph) LastEndings(all []Ending) (last []Ending, err error) {
	for _, e := range all {
		var beside []Ending
		for _, earlier := range last {
			behind, err := g.IsAncestor(earlier.After, e.After)
			if err != nil {
				return nil, err
			}
			if !behind || earlier.After.Hash == e.After.Hash && earlier.Before.Hash != e.Before.Hash {
				beside = append(beside, earlier)
			}
		}
		if onlyPassesOn := len(e.After.Parents) > 1 && len(beside) < len(last); !onlyPassesOn {
			last = append(slices.Clip(beside), e)
		}
	}
	return last, nil
}

// DropsIn returns the last endings of a table or a column among some commits, which another side lacks. has reports
// whether a catalog has it.
func (g *Graph) DropsIn(commits []*Commit, other *Ancestry, has func(*table.Catalog) bool) ([]Ending, error) {
	all, err := g.EndingsIn(commits, other)
	if err != nil {
		return nil, err
	}
	var drops []Ending
	for _, e := range all {
		before, errBefore := g.Catalog(e.Before)
		after, err := g.Catalog(e.After)
		if err := errors.Join(errBefore, err); err != nil {
			return nil, err
		}
		if has(before) && !has(after) {
			drops = append(drops, e)
		}
	}
	return g.LastEndings(drops)
}
