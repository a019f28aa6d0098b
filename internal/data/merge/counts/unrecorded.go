package counts

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// Before format 6, a commit didn't record its additions to an INTEGER, a REAL or a DECIMAL. So any change to those may be one.
const formatAddingToIntegers = 6

func mayHideAdditions(c *history.Commit) bool {
	return c.Stamp() < formatAddingToIntegers && c.Reverted().IsZero() || c.Fields.Marks(history.TagOldEdits, "")
}

// possibleChangesTo is changesTo, but takes two equal changes for additions if they may be.
func (c *Comparison) possibleChangesTo(ctx context.Context, cell Cell) (cellHistory, [3]change, error) {
	past, changes, err := c.changesTo(cell)
	isKnown := cell.Counter || changes[record.Ours].some || changes[record.Theirs].some
	if err != nil || isKnown || !cell.Values[record.Ours].Equal(cell.Values[record.Theirs]) {
		return past, changes, err
	}
	areTwo, err := c.mayBeTwoAdditions(ctx, cell)
	if areTwo {
		added := change{tally: tally{some: true, toInteger: true}, onlyAdds: true}
		changes = [3]change{record.Ours: added, record.Theirs: added}
	}
	return past, changes, err
}

// mayBeTwoAdditions is for a cell to which both sides gave one number. It reports whether each did so with a commit of its
// own, and one of those may hide an addition.
func (c *Comparison) mayBeTwoAdditions(ctx context.Context, cell Cell) (_ bool, err error) {
	if !allAmounts(cell.Values) || !cell.Table.MayCount(cell.Column) && !cell.Table.MayBeAmount(cell.Column) {
		return false, nil
	}
	ours, errOurs := c.sides[record.Ours].writersOf(cell)
	theirs, errTheirs := c.sides[record.Theirs].writersOf(cell)
	if err := errors.Join(errOurs, errTheirs); err != nil || !ours.mayHide && !theirs.mayHide {
		return false, err
	}
	ourCommits, errOurs := ours.inRow(ctx, c.book.graph, c.toMerged, cell)
	theirCommits, errTheirs := theirs.inRow(ctx, c.book.graph, c.toMerged, cell)
	onlyOurs, onlyTheirs := commitsWithout(ourCommits, theirCommits), commitsWithout(theirCommits, ourCommits)
	bothWrote := len(onlyOurs) > 0 && len(onlyTheirs) > 0
	return bothWrote && slices.ContainsFunc(slices.Concat(onlyOurs, onlyTheirs), mayHideAdditions), errors.Join(errOurs, errTheirs)
}

func commitsWithout(all, some []*history.Commit) []*history.Commit {
	return slices.DeleteFunc(slices.Clone(all), func(c *history.Commit) bool {
		return slices.ContainsFunc(some, func(other *history.Commit) bool { return other.Hash == c.Hash })
	})
}

// writers are the commits with which people may have changed one column on one side.
type writers struct {
	commits []*history.Commit
	// mayHide says that mayHideAdditions holds for one of them.
	mayHide bool
	// byKey is nil until it is needed.
	byKey map[string][]*history.Commit
}

func (s *side) writersOf(cell Cell) (*writers, error) {
	column := &cell.Table.Columns[cell.Column]
	if w := s.writers[column]; w != nil {
		return w, nil
	}
	commits, err := s.editing(cell.Table)
	if err == nil {
		commits, err = s.gained.book.graph.WorkIn(commits)
	}
	if err != nil {
		return nil, err
	}
	commits = slices.DeleteFunc(commits, func(c *history.Commit) bool { return len(c.Parents) != 1 || c.TurnsDown() })
	s.writers[column] = &writers{commits: commits, mayHide: slices.ContainsFunc(commits, mayHideAdditions)}
	return s.writers[column], nil
}

// inRow returns those that changed a cell.
func (w *writers) inRow(ctx context.Context, g *history.Graph, toMerged *rowops.Converters, cell Cell) (found []*history.Commit, _ error) {
	if w.byKey == nil {
		byKey := map[string][]*history.Commit{}
		for _, c := range w.commits {
			written := map[string]bool{}
			if err := addWritten(ctx, written, g, c, toMerged, cell); err != nil && !errors.Is(err, table.ErrRekey) {
				return nil, err
			}
			for key := range written {
				byKey[key] = append(byKey[key], c)
			}
		}
		w.byKey = byKey
	}
	for _, row := range cell.Rows {
		if row != nil {
			found = append(found, w.byKey[string(row.Key())]...)
		}
	}
	return found, nil
}
