package dispute

import (
	"context"
	"errors"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/storage/chunk"
)

// Once both sides have some work, the base has it too, and a commit that takes it out looks like the only change since.
// That is right for the work's owner, who is to lose it. It is wrong if the other side has chosen to have that work, or
// if it is the survey's own branch.

// TakesOut reports whether a commit takes out work that it follows, in a way that must not reach the survey unasked.
func TakesOut(c *history.Commit) bool { return c.TurnsDown() || c.MayHoldElsewhere() }

// markIfStoodBy marks the work that a commit of one side takes out, and reports true, if the other side stands by it.
func (m Merge) markIfStoodBy(ctx context.Context, c *history.Commit, side record.Side) (stands bool, err error) {
	guarded := m.Guarded && side == record.Theirs
	if !c.TurnsDown() && (!guarded || !TakesOut(c)) {
		return false, nil
	}
	work, err := m.takenOutBy(c)
	if c.TurnsDown() && err == nil {
		var whole bool
		if stands, whole, err = m.markIfChosen(ctx, c, side.Other(), work); whole {
			return true, err
		}
	}
	if !guarded || err != nil {
		return stands, err
	}
	if unasked, err := m.takesBackUnasked(c, work); !unasked {
		return stands, err
	}
	return true, m.markTakenOut(ctx, c, work, m.markIfInBase)
}

// markRepeatedRefusals is for two reviews that turn the same rows down. They take those out by one and the same commit, so
// both sides may have that already. The second refusal is a decision all the same, and meets a choice to have the work.
func (m Merge) markRepeatedRefusals(ctx context.Context, review *history.Commit, side record.Side) error {
	parents, err := m.Graph.LoadAll(review.Parents[1:])
	for i := 0; i < len(parents) && err == nil; i++ {
		if parents[i].TurnsDown() {
			err = m.markIfRepeated(ctx, parents[i], side)
		}
	}
	return err
}

func (m Merge) markIfRepeated(ctx context.Context, refusal *history.Commit, side record.Side) error {
	if repeated, err := m.Common.Contains(refusal); !repeated {
		return err
	}
	work, err := m.takenOutBy(refusal)
	if err != nil {
		return err
	}
	var unaware []*history.Commit
	for _, c := range m.Commits[side.Other()] {
		if aware, err := m.Graph.IsAncestor(refusal, c); err != nil {
			return err
		} else if !aware {
			unaware = append(unaware, c)
		}
	}
	if chose, err := m.chose(unaware, refusal, work); !chose {
		return err
	}
	return m.markTakenOut(ctx, refusal, work, m.markAlways)
}

// takenOutBy returns the commits of which one takes out some or all.
func (m Merge) takenOutBy(c *history.Commit) ([]*history.Commit, error) {
	if h := c.Holding(); h != nil {
		return m.Graph.BacklogOf(h)
	}
	return m.Graph.Rejected(c)
}

// markIfChosen marks the work that a commit turns down, if one side chose some of it. That is the commits which the side
// still shows. Of those that it never had, or that a split has since taken back, it is only what it has decided about. A side that chose none
// of it may still have decided about all of a table or a row in which the work wrote.
func (m Merge) markIfChosen(ctx context.Context, c *history.Commit, side record.Side, work []*history.Commit) (some, whole bool, err error) {
	chose, err := m.chose(m.Commits[side], c, work)
	var shown []*history.Commit
	if chose {
		shown, err = shownBy(m.Graph, m.Graph.Ancestry(m.Heads[side]), work)
	}
	if whole = len(shown) > 0; whole && err == nil {
		err = m.markTakenOut(ctx, c, shown, m.markAlways)
	}
	if len(shown) == len(work) && whole || err != nil {
		return true, true, err
	}
	if !chose && m.isBeingTurnedDown(c) {
		return false, false, nil
	}
	marked, err := m.markDecided(ctx, c, side, work, chose)
	return whole || chose && marked, whole, err
}

// markDecided marks the places of some work about which a side has decided, and reports whether there are any. Unless
// the side chose the work, only a decision about all of a table or a row counts, or one that may keep the work.
func (m Merge) markDecided(ctx context.Context, c *history.Commit, side record.Side, work []*history.Commit, chose bool) (some bool, err error) {
	decided, errAnswers := m.answersBy[side]()
	catalog, errCatalog := m.Base.Catalog(m.Graph)
	if err := errors.Join(errAnswers, errCatalog); len(decided) == 0 || err != nil {
		return false, err
	}
	toBase := rowops.NewConverters(catalog)
	err = m.markTakenOut(ctx, c, work, func(ctx context.Context, w write) error {
		d, ok := w.In(toBase)
		whole := ok && decided.coverWhole(d)
		if !ok || !decided.cover(d) {
			return nil
		}
		if !chose && !whole {
			if kept, err := m.mayKeep(decided, d, work); !kept {
				return err
			}
		}
		some = true
		w.Existence = w.Existence || whole && w.Keys != nil // the answer may have brought back a row that the base lacks
		return m.markAlways(ctx, w)
	})
	return some, err
}

// mayKeep reports whether any answer at a place may have kept some held work there.
func (m Merge) mayKeep(decided answers, d bases.Doubt, work []*history.Commit) (bool, error) {
	for _, at := range (Place{Doubt: d}).spots() {
		for _, p := range decided[at] {
			if p.Column != d.Column || len(p.Commit.Parents) != 2 || p.Answer.IsConsequence() {
				continue
			}
			if kept, err := m.drawsOn(p, work); kept || err != nil {
				return kept, err
			}
		}
	}
	return false, nil
}

// drawsOn reports whether an answer may have taken its value from a side that went on with some work, unaware of its hold.
func (m Merge) drawsOn(p Place, work []*history.Commit) (had bool, err error) {
	sides := p.Commit.Parents
	switch take := rowops.TextOf(p.Answer.Get("take")); {
	case p.Answer.Amended:
	case take == record.Ours.String():
		sides = sides[:1]
	case take == record.Theirs.String():
		sides = sides[1:]
	}
	for i := 0; i < len(work) && !had && err == nil; i++ {
		if work[i].WaitsForReview() {
			had, err = m.anyWentOn(sides, work[i])
		}
	}
	return had, err
}

// shownBy returns those of some commits that a side shows.
func shownBy(g *history.Graph, own *history.Ancestry, work []*history.Commit) (shown []*history.Commit, err error) {
	for i := 0; i < len(work) && err == nil; i++ {
		var shows bool
		if shows, err = showsAny(g, own, work[i:i+1]); shows {
			shown = append(shown, work[i])
		}
	}
	return shown, err
}

// isBeingTurnedDown reports whether a commit is the one by which this very review leaves a rule's rows out. Its curator
// has seen all that ours has decided, though the commit doesn't follow that.
func (m Merge) isBeingTurnedDown(c *history.Commit) bool {
	return m.Guarded && c.Hash == m.Heads[record.Theirs].Hash && c.Holding() != nil
}

// chose reports whether any of some commits is a merge that somebody asked for or settled, and ended with some of the work
// that another commit takes out or holds.
func (m Merge) chose(commits []*history.Commit, about *history.Commit, work []*history.Commit) (bool, error) {
	for _, c := range commits {
		if len(c.Parents) > 1 && (c.IsChosen() || !c.Resolutions.IsZero()) && !c.TurnsDown() {
			shows, err := remember(&m.Memory.shown, [2]chunk.Hash{c.Hash, about.Hash}, func() (bool, error) {
				return showsAny(m.Graph, m.Graph.Ancestry(c), work)
			})
			if shows || err != nil {
				return shows, err
			}
		}
	}
	return false, nil
}

// takesBackUnasked reports whether both sides have any of the work that a commit takes out, and nobody has decided that.
func (m Merge) takesBackUnasked(c *history.Commit, work []*history.Commit) (bool, error) {
	var common []*history.Commit
	for _, own := range work {
		if has, err := m.Common.Contains(own); err != nil {
			return false, err
		} else if has {
			common = append(common, own)
		}
	}
	if len(common) == 0 {
		return false, nil
	}
	settled, err := m.wasSettled(c, common)
	return !settled && err == nil, err
}

// wasSettled reports whether a merge of theirs has asked about a commit already, between it and a parent with all of
// some work. Whatever it still takes out of that work has been decided.
func (m Merge) wasSettled(c *history.Commit, work []*history.Commit) (bool, error) {
	for _, merge := range m.Commits[record.Theirs] {
		if !merge.AskedAbout(c) {
			continue
		}
		for _, h := range merge.Parents {
			parent, err := m.Graph.Load(h)
			if err != nil {
				return false, err
			}
			lacked, err := m.Graph.Ancestry(parent).Missing(work...)
			if err != nil {
				return false, err
			}
			if has, err := m.Graph.IsAncestor(c, parent); len(lacked) == 0 && !has || err != nil {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// markTakenOut marks the work that a commit takes out: what it puts back, or what each of some rejected commits wrote.
func (m Merge) markTakenOut(ctx context.Context, c *history.Commit, rejected []*history.Commit, mark marking) (err error) {
	if c.Holding() != nil {
		tip, err := m.Graph.Load(c.Parents[0])
		if err != nil {
			return err
		}
		return m.eachChange(ctx, c, tip, mark)
	}
	for i := 0; i < len(rejected) && err == nil; i++ {
		err = m.eachWrite(ctx, rejected[i], mark)
	}
	return err
}
