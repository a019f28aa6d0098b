package upkeep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tabletrail/internal/bucket"
	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/pack"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// mend takes from the donor what a record with faults adds to those before, and reports whether the donor had it.
func (a *audit) mend(rec *format.Record, faults []error) (bool, error) {
	if len(faults) == 0 || a.donor == nil || a.broken > 0 || !a.donor.Holds(rec) {
		return false, nil
	}
	from := a.donor.Repo
	onHost, err := a.donor.OnHost(a.refs)
	if err != nil {
		return false, err
	}
	commits, err := addMoved(from.Graph, onHost, rec)
	if err != nil {
		return false, err
	}
	if err := copyCommits(from, a.client, commits); err != nil {
		return false, fmt.Errorf("this laptop's own copy: %w", err)
	}
	if !a.client.Holds(rec) {
		return false, nil
	}
	a.mended[rec.Generation] = commits
	return true, nil
}

// copyCommits copies commits, given oldest first, and their signatures to a client's database, which has their parents.
func copyCommits(from *repo.Repo, to *remote.Client, commits []*history.Commit) error {
	for name, err := range remote.SignedContentsOf(from.Graph, commits, false) {
		if err != nil {
			return err
		}
		data, err := from.Store.Get(name)
		if err != nil {
			return err
		}
		if err := to.PutAll([][]byte{data}); err != nil {
			return err
		}
	}
	return nil
}

// replacePacks rewrites the log so that each of these records names new packs, which hold the commits given for it.
// A file's name is never used twice, so the damaged files are simply left to cleanup. So is the snapshot.
func replacePacks(ctx context.Context, client *remote.Client, commits map[uint64][]*history.Commit) error {
	var change *rewrite
	parcels := map[uint64]remote.Parcel{}
	_, err := client.Amend(ctx, func(v *remote.View, _ history.Refs) (next *format.Manifest, err error) {
		_, err = client.RetryAfterCleanup(ctx, v, func(v *remote.View) (err error) {
			if next, err = client.Successor(ctx, v, &format.Record{}); err != nil {
				return err
			}
			if spliced, err := splice(ctx, client, next, change); spliced || err != nil {
				return err
			}
			for _, generation := range slices.Sorted(maps.Keys(commits)) {
				if parcels[generation], err = client.Ship(ctx, commits[generation], v.Epoch); err != nil {
					return err
				}
			}
			if change, err = rewriteWith(ctx, client, v.Manifest, repacked(parcels)); err == nil {
				_, err = splice(ctx, client, next, change)
			}
			return err
		})
		return next, err
	})
	return err
}

// repacked returns a function for rewriteWith that gives some records, by generation, new packs.
func repacked(parcels map[uint64]remote.Parcel) func(format.Record) *format.Record {
	return func(rec format.Record) *format.Record {
		p, ok := parcels[rec.Generation]
		if !ok {
			return nil
		}
		rec.Packs = p.Files
		rec.Inline = p.Rest
		return &rec
	}
}

// rewriteWith uploads a rewrite of m's log, which also drops the snapshot. replace is shown a copy of each record, and
// returns the one that takes its place, or nil.
func rewriteWith(ctx context.Context, client *remote.Client, m *format.Manifest, replace func(format.Record) *format.Record) (*rewrite, error) {
	log, err := readWholeLog(ctx, client, m)
	if err != nil {
		return nil, err
	}
	leaves := append(log.leaves, leafOf(m.Tail))
	for i, l := range leaves {
		records := slices.Clone(l.records)
		for n, rec := range records {
			if changed := replace(*rec); changed != nil {
				records[n] = changed
				leaves[i] = leafOf(records)
			}
		}
	}
	change := newRewrite(m)
	change.snapshot = &format.Snapshot{}
	return change, writeLeaves(ctx, client, change, leaves)
}

// Supply puts in a damaged laptop's store every chunk of the host's packs. It passes over packs that are damaged too.
func Supply(ctx context.Context, client *remote.Client, into chunk.Store) error {
	v, err := readDatabase(ctx, client)
	if err != nil {
		return err
	}
	done := uint64(0)
	_, err = client.RetryAfterCleanup(ctx, v, func(v *remote.View) error {
		records, err := client.Records(ctx, v, done+1)
		for _, rec := range records {
			if err := supplyRecord(ctx, client, v.Manifest, rec, into); err != nil {
				return err
			}
			done = rec.Generation
		}
		return err
	})
	return err
}

func supplyRecord(ctx context.Context, client *remote.Client, m *format.Manifest, rec *format.Record, into chunk.Store) error {
	for _, f := range rec.Packs {
		data, err := client.Download(ctx, f)
		err = unlessMoved(ctx, client, m, f, err)
		if err == nil {
			err = supplyPack(data, into)
		}
		if err != nil && !chunk.IsDamage(err) {
			return err
		}
	}
	if len(rec.Inline) == 0 {
		return nil
	}
	return supplyPack(rec.Inline, into)
}

func supplyPack(data []byte, into chunk.Store) error {
	chunks, err := pack.Decode(data, pack.Max, "a pack")
	for _, c := range chunks {
		if err := remote.PutClosed(into, c.Data); err != nil {
			return err
		}
	}
	return err
}

// unlessMoved turns the error for a file that m names and the host lacks into damage, unless cleanup may have moved it.
func unlessMoved(ctx context.Context, client *remote.Client, m *format.Manifest, f format.File, err error) error {
	if !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	v, lookErr := client.ReadManifest(ctx)
	if lookErr != nil || v.Rewrites != m.Rewrites {
		return cmp.Or(lookErr, err)
	}
	return fmt.Errorf("%w: %s is not on the host", chunk.ErrMissing, f.FileName)
}

// addMoved adds to a set the commits that a record moves refs to, and returns those that are new in it.
func addMoved(g *history.Graph, set *history.Ancestry, rec *format.Record) (added []*history.Commit, err error) {
	for _, m := range rec.Moves {
		if m.Head.IsZero() {
			continue
		}
		head, err := g.Load(m.Head)
		if err != nil {
			return nil, err
		}
		commits, err := set.Missing(head)
		if err != nil {
			return nil, err
		}
		set.Add(head)
		added = append(added, commits...)
	}
	return added, nil
}
