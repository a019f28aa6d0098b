package merge

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/merge/moves"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// Before format 4, an edit and another row under the same key left the same bytes. So no work of the other side goes unasked
// into such a row, or under it. Each cell in which the sides differ clashes, and so does each child that theirs has put there.
// To take one side in all gives that side's row, and to take each change gives what a merge of two edits would.

// TrustEdits has this merge, and all that start from it, take every such change for an edit. It is for making again what an
// earlier release has merged so.
func (mem *memory) TrustEdits() { mem.trustsEdits = true }

// retypedBy returns the rows of a table that a side may have replaced. Edits that are in no commit yet may have replaced any.
func (s *step) retypedBy(ctx context.Context, side Side, l *table.Layout) (moves.Retyped, error) {
	if s.joining || s.trustsEdits { // whoever merged those commits has had the say
		return moves.Retyped{}, nil
	}
	if s.version(side).Facts.Marks(history.TagUnmarked, "") {
		return moves.Retyped{All: true}, nil
	}
	past, err := s.pastOf(side)
	if err != nil {
		return moves.Retyped{}, err
	}
	return past.Retyped(ctx, l)
}

// mayBeTwoRows reports whether r.ourRow, and their change from was to now, may be to different rows.
func (r *rowMerger) mayBeTwoRows(was, now *table.Row) bool {
	isOneSided := func(i int) bool {
		return bytes.Equal(r.ourRow.Raw(i), was.Raw(i)) != bytes.Equal(now.Raw(i), was.Raw(i))
	}
	differs := func(i int) bool { return !bytes.Equal(r.ourRow.Raw(i), now.Raw(i)) }
	l := r.plan.Layout
	return slices.ContainsFunc(slices.Concat(r.retyped[Ours].Columns(l, was, r.ourRow), r.retyped[Theirs].Columns(l, was, now)), differs) &&
		slices.ContainsFunc(r.cells, isOneSided)
}

// unlessTwoRows makes a clash of the counts in column i, if they would add up in what may be two rows.
func (r *rowMerger) unlessTwoRows(outcome counts.Outcome, i int) counts.Outcome {
	if r.mayBeTwo && !outcome.Clashes && !outcome.Value.Equal(r.ourRow.Column(i)) {
		return counts.Outcome{Clashes: true, Adding: record.CanAdd}
	}
	return outcome
}

// doubtRetypedParents makes the base unknown in each such row to which the other side has given a child, and in those children of
// theirs. It then has the step start again.
func (s *step) doubtRetypedParents(ctx context.Context) error {
	if s.doubtsParents {
		return nil
	}
	doubts, err := s.doubtsInParents(ctx)
	if s.doubtsParents = doubts != nil; !s.doubtsParents || err != nil {
		return err
	}
	for _, base := range [...]*Version{&s.base, s.unexposed} {
		if base == nil {
			continue
		}
		marker := bases.NewMarker(s.graph, *base)
		errMark := marker.MarkAll(ctx, doubts)
		marked, err := marker.Base(ctx)
		if err := errors.Join(errMark, err); err != nil {
			return err
		}
		*base = marked
	}
	if err := s.compare(ctx); err != nil {
		return err
	}
	return errAgain
}

func (s *step) doubtsInParents(ctx context.Context) (doubts []bases.Doubt, _ error) {
	for _, link := range s.merged.Catalog().Links() {
		if link.Broken != nil || !s.planOf(link.Target).hasBase() {
			continue
		}
		for _, side := range [...]Side{Ours, Theirs} {
			parents, err := s.retypedParents(ctx, side, link)
			if len(parents) > 0 && err == nil {
				doubts, err = s.appendNewChildren(ctx, doubts, side.Other(), link, parents)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return doubts, nil
}

// retypedParents returns a doubt for each cell that a side changed in such a parent, by the values that children know it by.
func (s *step) retypedParents(ctx context.Context, side Side, link *table.Link) (map[string][]bases.Doubt, error) {
	l := link.Target
	retyped, err := s.retypedBy(ctx, side, l)
	if retyped.IsEmpty() || err != nil {
		return nil, err
	}
	changes, err := s.mergedChanges(ctx, s.planOf(l), side)
	if err != nil {
		return nil, err
	}
	parents := map[string][]bases.Doubt{}
	reader := rowops.NewChangeReader(l)
	for c, err := range changes {
		was, now, err := reader.Read(c, err)
		if err != nil {
			return nil, err
		}
		if !table.SameID(c.Old, c.New) {
			continue
		}
		for _, i := range retyped.Columns(l, was, now) {
			name := link.AsParent(was.Pick(link.TargetColumns))
			parents[name] = append(parents[name], bases.Doubt{Name: l.Name, Table: l, Keys: [][]byte{bytes.Clone(c.Key)}, Cells: bytes.Clone(c.Old), Column: i})
		}
	}
	return parents, nil
}

// appendNewChildren appends the doubts of those parents to which a side has given a child.
func (s *step) appendNewChildren(ctx context.Context, doubts []bases.Doubt, side Side, link *table.Link, parents map[string][]bases.Doubt) ([]bases.Doubt, error) {
	l := link.Child
	changes, err := s.mergedChanges(ctx, s.planOf(l), side)
	if err != nil {
		return nil, err
	}
	parentOf := func(row *table.Row) string {
		if row == nil || rowops.HasNull(row.Pick(link.ChildColumns)) || slices.ContainsFunc(row.Pick(link.ChildColumns), rowops.IsUnknown) {
			return ""
		}
		return link.AsParent(row.Pick(link.ChildColumns))
	}
	reader := rowops.NewChangeReader(l)
	for c, err := range changes {
		was, now, err := reader.Read(c, err)
		if err != nil {
			return nil, err
		}
		parent, isRetyped := parents[parentOf(now)]
		if !isRetyped || parentOf(was) == parentOf(now) && table.SameID(c.Old, c.New) {
			continue
		}
		doubts = append(doubts, parent...)
		parents[parentOf(now)] = nil
		if side == Ours {
			continue
		}
		d := bases.Doubt{Name: l.Name, Table: l, Keys: [][]byte{bytes.Clone(c.Key)}, Cells: bytes.Clone(c.New), Column: -1, Existence: true}
		if !table.SameID(c.Old, c.New) {
			doubts = append(doubts, d)
			continue
		}
		for _, d.Column = range link.ChildColumns {
			doubts = append(doubts, d)
		}
	}
	return doubts, nil
}
