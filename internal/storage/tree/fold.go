package tree

import (
	"cmp"
	"context"
	"slices"
)

// journal/season.md has the trials behind these numbers.
const (
	// MostRuns bounds the trees that a read of a Layered must look in.
	MostRuns = 3
	// A batch gets a run of its own if the newest has leastRun entries, and mostRewritten for each of the batch's.
	leastRun      = 8 << 10
	mostRewritten = 4
	// foldSlices is how many key ranges Shrink chooses among.
	foldSlices = 32
)

// joinsAt says that the run at a position joins the one under it once that is only so many times as large.
var joinsAt = [MostRuns]int64{1: 2, 2: 8}

// ReadyFor returns the map to give a batch of so many scattered changes, so that they don't rewrite a much larger run.
func (l Layered) ReadyFor(changes int64) (Layered, error) {
	if l.Flat() || len(l.Runs) == MostRuns {
		return l, nil
	}
	size, err := sizeOf(l.Runs[len(l.Runs)-1])
	if size >= max(leastRun, mostRewritten*changes) {
		l = l.withNewRun()
	}
	return l, err
}

// Fold returns the map as one tree. It fails with ErrMismatch if a run doesn't fit what lies under it.
func (l Layered) Fold(ctx context.Context) (_ Tree, err error) {
	for len(l.Runs) > 1 && err == nil {
		l, err = l.joinNewest(ctx)
	}
	if l.Flat() || err != nil {
		return l.Base, err
	}
	return l.Base.Patch(ctx, l.Runs[0].changes(keyRange{}))
}

func (l Layered) joinNewest(ctx context.Context) (Layered, error) {
	under, newest := l.splitNewest()
	return under.Patch(ctx, newest.changes(keyRange{}))
}

// Shrink joins the runs that have grown alike, and folds part of the oldest into the base, so that at most most entries
// stay in runs. It takes the key ranges where that run is thickest. So when changes keep coming everywhere, the ranges
// take turns, and each call rewrites only a share of the base.
func (l Layered) Shrink(ctx context.Context, most int64) (Layered, error) {
	l, err := l.joinAlike(ctx, most)
	if err != nil {
		return l, err
	}
	size, err := sizeOf(l.Runs...)
	if err != nil || size <= most {
		return l, err
	}
	ranges, err := l.thickest(size - most)
	if err != nil {
		return l, err
	}
	base, err := l.Base.Patch(ctx, l.Runs[0].changes(ranges...))
	if err != nil {
		return l, err
	}
	oldest, err := l.Runs[0].without(ctx, ranges)
	return Layered{base, slices.DeleteFunc(append([]Run{oldest}, l.Runs[1:]...), Run.Empty)}, err
}

// joinAlike also leaves at most most entries outside the oldest run.
func (l Layered) joinAlike(ctx context.Context, most int64) (_ Layered, err error) {
	for len(l.Runs) > 1 && err == nil {
		last := len(l.Runs) - 1
		newest, newestErr := sizeOf(l.Runs[last])
		under, underErr := sizeOf(l.Runs[last-1])
		newer, newerErr := sizeOf(l.Runs[1:]...)
		if err := cmp.Or(newestErr, underErr, newerErr); err != nil || newest*joinsAt[last] < under && newer <= most {
			return l, err
		}
		l, err = l.joinNewest(ctx)
	}
	return l, err
}

// A slice is a range of keys, and how many entries the oldest run has in it.
type slice struct {
	keyRange
	entries int64
	chosen  bool
}

// thickest returns, in order, the fewest slices in which the oldest run has so many entries.
func (l Layered) thickest(entries int64) (ranges []keyRange, err error) {
	parts, err := l.slices()
	for _, part := range slices.SortedStableFunc(slices.Values(parts), func(a, b *slice) int { return cmp.Compare(b.entries, a.entries) }) {
		part.chosen = entries > 0
		entries -= part.entries
	}
	for _, part := range parts {
		if part.chosen {
			ranges = append(ranges, part.keyRange)
		}
	}
	return ranges, err
}

// slices cuts the keys into ranges that have equal shares of the base.
func (l Layered) slices() ([]*slice, error) {
	cuts, err := l.Base.Split(foldSlices)
	if err != nil {
		return nil, err
	}
	var parts []*slice
	var start []byte
	var before int64
	for _, end := range append(cuts, nil) {
		added, removed, err := l.Runs[0].ranks(end)
		if err != nil {
			return nil, err
		}
		parts = append(parts, &slice{keyRange: keyRange{start, end}, entries: added + removed - before})
		start = end
		before = added + removed
	}
	return parts, nil
}
