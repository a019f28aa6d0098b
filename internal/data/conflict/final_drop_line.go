package conflict

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// A dropLine is the history of a side that has dropped something, since it parted from the other.
type dropLine struct {
	graph    *history.Graph
	meetings merge.Meetings
	// heads has one for each earlier source too, if the side is ours.
	heads, commits []*history.Commit
	// shared is the other side's history.
	shared *history.Ancestry
}

func (o *Open) dropLineOf(source int, side Side) (dropLine, error) {
	past, err := o.pastsAgainst(source)
	if err != nil {
		return dropLine{}, err
	}
	line := dropLine{graph: o.graph, meetings: past.meetings, heads: past.heads[side]}
	line.shared = o.graph.Ancestry(past.heads[side.Other()]...)
	line.commits, err = line.shared.Missing(line.heads...)
	return line, err
}

// endingsOf returns the drops of something, and the merges by which other lines of work lost it. Those lack the work
// that was turned down, which nobody misses.
func (l dropLine) endingsOf(d dropped) (drops, merges []history.Ending, err error) {
	drops, errDrops := l.graph.DropsIn(l.commits, l.shared, d.isIn)
	merges, err = l.graph.EchoesIn(l.commits, l.shared, d.isIn)
	return drops, slices.DeleteFunc(merges, history.Ending.IsTurnedDown), errors.Join(errDrops, err)
}

// lostWorkIn reports whether the line has lost a version of something with work that the other side lacks. A head that still
// has it counts too, if it is lost only in the open merge or in uncommitted work.
func (l dropLine) lostWorkIn(ctx context.Context, d dropped, inOpenMerge bool) (bool, error) {
	drops, merges, err := l.endingsOf(d)
	endings := slices.Concat(drops, merges)
	if inOpenMerge || len(endings) == 0 {
		endings = append(endings, seq.Map(l.heads, func(c *history.Commit) history.Ending { return history.Ending{Before: c} })...)
	}
	lost := false
	for i := 0; i < len(endings) && !lost && err == nil; i++ {
		lost, err = l.hasWork(ctx, endings[i], d)
	}
	return lost, err
}

// hasWork reports whether an ending found something otherwise than the other side has heard of it.
func (l dropLine) hasWork(ctx context.Context, e history.Ending, d dropped) (bool, error) {
	last, errLast := l.graph.Snapshot(ctx, e.Before)
	ancestors, err := l.graph.BasesOf(e, l.shared)
	if err := errors.Join(errLast, err); err != nil || !d.isIn(last.Catalog) {
		return false, err
	}
	base, err := l.meetings.Base(ctx, ancestors)
	if err != nil {
		return false, err
	}
	heard, err := base.Snapshot(ctx, l.graph)
	if err != nil {
		return false, err
	}
	delta, err := table.Diff(ctx, heard, last)
	own, column := d.in(last.Catalog)
	at := slices.IndexFunc(delta.Tables, func(t table.TableDelta) bool { return t.To == own })
	if at < 0 || err != nil {
		return false, err
	}
	return writesIn(delta.Tables[at], column)
}

// writesIn reports whether some changes give a row a new value in a column or, for -1, change any row.
func writesIn(t table.TableDelta, column int) (bool, error) {
	for change, err := range table.DiffByID(t.Rows) {
		if err != nil || column < 0 {
			return err == nil, err
		}
		was, errWas := rowops.Decode(t.To, change.OldKey, change.Old)
		now, err := rowops.Decode(t.To, change.NewKey, change.New)
		if err := errors.Join(errWas, err); err != nil {
			return false, err
		}
		if now != nil && (was == nil && !now[column].IsNull() || was != nil && !was[column].Equal(now[column])) {
			return true, nil
		}
	}
	return false, nil
}

// lastStepsOf returns those by which something left the shared tables. They are the answers that accepted its drop over
// landed work, if there are any.
func (l dropLine) lastStepsOf(ctx context.Context, d dropped) (accepting []history.Ending, _ error) {
	drops, merges, err := l.endingsOf(d)
	for _, e := range merges {
		if e.After.Resolutions.IsZero() {
			continue
		}
		if lost, err := l.hasWork(ctx, e, d); err != nil {
			return nil, err
		} else if lost {
			accepting = append(accepting, e)
		}
	}
	switch {
	case len(accepting) > 0:
		return accepting, err
	case len(drops) > 0:
		return drops, err
	}
	return merges, err
}

// revertsOf returns the reverts of those, for something and then the parents that it needs. The parents' come first, and
// bring back with them all tables that left in the same step. A column comes back by itself, so that the other work of its
// step stands. There are none if a step has also ended or moved a parent, since what it dropped can't then go back alone.
func (l dropLine) revertsOf(ctx context.Context, needed []dropped) (reverts []Revert, _ error) {
	isBack := make([]bool, len(needed))
	for n, d := range slices.Backward(needed) {
		if isBack[n] {
			continue
		}
		steps, err := l.lastStepsOf(ctx, d)
		if err != nil {
			return nil, err
		}
		for _, step := range steps {
			before, errBefore := l.graph.Snapshot(ctx, step.Before)
			after, err := l.graph.Snapshot(ctx, step.After)
			if err := errors.Join(errBefore, err); err != nil {
				return nil, err
			}
			was := newReader(before)
			if moved, err := d.hasOtherParents(ctx, was, was, newReader(after), true); moved || err != nil {
				return nil, err
			}
			reverts = append(reverts, revertOf(step, d.namesToRevert(before.Catalog, after.Catalog, needed, isBack)...))
		}
	}
	return reverts, nil
}

// namesToRevert returns its own name if it is a column, or else those of the needed tables that only the first of two catalogs
// has. It marks these in isBack.
func (d dropped) namesToRevert(before, after *table.Catalog, needed []dropped, isBack []bool) (names []string) {
	if name, isColumn := d.lostBetween(before, after); isColumn {
		return []string{name}
	}
	for i, other := range needed {
		if name, isColumn := other.lostBetween(before, after); name != "" && !isColumn {
			names = append(names, name)
			isBack[i] = true
		}
	}
	return names
}
