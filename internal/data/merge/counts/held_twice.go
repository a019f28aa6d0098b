package counts

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/value"
)

// A host that was restored may split a sync a second time, and in another way, before it gets the first split back. If
// each side of a merge holds the same work, or each writes it again, that is one change and counts once.

// repeatedWork is the work that the splits of both sides are about, in one cell.
type repeatedWork struct {
	commits []*history.Commit
	// again says that both sides write it again. Otherwise both hold it.
	again bool
}

// findRepeated returns the work that both sides write again in a cell or, if there is none, that both hold there.
func (c *Comparison) findRepeated(changes [3]change) (repeated repeatedWork, err error) {
	ours, theirs := changes[record.Ours].omissions, changes[record.Theirs].omissions
	if len(ours) == 0 || len(theirs) == 0 {
		return repeated, nil
	}
	for _, again := range [...]bool{true, false} {
		own, err := c.book.workBehind(ours, again)
		if err != nil {
			return repeated, err
		}
		other, err := c.book.workBehind(theirs, again)
		if err != nil {
			return repeated, err
		}
		both := slices.DeleteFunc(own, func(commit *history.Commit) bool {
			return !slices.ContainsFunc(other, func(same *history.Commit) bool { return same.Hash == commit.Hash })
		})
		if len(both) > 0 {
			return repeatedWork{both, again}, nil
		}
	}
	return repeated, nil
}

// workBehind returns the work behind the first commits of splits among some omissions, or behind the second ones.
func (b *Book) workBehind(omissions []omission, again bool) (work []*history.Commit, err error) {
	for _, o := range omissions {
		if o.by.Holding() == nil || o.by.TurnsDown() || o.by.WaitsForReview() != again {
			continue
		}
		behind, known := b.behind[o.by.Hash]
		if !known {
			if behind, err = b.graph.WorkBehind(o.by); err != nil {
				return nil, err
			}
			b.behind[o.by.Hash] = behind
		}
		work = append(work, behind...)
	}
	return work, nil
}

// mergeRepeated decides a count in which both sides have repeated some work.
func (c *Comparison) mergeRepeated(ctx context.Context, cell Cell, repeated repeatedWork) (Outcome, error) {
	shared, err := c.book.span(repeated.commits)
	if err == nil {
		err = c.book.readOmissions()
	}
	if err != nil {
		return Outcome{}, err
	}
	past, err := c.locate(cell)
	if err != nil {
		return Outcome{}, err
	}
	once, err := shared.added(past)
	if err != nil {
		return Outcome{}, err
	}
	if !repeated.again {
		once.sum = -once.sum
	}
	repeaters := 0
	for _, s := range bothSides {
		added, err := c.sides[s].added(past.without(shared))
		if err != nil {
			return Outcome{}, err
		}
		if added.explains(cell.Values[record.Base], cell.Values[s]) { // it may have both held the work and written it again
			continue
		}
		added.add(once)
		if !added.explains(cell.Values[record.Base], cell.Values[s]) {
			return c.agreeOrClash(ctx, cell)
		}
		repeaters++
	}
	values := cell.Values
	if repeaters == len(bothSides) {
		values[record.Base] = value.Int(values[record.Base].Int() + once.sum)
	}
	if sum, fits := Sum(values); fits {
		return Outcome{Value: sum}, nil
	}
	return Outcome{Clashes: true, Adding: record.NoSum}, nil
}

// agreeOrClash is mergeRepeated for a count that additions don't explain, as when the repeated work set it.
func (c *Comparison) agreeOrClash(ctx context.Context, cell Cell) (_ Outcome, err error) {
	clashes := !cell.Values[record.Ours].Equal(cell.Values[record.Theirs])
	for i := 0; i < len(bothSides) && !clashes && err == nil; i++ {
		clashes, err = c.sides[bothSides[i]].wrote(ctx, c.toMerged, cell, false)
	}
	if clashes {
		return Outcome{Clashes: true, Adding: record.TookSide}, err
	}
	return Outcome{Value: cell.Values[record.Ours]}, err
}

// without returns a cell's history without the additions of a span.
func (h cellHistory) without(s span) cellHistory {
	all := slices.Concat(slices.Concat(h.lists...), h.single)
	rest := slices.DeleteFunc(all, func(a addition) bool { return a.by < len(s.has) && s.has[a.by] })
	return cellHistory{single: rest, omissions: h.omissions}
}
