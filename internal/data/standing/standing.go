// Package standing says whether what a commit wrote is in the shared tables, or else waits or was turned down.
//
// Holds, rejections and answers are stored as ordinary commits that take rows back. [Of] reads those once, and each then has a
// claim on some rows of the work behind it (claims.go): a hold on those that it put back, and a review on those that the work
// lost there (losses.go), with all that went along (along.go), but without what the review brought in all the same (brought.go).
//
// It lies below the answers and the repository, and knows only the history that it is given.
package standing

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// A Standing says that what a commit wrote is not in the shared tables. It is empty if that landed as it was.
type Standing string

// The standings.
const (
	Waits      Standing = "waits"
	TurnedDown Standing = "turned-down"
	// Withdrawn is told only of a cell's values.
	Withdrawn Standing = "withdrawn"
)

// Standings says what became of the work in some commits.
type Standings struct {
	graph *history.Graph
	// whole has the commits that wait or were turned down whole, and claims what bears on some rows of each of the others.
	whole  map[chunk.Hash]Standing
	claims map[chunk.Hash][]*claim
	// rejectedHolds has the second commit of each split that was rejected, or that a rule's answer took rows out of.
	rejectedHolds map[chunk.Hash]bool
	// closed has the first commit of each split whose second has been read.
	closed map[chunk.Hash]bool
	// takers counts, for a commit, the merges in the history of head that took it in and settled clashes.
	takers map[chunk.Hash]int
	// reviews has the earliest of those.
	reviews map[chunk.Hash]*history.Commit
	head    *history.Commit
}

// Waiting has the heads of some review branches, and that of the shared branch that they wait for.
type Waiting struct {
	Heads  []*history.Commit
	Shared *history.Commit
}

// Of returns the standings of some of the ancestors of a head.
func Of(g *history.Graph, head *history.Commit, waiting Waiting, commits []*history.Commit) (*Standings, error) {
	s := &Standings{graph: g, head: head, whole: map[chunk.Hash]Standing{}, claims: map[chunk.Hash][]*claim{}, closed: map[chunk.Hash]bool{}, takers: map[chunk.Hash]int{}}
	s.reviews = map[chunk.Hash]*history.Commit{}
	s.rejectedHolds = map[chunk.Hash]bool{}
	if len(commits) == 0 {
		return s, nil
	}
	// Whatever holds work back or turns it down comes after that work.
	lowest := slices.MinFunc(commits, history.OldestFirst).Height
	if err := s.readReviews(waiting, lowest); err != nil {
		return nil, err
	}
	held, err := g.WorkIn(commits) // a review names the work behind a split's second commit, and not that commit
	if err != nil {
		return nil, err
	}
	for c, err := range g.LogAbove(lowest, history.Judging(slices.Concat(commits, held)...), head) {
		if err == nil {
			err = s.enter(c)
		}
		if err != nil {
			return nil, err
		}
	}
	return s, nil
}

// readReviews enters the branches that wait, but for those that are too low to matter, or that head's history tells of.
func (s *Standings) readReviews(waiting Waiting, lowest uint64) (err error) {
	if len(waiting.Heads) == 0 {
		return nil
	}
	landed := s.graph.Ancestry(waiting.Shared)
	own := s.graph.Ancestry(s.head)
	for _, review := range waiting.Heads {
		if review.Height < lowest || hasOpenSplit(own, review) {
			continue
		}
		commits := []*history.Commit{review}
		if !review.WaitsForReview() {
			commits, err = landed.Missing(review)
		}
		if err == nil {
			err = s.markAll(commits, Waits)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// markAll is for the commits of a branch that waits or was turned down. The second of a split stands for its rows.
func (s *Standings) markAll(commits []*history.Commit, standing Standing) error {
	for _, c := range commits {
		if c.Holding() == nil {
			s.whole[c.Hash] = standing
		}
		if !c.WaitsForReview() {
			continue
		}
		if standing == TurnedDown {
			s.rejectedHolds[c.Hash] = true
		}
		first, err := s.graph.Load(c.Parents[0])
		if err == nil {
			err = s.claimHeld(first, standing)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Standings) claimHeld(first *history.Commit, standing Standing) error {
	work, err := s.graph.WorkBehind(first)
	s.add(work, s.reviews[first.Hash], &claim{standing: standing, by: first, isSole: len(work) == 1, load: func(ctx context.Context) (places, error) { return heldBy(ctx, s.graph, first) }})
	return err
}

// add enters a claim on some work. review is the merge that decided about it, or nil.
func (s *Standings) add(work []*history.Commit, review *history.Commit, c *claim) {
	c.work = work
	if review != nil && c.standing == TurnedDown {
		c.intake = &intake{graph: s.graph, review: review, work: work, missed: map[table.ID]map[write][]int{}}
	}
	for _, made := range work {
		s.claims[made.Hash] = append(s.claims[made.Hash], c)
	}
}

// hasOpenSplit reports whether a set is known to have the first commit of a split, and to lack this second one.
func hasOpenSplit(set *history.Ancestry, second *history.Commit) bool {
	if !second.WaitsForReview() {
		return false
	}
	first, _ := set.Find(second.Parents[0])
	settled, err := set.Contains(second)
	return first != nil && !settled && err == nil
}

func (s *Standings) enter(c *history.Commit) error {
	switch {
	case c.WaitsForReview():
		s.closed[c.Parents[0]] = true
		return nil
	case s.whole[c.Hash] != "": // then what it decided doesn't stand either
		return nil
	case c.Holding() != nil && c.TurnsDown():
		s.rejectedHolds[c.Parents[0]] = true
		return s.claimHeld(c, TurnedDown)
	case c.Holding() != nil && !s.closed[c.Hash]:
		return s.claimHeld(c, Waits)
	case c.TurnsDown():
		rejected, err := s.graph.Rejected(c)
		if err != nil {
			return err
		}
		return s.markAll(rejected, TurnedDown)
	case !c.Resolutions.IsZero() && c.SharedParent() == 0 && len(c.Parents) > 1:
		return s.claimLost(c)
	}
	return nil
}

// claimLost is for a merge that settled clashes, perhaps against the work that it took in.
func (s *Standings) claimLost(merge *history.Commit) error {
	first, err := s.graph.Load(merge.Parents[0])
	if err != nil {
		return err
	}
	known := s.graph.Ancestry(first)
	lost := &losses{graph: s.graph, merge: merge, head: s.head, takers: s.takers}
	for _, parent := range merge.Parents[1:] {
		theirs, err := s.graph.Load(parent)
		if err != nil {
			return err
		}
		s.takers[parent]++
		s.reviews[parent] = merge
		work := []*history.Commit{theirs}
		if !theirs.WaitsForReview() {
			work, err = known.Missing(theirs)
		}
		if err == nil {
			work, err = s.graph.WorkIn(work)
		}
		if err != nil {
			return err
		}
		loss := &claim{standing: TurnedDown, by: merge, load: func(ctx context.Context) (places, error) { return lost.of(ctx, parent) }}
		s.add(work, merge, loss)
		if theirs.WaitsForReview() {
			s.claims[parent] = append(s.claims[parent], loss)
		}
	}
	return nil
}

// Of returns the standing of any of a commit's rows that are not in the shared tables as it wrote them.
func (s *Standings) Of(ctx context.Context, c *history.Commit) (Standing, error) {
	return s.find(c, func(held *claim) (bool, error) { return held.bearsOn(ctx, s.graph, c) })
}

// OfShown is Of for a list that a person reads. The second commit of a split shows the held rows again, so that says too
// if they were turned down, though it is nobody's work.
func (s *Standings) OfShown(ctx context.Context, c *history.Commit) (Standing, error) {
	if !c.WaitsForReview() {
		return s.Of(ctx, c)
	}
	if s.rejectedHolds[c.Hash] {
		return TurnedDown, nil
	}
	for _, lost := range s.claims[c.Hash] {
		if err := lost.read(ctx, s.graph); len(lost.loaded) > 0 || err != nil {
			return lost.standing, err
		}
	}
	return "", nil
}

// OfRow is Of for what a commit did to one row of a table, whose key is as that commit encodes it. If columns are given,
// it is only about those cells. The table and the columns may be of a later version.
func (s *Standings) OfRow(ctx context.Context, c *history.Commit, of *table.Layout, key []byte, columns []int) (Standing, error) {
	return s.find(c, func(held *claim) (bool, error) {
		catalog, err := s.graph.Catalog(c)
		if err != nil {
			return false, err
		}
		l := history.RefTo(of).In(catalog)
		if err := held.read(ctx, s.graph); l == nil || err != nil {
			return false, err
		}
		return held.in(ctx, c, l).has(key, positionsIn(l, of, columns))
	})
}

// positionsIn returns where a table has some columns of a later version, if it has them.
func positionsIn(l, later *table.Layout, columns []int) []int {
	return slices.DeleteFunc(rowops.Pick(table.MatchColumns(l, later), columns), func(i int) bool { return i < 0 })
}

func (s *Standings) find(c *history.Commit, bears func(*claim) (bool, error)) (Standing, error) {
	if bySync, err := s.graph.MadeBySync(c); bySync || err != nil {
		return "", err
	}
	if standing := s.whole[c.Hash]; standing != "" {
		return standing, nil
	}
	for _, held := range s.claims[c.Hash] {
		if found, err := bears(held); found || err != nil {
			return held.standing, err
		}
	}
	return "", nil
}
