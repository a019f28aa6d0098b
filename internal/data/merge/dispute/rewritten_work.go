package dispute

import (
	"context"
	"errors"
	"iter"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// Only work that has landed counts as having rewritten a place: not what is held, was turned down or has been reverted.

type rowChanges = iter.Seq2[table.RowChange, error]

// rowsByID yields what became of each row in a table's change, in other terms. It leaves out the keys that don't convert.
func rowsByID(to *table.Converter, t table.TableDelta) rowChanges {
	return table.DiffByID(rowops.Fitting(rowops.ConvertChanges(to, t.Rows)))
}

// landedChanges yields what such work of ours did to the table, at least in the commits that pass a filter.
func (s *rewriteSearch) landedChanges(ctx context.Context, filter history.Filter) rowChanges {
	return func(yield func(table.RowChange, error) bool) {
		work, holds, err := s.findWork(filter)
		for i := 0; i < len(work) && err == nil; i++ {
			if s.onlyDeletions && (!work[i].MayDelete() || !work[i].KeepsIDs()) {
				continue
			}
			s.writer = work[i]
			var delta table.Delta
			delta, err = s.graph.OwnDelta(ctx, work[i])
			for _, t := range delta.Tables {
				if !s.yieldUnheld(t, holds[work[i].Hash], s.withoutCascades(delta, yield)) {
					return
				}
			}
		}
		if err != nil {
			yield(table.RowChange{}, err)
		}
	}
}

// yieldUnheld yields a commit's changes if they are to the table, but for the rows that some splits have kept out.
func (s *rewriteSearch) yieldUnheld(t table.TableDelta, holds []hold, yield func(table.RowChange, error) bool) (more bool) {
	to := s.toOurs.From(t.To)
	if to == nil || to.To != s.ours.Layout || !to.SameKeyColumns() {
		return true
	}
	for c, err := range rowsByID(to, t) {
		held := false
		for i := 0; i < len(holds) && !held && err == nil; i++ {
			held, err = record.IsHeld(holds[i].reasons, t.To.Name, keyInBase(c))
			if held && holds[i].isSettled && err == nil {
				c, held, err = s.withoutOverruled(c)
			}
		}
		if !held && !yield(c, err) {
			return false
		}
	}
	return true
}

// A hold is the rows that a split has held, and whether those have been reviewed or withdrawn since.
type hold struct {
	reasons   tree.Tree
	isSettled bool
}

// withoutOverruled returns a held edit without the values that ours lacks, and whether that leaves nothing of it.
// A count stays beside other cells, since a different number may have the edit's addition in it.
func (s *rewriteSearch) withoutOverruled(edit table.RowChange) (_ table.RowChange, isVoid bool, err error) {
	ours, err := s.ourVersion(edit)
	if edit.Old == nil || edit.New == nil || err != nil {
		return edit, false, err
	}
	if ours.New == nil { // the row is surely gone only if nothing can have given it another key
		movers, err := s.graph.Ancestry(s.writer).MissingOf(history.Reshaping().Or(history.Moving()), s.heads...)
		return edit, !edit.Moved() && len(movers) == 0, err
	}
	l := s.ours.Layout
	was, errWas := rowops.Decode(l, edit.OldKey, edit.Old)
	written, errWritten := s.writtenColumns(edit)
	ours.OldKey, ours.Old = edit.NewKey, edit.New
	gone, err := s.writtenColumns(ours)
	err = errors.Join(errWas, errWritten, err)
	isVoid = true
	for _, i := range written {
		if !slices.Contains(gone, i) {
			isVoid = false
		} else if !s.isCount(i) && err == nil {
			edit.New, err = rowops.WithCell(l, rowops.Row{Key: edit.NewKey, Data: edit.New}, i, was[i])
		}
	}
	return edit, isVoid, err
}

// findWork returns our edits that pass a filter and stand, and for each the splits that have held rows of it.
func (s *rewriteSearch) findWork(filter history.Filter) (work []*history.Commit, holds map[chunk.Hash][]hold, err error) {
	work, err = s.common.MissingOf(filter, s.heads...)
	if len(work) == 0 || err != nil {
		return nil, nil, err
	}
	made, err := s.graph.WorkIn(work)
	if err != nil {
		return nil, nil, err
	}
	judges, err := s.common.MissingOf(history.Judging(history.Union(work, made)...).Or(history.Tagged(history.TagWentBack)), s.heads...)
	if err == nil {
		work, err = s.graph.Standing(history.Union(work, judges), s.heads...)
	}
	if err != nil {
		return nil, nil, err
	}
	holds = map[chunk.Hash][]hold{}
	open := history.OpenSplits(work)
	for _, first := range work {
		if first.Holding() == nil || first.WaitsForReview() {
			continue
		}
		behind, err := s.graph.WorkBehind(first)
		if err != nil {
			return nil, nil, err
		}
		for _, c := range behind {
			holds[c.Hash] = append(holds[c.Hash], hold{s.graph.Env.Trees.Open(first.Holding().Reasons), !slices.Contains(open, first)})
		}
	}
	if !s.withReviewed {
		return withoutReverted(work), holds, nil
	}
	reviewed, err := s.reviewedSince(work, holds)
	return append(withoutReverted(work), reviewed...), holds, err
}

// reviewedSince returns those of our commits that write rows again which the common history holds, and enters their holds.
// Each stands for the edits behind it: both sides have those commits, but only ours has what they did to the rows.
func (s *rewriteSearch) reviewedSince(commits []*history.Commit, holds map[chunk.Hash][]hold) (reviewed []*history.Commit, err error) {
	reverted := history.RevertedAmong(commits)
	for _, second := range commits {
		if !second.WaitsForReview() || reverted[second.Hash] {
			continue
		}
		edits, err := s.commonEditsBehind(second, reverted)
		if err != nil {
			return nil, err
		}
		if len(edits) == 0 {
			continue
		}
		reviewed = append(reviewed, second)
		holds[second.Hash] = []hold{{s.graph.Env.Trees.Open(second.Holding().Reasons), true}}
		for _, c := range edits {
			holds[second.Hash] = appendNewHolds(holds[second.Hash], holds[c.Hash])
		}
	}
	return reviewed, nil
}

// commonEditsBehind returns the edits behind a split whose first commit is common, but for those that are reverted.
func (s *rewriteSearch) commonEditsBehind(second *history.Commit, reverted map[chunk.Hash]bool) ([]*history.Commit, error) {
	first, err := s.graph.Load(second.Parents[0])
	if err != nil {
		return nil, err
	}
	if isCommon, err := s.common.Contains(first); !isCommon {
		return nil, err
	}
	behind, err := s.graph.WorkBehind(second)
	return slices.DeleteFunc(withoutReverted(behind), func(c *history.Commit) bool { return reverted[c.Hash] }), err
}

func appendNewHolds(holds, more []hold) []hold {
	for _, h := range more {
		isSame := func(other hold) bool {
			return other.reasons.Root() == h.reasons.Root() && other.isSettled == h.isSettled
		}
		if !slices.ContainsFunc(holds, isSame) {
			holds = append(holds, h)
		}
	}
	return holds
}

// withoutReverted returns the edits among some commits, which are given oldest first, but for those that are reverted.
// A revert or a restore is no edit: it only brings back what somebody else wrote.
func withoutReverted(commits []*history.Commit) (edits []*history.Commit) {
	reverted := history.RevertedAmong(commits)
	for _, c := range slices.Backward(commits) {
		if !reverted[c.Hash] && !c.Fields.WentBack() && len(c.Parents) == 1 && c.Holding() == nil {
			edits = append(edits, c)
		}
	}
	return edits
}
