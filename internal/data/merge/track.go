package merge

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/definitions"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
)

// Moves are recorded in terms of a table's key. They lead from the base's rows to a side's only if all of this holds:
//
//   - The table was there all along, with the base's key or with the merged one, and went from one to the other just once.
//   - It was not rebuilt in a way that left no record of which row is which.
//   - No row moved under any key but the merged one.
//   - Nobody took the table whole, and so left out work that the base has.
//
// Otherwise the side has lost track of the rows, and any that it changed may be any of the base's.

// keptTrack reports whether the moves lead from the base's rows to a side's.
func (s *step) keptTrack(ctx context.Context, p *tablePlan, side Side) (bool, error) {
	base := cmp.Or(s.rekeyed[p.Sides[Base].ID], p.Sides[Base])
	if p.Rekeyed && p.Layout.Keyless() || !hasKeyOf(p.Sides[Base], p.Sides[side]) || hidesAKey(base, p.Sides[side]) && !p.Rekeyed {
		return false, nil
	}
	commits, err := s.reshapersOf(side)
	if err != nil {
		return false, err
	}
	// With the identities of the base, any other key was taken back. A hold or a rejection takes the moves back with it, and a
	// revert or a restore may not.
	steady := !p.Rekeyed && base.ID == p.Sides[side].ID && base.Rekeyed == p.Sides[side].Rekeyed && !slices.ContainsFunc(commits, replacesATable)
	if !steady {
		if swapped, err := s.swappedInStranger(ctx, base, side); swapped || err != nil {
			return false, err
		}
		return s.followsKeys(commits, base, p.Layout, 1)
	}
	return s.followsKeys(slices.DeleteFunc(slices.Clone(commits), func(c *history.Commit) bool {
		return !c.Fields.WentBack() && len(c.Fields.Tagged(history.TagTookWhole)) == 0
	}), base, p.Layout, 0)
}

// lostTrackOf is the opposite of keptTrack, before the tables are planned. It says no to a table whose key the side changed.
func (s *step) lostTrackOf(ctx context.Context, side Side, l *table.Layout) (bool, error) {
	ref := history.RefTo(l)
	t := &definitions.Table{Layout: ref.In(s.catalogs[side])}
	t.Sides[Base] = ref.In(s.catalogs[Base])
	t.Sides[side] = t.Layout
	if !hasKeyOf(t.Sides[Base], t.Layout) {
		return false, nil
	}
	kept, err := s.keptTrack(ctx, &tablePlan{Table: t}, side)
	return !kept, err
}

// checkRevived is for a table that the base lacks, and that both sides have from one past, as when both brought it back. It
// gives up on that unless every version of it that they have had is of one making, with one key.
func (s *step) checkRevived(p *tablePlan) error {
	ours := p.Sides[Ours]
	if p.Sides[Base] != nil || p.Only != Base || !ours.CopyOf(p.Sides[Theirs]) {
		return nil
	}
	versions := []*table.Layout{p.Sides[Theirs]}
	for _, side := range [...]Side{Ours, Theirs} {
		commits, err := s.reshapersOf(side)
		for i := 0; i < len(commits) && err == nil; i++ {
			var now *table.Layout
			_, now, err = s.layoutsAround(commits[i], ours)
			versions = append(versions, now)
		}
		if err != nil {
			return err
		}
	}
	if slices.ContainsFunc(versions, func(l *table.Layout) bool { return l != nil && (l.ID != ours.ID || l.Rekeyed != ours.Rekeyed) }) {
		return s.giveUpOn(p)
	}
	return nil
}

// followsKeys reports whether some commits keep track of a table, and give it no more than a number of new keys.
func (s *step) followsKeys(commits []*history.Commit, base, merged *table.Layout, newKeys int) (bool, error) {
	for _, c := range commits {
		was, now, err := s.layoutsAround(c, base)
		if err != nil {
			return false, err
		}
		isEdit := len(c.Parents) == 1
		if isEdit && was != now && !hasKeyOf(was, now) {
			newKeys--
		}
		hasThirdKey := now != nil && !hasKeyOf(now, merged) && !hasKeyOf(now, base)
		if newKeys < 0 || hasThirdKey || isEdit && hidesAKey(was, now) {
			return false, nil
		}
		if lost, err := s.losesRows(c, base, merged, was, now); lost || err != nil {
			return false, err
		}
	}
	return true, nil
}

// losesRows reports whether a commit, which found a table as was and left it as now, lost track of its rows in another way
// than by changing its key.
func (s *step) losesRows(c *history.Commit, base, merged, was, now *table.Layout) (bool, error) {
	moved, errMoves := s.movesUnderOtherKey(c, merged, was, now)
	undone, err := s.undoesBase(c, base, was, now)
	return moved || undone, errors.Join(errMoves, err)
}

// replacesATable reports whether a commit took any table whole from another than its first parent.
func replacesATable(c *history.Commit) bool {
	return slices.ContainsFunc(c.Fields.Tagged(history.TagTookWhole), func(f history.Field) bool {
		_, take := record.ReadWholeAnswer(f)
		return take != Ours.String()
	})
}

// hasKeyOf reports whether two layouts are both there, and their keys have the same columns.
func hasKeyOf(a, b *table.Layout) bool {
	return a != nil && b != nil && (a == b || table.NewConverter(a, b).SameKeyColumns())
}

// hidesAKey reports whether a key has come and gone between two layouts, or the rows were copied without a trace.
func hidesAKey(was, now *table.Layout) bool {
	return was != nil && now != nil && was.Rekeyed != now.Rekeyed && (hasKeyOf(was, now) || now.IsUntraced())
}

// movesUnderOtherKey reports whether a commit has moves in one of a table's layouts that lacks the merged key.
func (s *step) movesUnderOtherKey(c *history.Commit, merged *table.Layout, layouts ...*table.Layout) (bool, error) {
	spaces, err := s.graph.Env.MovedSpaces(c.Fields.Moves())
	return slices.ContainsFunc(layouts, func(l *table.Layout) bool {
		return l != nil && slices.Contains(spaces, l.KeySpace()) && !hasKeyOf(l, merged)
	}), err
}

// undoesBase reports whether a commit took a table whole, under any of its layouts, and left out work that the base has.
func (s *step) undoesBase(c *history.Commit, layouts ...*table.Layout) (bool, error) {
	for _, f := range c.Fields.Tagged(history.TagTookWhole) {
		if !slices.ContainsFunc(layouts, func(l *table.Layout) bool { return l != nil && l.ID == f.Table }) {
			continue
		}
		source, take := record.ReadWholeAnswer(f)
		at := slices.Index(c.Parents, source)
		if at < 1 || len(s.bases) == 0 || take == Base.String() { // a revert or an import has no such parent
			if take != Ours.String() {
				return true, nil
			}
			continue
		}
		parents, err := s.graph.LoadAll(c.Parents)
		if err != nil {
			return false, err
		}
		winners, losers := parents[:at], parents[at:at+1]
		if take != Ours.String() {
			winners, losers = losers, winners
		}
		if shared, err := s.baseHasAny(losers, winners); shared || err != nil {
			return shared, err
		}
	}
	return false, nil
}

// baseHasAny reports whether the base has work that some heads bring, and others lack.
func (s *step) baseHasAny(heads, others []*history.Commit) (bool, error) {
	shared, err := s.graph.Ancestry(s.bases...).Bases(heads...)
	if err != nil {
		return false, err
	}
	if lacked, err := s.graph.Ancestry(others...).Missing(shared...); len(lacked) > 0 || err != nil {
		return err == nil, err
	}
	return s.baseHasHeldWork(heads[0])
}

// baseHasHeldWork reports whether a commit writes held work again, of which the base has some without its hold.
func (s *step) baseHasHeldWork(c *history.Commit) (bool, error) {
	if !c.WaitsForReview() {
		return false, nil
	}
	base := s.graph.Ancestry(s.bases...)
	if hold, err := base.Find(c.Parents[0]); hold != nil || err != nil {
		return false, err
	}
	work, err := s.graph.WorkBehind(c)
	for i := 0; i < len(work) && err == nil; i++ {
		var has bool
		if has, err = base.Contains(work[i]); has {
			return true, nil
		}
	}
	return false, err
}

// layoutsAround returns a table as a commit found it and left it, or nil where it isn't.
func (s *step) layoutsAround(c *history.Commit, l *table.Layout) (was, now *table.Layout, err error) {
	after, err := s.graph.Catalog(c)
	if err != nil || len(c.Parents) == 0 {
		return nil, nil, err
	}
	parent, err := s.graph.Load(c.Parents[0])
	if err != nil {
		return nil, nil, err
	}
	before, err := s.graph.Catalog(parent)
	if err != nil {
		return nil, nil, err
	}
	return history.RefTo(l).In(before), history.RefTo(l).In(after), nil
}

// reshapersOf returns the commits of a side that may have lost track of a table. For a commit that writes held rows again,
// it returns the work behind that.
func (s *step) reshapersOf(side Side) (commits []*history.Commit, err error) {
	if s.reshapers[side] != nil {
		return s.reshapers[side], nil
	}
	commits, err = s.commitsOf(side, mayReshape())
	if err == nil {
		commits, err = s.graph.WorkIn(commits)
	}
	s.reshapers[side] = append([]*history.Commit{}, commits...)
	return commits, err
}

func mayReshape() history.Filter {
	return history.Reshaping().Or(history.Moving(), history.Tagged(history.TagTookWhole, history.TagRefilled, history.TagDerived))
}
