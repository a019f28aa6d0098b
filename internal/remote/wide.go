package remote

import (
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/bucket"
	"tabletrail/internal/remote/format"
)

// The end of the log is joined in small files, so that few packs are ever read one by one. A laptop that is days behind
// would rather have large ones, which take fewer requests and compress better. So every few small files are joined
// again, in a wide one, by the laptop that made the last of them.

const (
	// A group of small files is full at wideBytes, or at mostInGroup files.
	wideBytes   = 400 << 10
	mostInGroup = 8
	// groupSpan is after how many generations the groups start anew, so that laptops find the same ones in a short listing.
	groupSpan = 2048
	// requestBytes is how many bytes a reader would rather download than make one more request.
	requestBytes = 16 << 10
)

// JoinWide makes a wide file if this laptop's own joining, which ended at a generation, has filled a group.
func (joiner *Joiner) JoinWide(ctx context.Context, own uint64) error {
	v := joiner.client.Current()
	start := own - own%groupSpan
	files, err := joiner.client.ListJoined(ctx, v, start, own)
	if err != nil {
		return err
	}
	files = slices.DeleteFunc(files, func(j format.Joined) bool {
		return !mayBeOf(v.Manifest, j) || j.Last.Generation < start || j.Last.Generation > own
	})
	return joiner.Join(bucket.CanWait(ctx), slices.DeleteFunc(fullGroups(files), func(s Stretch) bool { return s.Last != own }), files...)
}

// partsOf returns, in order, those of the files that stand for records of a run, as far as they don't overlap.
func (joiner *Joiner) partsOf(r Run, files []format.Joined) (parts []format.Joined) {
	reached := r.After.Generation
	for _, j := range slices.SortedFunc(slices.Values(files), byStart) {
		endsInRun := slices.ContainsFunc(r.Records, func(rec *format.Record) bool { return rec.Mark() == j.Last })
		if j.After.Generation >= reached && endsInRun && joiner.client.mayUse(j) {
			parts = append(parts, j)
			reached = j.Last.Generation
		}
	}
	return parts
}

// fullGroups deals the files that contain no other into groups, and returns the stretches of those that are full.
func fullGroups(files []format.Joined) (groups []Stretch) {
	slices.SortFunc(files, func(a, b format.Joined) int {
		return cmp.Or(cmp.Compare(a.Last.Generation, b.Last.Generation), cmp.Compare(b.After.Generation, a.After.Generation))
	})
	var group []format.Joined
	reached := uint64(0)
	for _, j := range files {
		if j.After.Generation < reached {
			continue
		}
		reached = j.Last.Generation
		group = append(group, j)
		switch {
		case j.Size >= wideBytes*3/4: // it is wide enough by itself
			group = nil
		case len(group) == mostInGroup || sizeOf(group) >= wideBytes:
			groups = append(groups, Stretch{group[0].After.Generation + 1, reached})
			group = nil
		}
	}
	return groups
}

func sizeOf(files []format.Joined) (size int64) {
	for _, j := range files {
		size += j.Size
	}
	return size
}

// cheapestEnd returns what a reader that has the log up to a generation takes for the rest of a file's stretch: that
// file, or the small ones at its end. The files are in the order of their starts.
func cheapestEnd(wide format.Joined, files []format.Joined, covered uint64) []format.Joined {
	whole := []format.Joined{wide}
	if wide.After.Generation >= covered {
		return whole
	}
	within := slices.DeleteFunc(slices.Clone(files), func(j format.Joined) bool {
		return j.After.Generation <= wide.After.Generation || j.Last.Generation > wide.Last.Generation
	})
	parts := fewestCovering(within, covered)
	hasGap := slices.ContainsFunc(Gaps(parts, covered, wide.Last.Generation), func(s Stretch) bool { return s.First <= s.Last })
	if hasGap || sizeOf(parts)+int64(len(parts)-1)*requestBytes >= wide.Size {
		return whole
	}
	return parts
}
