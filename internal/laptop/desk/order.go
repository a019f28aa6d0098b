package desk

import (
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/repo"
)

// A region goes on working until the exchange holds something back, so one of its waiting branches may build on another.

// A regionsHold is a split of work that was done in a region.
type regionsHold struct {
	// tip is the last of that work, and back the commit that took it back.
	tip, back *history.Commit
}

// earlierFirst keeps the order of some branches, but puts each after those that it builds on.
func earlierFirst(g *history.Graph, sources []repo.Source) (ordered []repo.Source, err error) {
	holds := make([]*regionsHold, len(sources))
	for i, src := range sources {
		if holds[i], err = regionsHoldOf(g, src.Commit); err != nil {
			return nil, err
		}
	}
	if !slices.ContainsFunc(holds, func(h *regionsHold) bool { return h != nil }) {
		return sources, nil
	}
	placed := make([]bool, len(sources))
	var place func(int) error
	place = func(i int) error {
		if placed[i] {
			return nil
		}
		placed[i] = true
		below, err := holds[i].buildsOn(g, holds)
		for n := 0; n < len(below) && err == nil; n++ {
			err = place(below[n])
		}
		ordered = append(ordered, sources[i])
		return err
	}
	for i := 0; i < len(sources) && err == nil; i++ {
		err = place(i)
	}
	return ordered, err
}

// regionsHoldOf returns nil for the head of any other branch.
func regionsHoldOf(g *history.Graph, head *history.Commit) (*regionsHold, error) {
	if !head.WaitsForReview() {
		return nil, nil
	}
	tip, err := g.Load(head.Holding().Tip)
	if err != nil || !tip.IsLifted() {
		return nil, err
	}
	back, err := g.Load(head.Parents[0])
	return &regionsHold{tip: tip, back: back}, err
}

// buildsOn returns the positions of the holds whose work was still in the tables when this one's was done.
func (h *regionsHold) buildsOn(g *history.Graph, holds []*regionsHold) (below []int, _ error) {
	if h == nil {
		return nil, nil
	}
	seen := g.Ancestry(h.tip)
	for i, other := range holds {
		if other == nil || other.tip.Height >= h.tip.Height || other.tip.Lifting().Region != h.tip.Lifting().Region {
			continue
		}
		isIn, err := seen.Contains(other.tip)
		isOut := false
		if isIn && err == nil {
			isOut, err = seen.Contains(other.back)
		}
		if err != nil {
			return nil, err
		}
		if isIn && !isOut {
			below = append(below, i)
		}
	}
	return below, nil
}
