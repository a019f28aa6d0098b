package conflict

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// A meeting is the base that the tables before a deletion share with some other work, and what merges their cells. It
// is older than the merge's own base if the deleter had not heard of that. It is also older than any work which both have
// in their histories, but which a hold has taken out of the row for one of them.
type meeting struct {
	base  *versionReader
	cells *counts.Comparison
}

type meetingKey struct {
	deleter        Side
	withKeeper     bool
	commits, holds string
	catalog        *table.Catalog
}

// meet returns the meeting, in one row, of the last of some endings with the other side, and with the earlier ones.
func (r *rescue) meet(ctx context.Context, l *table.Layout, row rowops.Row, endings ...ending) (meeting, error) {
	return r.meetWith(ctx, r.past.heads[r.deleter.Other()], l, row, endings)
}

// meetWith is meet, given the other side's heads. Without those, the endings meet only each other.
func (r *rescue) meetWith(ctx context.Context, keepers []*history.Commit, l *table.Layout, row rowops.Row, endings []ending) (meeting, error) {
	commits := seq.Map(endings, func(e ending) *history.Commit { return e.Before })
	holds, err := r.holdsOf(ctx, r.past.holds[r.deleter], l, row, endings)
	key := meetingKey{r.deleter, len(keepers) > 0, history.KeyOf(commits), history.KeyOf(slices.Concat(holds...)), r.editor.Catalog()}
	if known, ok := r.past.met[key]; ok || err != nil {
		return known, err
	}
	last := len(endings) - 1
	removed := merge.Line{Heads: commits[last:]}
	others := []merge.Line{{Heads: keepers}}
	for _, c := range commits[:last] {
		others = append(others, merge.Line{Heads: []*history.Commit{c}})
	}
	bases, err := r.findBases(&removed, others, holds)
	if err != nil {
		return meeting{}, err
	}
	var lines [3][]merge.Line
	lines[r.deleter] = []merge.Line{removed}
	lines[r.deleter.Other()] = others
	base, err := r.baseReader(ctx, bases)
	if err == nil {
		r.past.met[key] = meeting{base, r.past.meetings.Cells(lines, key.catalog)}
	}
	return r.past.met[key], err
}

// findBases returns the newest work that one line has in common with any of some others, and gives each line its bases.
func (r *rescue) findBases(removed *merge.Line, others []merge.Line, holds [][]*history.Commit) ([]*history.Commit, error) {
	var common []*history.Commit
	for i := range others {
		bases, err := r.graph.Ancestry(others[i].Heads...).Bases(removed.Heads...)
		for n := len(holds) - 1; n >= 0 && err == nil; n-- {
			bases, err = r.leaveOutHeld(holds[n], bases, removed, &others[i])
		}
		if err != nil {
			return nil, err
		}
		common = append(common, bases...)
	}
	bases, err := r.graph.Ancestry(common...).Bases(removed.Heads...)
	removed.Bases = append(removed.Bases, bases...)
	for i := range others {
		others[i].Bases = append(others[i].Bases, bases...)
	}
	return bases, err
}

// holdsOf returns those of some waiting commits that change a row, or have one of its endings.
// Each is followed by those in its backlog, newest first.
func (r *rescue) holdsOf(ctx context.Context, commits []*history.Commit, l *table.Layout, row rowops.Row, endings []ending) (holds [][]*history.Commit, err error) {
	for _, second := range commits {
		putBack, errBack := r.rowInCommit(ctx, second.Parents[0], l, row)
		held, errHeld := r.rowInCommit(ctx, second.Hash, l, row)
		backlog, errBacklog := r.backlogBehind(second)
		inner, err := r.holdsOf(ctx, backlog.holds, l, row, endings)
		if err := errors.Join(errBack, errHeld, errBacklog, err); err != nil {
			return nil, err
		}
		endsRow := slices.ContainsFunc(endings, func(e ending) bool { return cmp.Or(e.Hold, e.Again) != nil && backlog.has[e.After.Hash] })
		if endsRow || !held.Equal(putBack) || len(inner) > 0 {
			slices.Reverse(inner)
			holds = append(holds, append([]*history.Commit{second}, slices.Concat(inner...)...))
		}
	}
	return holds, nil
}

// A heldBacklog has the commits that were split. The holds are those of them that write held rows again.
type heldBacklog struct {
	has   map[chunk.Hash]bool
	holds []*history.Commit
}

func (r *rescue) backlogBehind(second *history.Commit) (heldBacklog, error) {
	if known, ok := r.past.behind[second.Hash]; ok {
		return known, nil
	}
	commits, err := r.graph.BacklogOf(second.Holding())
	if err != nil {
		return heldBacklog{}, err
	}
	has := map[chunk.Hash]bool{}
	for _, c := range commits {
		has[c.Hash] = true
	}
	r.past.behind[second.Hash] = heldBacklog{has, waitingAmong(commits)}
	return r.past.behind[second.Hash], nil
}

func waitingAmong(commits []*history.Commit) []*history.Commit {
	return slices.DeleteFunc(commits, func(c *history.Commit) bool { return !c.WaitsForReview() })
}

// leaveOutHeld takes the work of one of those out of the lines for which it still waits. If there are any, it returns older bases.
func (r *rescue) leaveOutHeld(hold, bases []*history.Commit, lines ...*merge.Line) ([]*history.Commit, error) {
	first, err := r.graph.Load(hold[0].Parents[0])
	if err != nil {
		return nil, err
	}
	if isShared, err := r.graph.Ancestry(bases...).Contains(first); isShared || err != nil {
		return bases, err
	}
	waits := false
	for _, line := range lines {
		own := r.graph.Ancestry(line.Heads...)
		hasFirst, errFirst := own.Contains(first)
		hasSecond, err := own.Contains(hold[0])
		if err := errors.Join(errFirst, err); err != nil {
			return nil, err
		}
		if hasFirst && !hasSecond {
			line.Bases = append(line.Bases, first)
			waits = true
		}
	}
	for i := 0; i < len(hold) && waits && err == nil; i++ {
		bases, err = r.graph.BasesWithout(bases, hold[i].Holding())
	}
	return bases, err
}

// baseReader returns a reader of the base that some nearest ancestors make.
func (r *rescue) baseReader(ctx context.Context, ancestors []*history.Commit) (*versionReader, error) {
	base, err := r.past.meetings.Base(ctx, ancestors)
	if err != nil {
		return nil, err
	}
	stored, err := storeVersion(base)
	if err != nil {
		return nil, err
	}
	return r.reader(ctx, stored)
}
