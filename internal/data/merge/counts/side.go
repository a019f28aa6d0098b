package counts

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// Work is what leads from the base to one side. Whatever it doesn't tell counts as having set the cell.
type Work struct {
	// Commits are those that the side has and the base lacks. Undone are those that only the base has, as in a revert.
	Commits, Undone []*history.Commit
	// Heads may be given in place of Commits, for a side that may be long, or that many comparisons share.
	Heads, Bases []*history.Commit
	// Known is the ancestry of the Heads.
	Known *history.Ancestry
	// Facts were recorded with its uncommitted changes, and Catalog declares their tables.
	Facts   history.Fields
	Catalog *table.Catalog
}

// A side is Work that the book has read. If it has Heads, its Commits are only those that tell of counts.
type side struct {
	Work
	gained, lost span
	// withHeld is the Commits and the held work that they write again, once that is needed.
	withHeld []*history.Commit
	// written holds, for the columns that were asked about, what writtenRows returns.
	written map[writeSearch]map[string]bool
	// writers holds, for those that were asked about, what writersOf returns.
	writers map[*table.Column]*writers
	// restoredRows holds, for those that were asked about, the keys of the rows in which a restore or a revert changed them.
	restoredRows map[returnSearch]map[string]bool
	// revivedRows has the rows that its answers brought back. It is nil until one is asked about.
	revivedRows map[tableRow]bool
	// factsNumber is the book's number for the Facts, or -1.
	factsNumber int
}

// A writeSearch is a column whose written rows are sought, and whether the commits of splits count as writes.
type writeSearch struct {
	column     *table.Column
	withSplits bool
}

// A returnSearch is a column whose rows are sought that a restore, or else a revert, has changed.
type returnSearch struct {
	column   *table.Column
	byRevert bool
}

func (b *Book) side(work Work) (_ *side, err error) {
	s := &side{Work: work, written: map[writeSearch]map[string]bool{}, factsNumber: -1}
	s.writers = map[*table.Column]*writers{}
	s.restoredRows = map[returnSearch]map[string]bool{}
	if work.Heads != nil {
		s.Commits, err = b.finder.Between(telling(), b.graph.Ancestry(work.Bases...), work.Known)
	}
	if err == nil {
		s.gained, err = b.span(s.Commits)
	}
	if err != nil {
		return nil, err
	}
	if s.lost, err = b.span(work.Undone); err != nil {
		return nil, err
	}
	if Recorded(work.Facts) {
		number, err := b.readAdditions(work.Facts, work.Catalog, (*column).enterWorking)
		if err != nil {
			return nil, err
		}
		s.gained.add(number)
		s.factsNumber = number
	}
	return s, b.readOmissions()
}

// undoes reports whether the side lacks work that the base has, as theirs does in a revert.
func (s *side) undoes() bool { return len(s.Undone) > 0 }

// after returns the side's work that had heard of any of some commits, or of the held work that those write again.
func (s *side) after(commits []*history.Commit) (span, error) {
	book := s.gained.book
	work, err := book.graph.WorkIn(commits)
	if err != nil {
		return span{}, err
	}
	var later []*history.Commit
	for _, c := range s.Commits {
		known := book.graph.Ancestry(c)
		heard := false
		for i := 0; i < len(work) && !heard; i++ {
			if heard, err = known.Contains(work[i]); err != nil {
				return span{}, err
			}
		}
		if heard {
			later = append(later, c)
		}
	}
	informed, err := book.span(later)
	informed.add(s.factsNumber)
	return informed, err
}

// added returns the tally of the side's additions to a cell.
func (s *side) added(cell cellHistory) (tally, error) {
	total, err := s.gained.added(cell)
	if len(s.Undone) == 0 || err != nil {
		return total, err
	}
	undone, err := s.lost.added(cell)
	undone.sum = -undone.sum
	total.add(undone)
	return total, err
}

// has reports whether a test holds for any of the side's commits, or for the held work that they write again.
func (s *side) has(test func(*history.Commit) bool) bool {
	if s.withHeld == nil {
		s.addWithHeld(s.Commits, map[chunk.Hash]bool{})
	}
	return slices.ContainsFunc(s.withHeld, test)
}

// addWithHeld lists some commits and the work that they write again, however often that has been held.
func (s *side) addWithHeld(commits []*history.Commit, listed map[chunk.Hash]bool) {
	for _, c := range commits {
		if listed[c.Hash] {
			continue
		}
		listed[c.Hash] = true
		s.withHeld = append(s.withHeld, c)
		if c.WaitsForReview() {
			s.addWithHeld(s.gained.book.backlogs[c.Hash], listed)
		}
	}
}

// addsTo reports whether any of the side's work has additions to a cell's column.
func (s *side) addsTo(cell Cell) bool {
	isTo := func(f history.Field) bool {
		return isAdded(f) && table.ID(f.Bytes) == cell.Table.Columns[cell.Column].ID
	}
	return slices.ContainsFunc(s.Facts, isTo) || s.has(func(c *history.Commit) bool { return slices.ContainsFunc(c.Fields, isTo) })
}

// turnedDownSharedWork reports whether this side has left out, in a cell, a commit that the base has: by a decision,
// or by a hold that is among the omissions which stand.
func (s *side) turnedDownSharedWork(cell cellHistory, standing []omission) (bool, error) {
	decisions := slices.DeleteFunc(s.gained.omissionsIn(cell), func(o omission) bool { return !o.decided })
	holds := slices.DeleteFunc(standing, func(o omission) bool { return o.by.Holding() == nil || o.by.WaitsForReview() })
	for _, o := range append(decisions, holds...) {
		left, err := o.left()
		var own bool
		if err == nil {
			own, err = s.hasAll(left)
		}
		if !own {
			return true, err
		}
	}
	return false, nil
}

// hasAll reports whether some ancestors of the side are all its own.
func (s *side) hasAll(commits []*history.Commit) (bool, error) {
	shared := s.gained.book.graph.Ancestry(s.Bases...)
	for _, c := range commits {
		if has, err := shared.Contains(c); has || err != nil {
			return false, err
		}
	}
	return true, nil
}

// editing returns those of the side's commits that may have edited a table.
func (s *side) editing(l *table.Layout) ([]*history.Commit, error) {
	if s.Heads == nil {
		return s.Commits, nil
	}
	return s.gained.book.graph.Ancestry(s.Bases...).MissingOf(history.Editing(history.RefTo(l)).Or(history.Tagged(history.TagHolding)), s.Heads...)
}

// wrote reports whether anything but a merge and its decisions may have changed a cell on this side.
func (s *side) wrote(ctx context.Context, toMerged *rowops.Converters, cell Cell, withSplits bool) (_ bool, err error) {
	search := writeSearch{&cell.Table.Columns[cell.Column], withSplits}
	written, ok := s.written[search]
	if !ok {
		if written, err = s.writtenRows(ctx, toMerged, cell, withSplits); err != nil {
			return false, err
		}
		s.written[search] = written
	}
	wrote := func(row *table.Row) bool { return row != nil && written[string(row.Key())] }
	return written == nil || slices.ContainsFunc(cell.Rows[:], wrote), nil
}

// wentBack reports whether a restore, or else a revert, has changed a cell on this side.
func (s *side) wentBack(ctx context.Context, toMerged *rowops.Converters, cell Cell, byRevert bool) (bool, error) {
	g := s.gained.book.graph
	search := returnSearch{&cell.Table.Columns[cell.Column], byRevert}
	if s.restoredRows[search] == nil {
		keys := map[string]bool{}
		work, err := g.WorkIn(s.Commits)
		for _, c := range work {
			if c.Fields.WentBack() && c.Restores() != byRevert && err == nil {
				err = addWritten(ctx, keys, g, c, toMerged, cell)
			}
		}
		if errors.Is(err, table.ErrRekey) {
			return true, nil
		}
		if err != nil {
			return false, err
		}
		s.restoredRows[search] = keys
	}
	keys := s.restoredRows[search]
	return slices.ContainsFunc(cell.Rows[:], func(row *table.Row) bool { return row != nil && (keys[string(row.Key())] || keys[row.ID().First]) }), nil
}

// writtenRows returns the keys of the rows in which people changed a cell's column, or nil if those can't be told.
func (s *side) writtenRows(ctx context.Context, toMerged *rowops.Converters, cell Cell, withSplits bool) (map[string]bool, error) {
	if s.Catalog != nil || slices.ContainsFunc(s.Commits, func(c *history.Commit) bool { return editedByHand(c) && len(c.Parents) == 1 }) {
		return nil, nil
	}
	commits, err := s.editing(cell.Table)
	if err != nil {
		return nil, err
	}
	written := map[string]bool{}
	for _, c := range commits {
		if len(c.Parents) > 1 && c.Holding() == nil && !editedByHand(c) || c.Holding() != nil && !withSplits {
			continue
		}
		err := addWritten(ctx, written, s.gained.book.graph, c, toMerged, cell)
		if errors.Is(err, table.ErrRekey) {
			return nil, nil
		}
		if err != nil {
			return nil, err
		}
	}
	return written, nil
}

// editedByHand reports whether a commit that decides may also have changed a count by other means.
func editedByHand(c *history.Commit) bool {
	return decides(c) && !c.TurnsDown() && len(c.Fields.Tagged(history.TagOnlyDecided)) == 0
}

// addWritten adds the rows in which a commit changed a cell's column, but for those that are as its answers left them.
func addWritten(ctx context.Context, written map[string]bool, g *history.Graph, c *history.Commit, toMerged *rowops.Converters, cell Cell) error {
	delta, err := g.OwnDelta(ctx, c)
	for _, t := range delta.Tables {
		to := toMerged.From(t.To)
		if to == nil || to.To.Name != cell.Table.Name || err != nil {
			continue
		}
		changes := t.Rows
		if column := to.Sources[cell.Column]; column >= 0 && decides(c) {
			changes = withoutAnswers(g, c, t, column)
		}
		err = addKeys(written, to.To, cell.Column, rowops.ConvertChanges(to, changes))
	}
	return err
}

// withoutAnswers yields a commit's changes to a table, but for the rows in which one of its answers gave a column its value.
func withoutAnswers(g *history.Graph, c *history.Commit, t table.TableDelta, column int) tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		answered := map[string]bool{}
		for r, err := range record.Resolutions(g, c) {
			if err != nil {
				yield(tree.Change{}, err)
				return
			}
			if rowops.TextOf(r.Get("column_name")) == t.To.Columns[column].Name && rowops.TextOf(r.Get("kind")) == record.Cell.String() {
				answered[string(r.RowPlace())] = !r.Amended
			}
		}
		for change, err := range t.Rows {
			if (err != nil || !answered[string(record.RowPlace(t.To.Name, change.Key))]) && !yield(change, err) {
				return
			}
		}
	}
}

func addKeys(keys map[string]bool, l *table.Layout, column int, changes tree.Changes) error {
	reader := rowops.NewChangeReader(l)
	for change, err := range changes {
		was, now, err := reader.Read(change, err)
		if err != nil {
			return err
		}
		if now == nil || rowops.Wrote(was, now, column) {
			keys[string(change.Key)] = true
		}
	}
	return nil
}
