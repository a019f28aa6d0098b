package remote

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"tabletrail/internal/bucket"
	"tabletrail/internal/remote/format"
)

// Joined files are found by listing, so the host may hold any number for one stretch, or none, and some from a log
// that it has lost since. A cover is those that a reader takes.

// ListJoined returns the joined files of v's database that end between two generations, and maybe others.
func (client *Client) ListJoined(ctx context.Context, v *View, first, last uint64) ([]format.Joined, error) {
	listing, err := client.listJoinedFolder(ctx, v, first, last)
	return joinedIn(listing), err
}

// listJoinedFolder lists those files, and their pledges. Beside an error it returns the parts that it could list.
func (client *Client) listJoinedFolder(ctx context.Context, v *View, first, last uint64) (all bucket.Listing, err error) {
	prefixes := format.JoinedPrefixes(v.Identity, first, last)
	parts := make([]bucket.Listing, len(prefixes))
	group, ctx := errgroup.WithContext(ctx)
	for i, prefix := range prefixes {
		group.Go(func() (err error) {
			parts[i], err = client.Bucket.List(ctx, prefix)
			return err
		})
	}
	err = group.Wait()
	for _, part := range parts {
		all = bucket.Listing{Files: append(all.Files, part.Files...), Now: part.Now}
	}
	return all, err
}

func joinedIn(listing bucket.Listing) (files []format.Joined) {
	for _, f := range listing.Files {
		if j, ok := format.ParseJoined(f); ok {
			files = append(files, j)
		}
	}
	return files
}

func byStart(a, b format.Joined) int {
	return cmp.Or(cmp.Compare(a.After.Generation, b.After.Generation), slices.Compare(a.Sum[:], b.Sum[:]))
}

// Cover returns, in order, a few of the files, which cover all that they can of v's log after a generation. Each is of
// that very log.
func (client *Client) Cover(ctx context.Context, v *View, files []format.Joined, after uint64) ([]format.Joined, error) {
	return client.coverOf(ctx, v, files, func(files []format.Joined) []format.Joined { return cheapCover(files, after) })
}

// coverOf is Cover that leaves the choice to a function, which gets the files in the order of their starts.
func (client *Client) coverOf(ctx context.Context, v *View, files []format.Joined, choose func([]format.Joined) []format.Joined) ([]format.Joined, error) {
	files = slices.DeleteFunc(slices.Clone(files), func(j format.Joined) bool { return !client.mayUse(j) || !mayBeOf(v.Manifest, j) })
	slices.SortFunc(files, byStart)
	for {
		cover := choose(files)
		strangers, err := client.notInLog(ctx, v, cover)
		if len(strangers) == 0 || err != nil {
			return cover, err
		}
		files = slices.DeleteFunc(files, func(j format.Joined) bool { return slices.Contains(strangers, j) })
	}
}

func (client *Client) mayUse(j format.Joined) bool {
	_, unusable := client.unusable.Load(j.Sum)
	return !unusable && j.Size > 0 && j.Size <= format.MaxJoined
}

// mayBeOf reports whether a joined file may stand for a part of m's log. A recovery changes records and keeps their
// ids, so a file of a former identity can't.
func mayBeOf(m *format.Manifest, j format.Joined) bool {
	return j.Identity == m.Identity && j.Last.Generation <= m.Generation
}

// cheapCover is fewestCovering, but spares a reader a large file of which it lacks only the end.
func cheapCover(files []format.Joined, covered uint64) (cover []format.Joined) {
	for _, j := range fewestCovering(files, covered) {
		cover = append(cover, cheapestEnd(j, files, covered)...)
		covered = j.Last.Generation
	}
	return cover
}

// fewestCovering chooses among files that are in the order of their starts.
func fewestCovering(files []format.Joined, covered uint64) (cover []format.Joined) {
	for len(files) > 0 {
		start := max(covered, files[0].After.Generation)
		best := files[0]
		for ; len(files) > 0 && files[0].After.Generation <= start; files = files[1:] {
			if files[0].Last.Generation > best.Last.Generation {
				best = files[0]
			}
		}
		if best.Last.Generation > covered {
			cover = append(cover, best)
			covered = best.Last.Generation
		}
	}
	return cover
}

// notInLog returns files of a cover whose last record v's log doesn't have. If it returns none, the log has them all,
// since a file vouches for the one that ends where it starts.
func (client *Client) notInLog(ctx context.Context, v *View, cover []format.Joined) (strangers []format.Joined, err error) {
	found := make([]bool, len(cover))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(MostRequests)
	for i, j := range cover {
		if i+1 < len(cover) && cover[i+1].After == j.Last {
			found[i] = true
			continue
		}
		group.Go(func() (err error) {
			found[i], err = client.isInLog(ctx, v, j.Last)
			return err
		})
	}
	err = group.Wait()
	for i, j := range cover {
		if !found[i] {
			strangers = append(strangers, j)
		}
	}
	return strangers, err
}

func (client *Client) isInLog(ctx context.Context, v *View, place format.Mark) (bool, error) {
	found, err := client.placeAt(ctx, v, place)
	return found == place, err
}
