package regions

import (
	"context"
	"errors"
	"maps"
	"slices"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/regions/border"
	"tabletrail/internal/remote"
)

// Verify cuts the whole survey afresh, and holds each region's tables against that, as of its last exchange. It also
// checks that the keys which lifted commits name have signed their originals. It returns
// the names of the regions, and what is wrong with any. It changes no host.
func (x *Exchange) Verify(ctx context.Context) (names []string, faults map[string]error, err error) {
	x.fromStart = true
	w, regions, faults, err := x.look(ctx)
	if err != nil {
		return nil, nil, err
	}
	if len(w.made) == 0 {
		return nil, nil, errors.New("no region has been made yet: run an exchange first")
	}
	inForce, err := w.rules()
	if err != nil {
		return nil, nil, err
	}
	maps.Copy(faults, each(ctx, regions, func(ctx context.Context, r *region) error { return checkSigners(ctx, x.Whole.Repo.Graph, inForce, r) }))
	if err := x.Whole.OnRemoteOrHome(ctx, "", func(home *remote.Client) error { return addForgotten(ctx, home, w, faults) }); err != nil {
		return nil, nil, err
	}
	// A quiet region's last receipt is old, and it mostly equals its part of a newer version too. So few passes are needed.
	for len(regions) > 0 {
		newest := slices.MaxFunc(regions, func(a, b *region) int { return history.OldestFirst(a.received, b.received) }).received
		differences, err := x.compare(ctx, newest, regions)
		if err != nil {
			return nil, nil, err
		}
		regions = slices.DeleteFunc(regions, func(r *region) bool {
			if differences[r.name] != "" && r.received.Hash == newest.Hash {
				faults[r.name] = errors.New(differences[r.name])
			}
			return differences[r.name] == "" || faults[r.name] != nil
		})
	}
	return w.made, faults, nil
}

// compare returns the first difference between each region's last receipt and its part of one of the whole's commits.
func (x *Exchange) compare(ctx context.Context, c *history.Commit, regions []*region) (map[string]string, error) {
	data, err := x.Whole.Repo.Graph.Snapshot(ctx, c)
	if err != nil {
		return nil, err
	}
	m, err := declared(data)
	parts := map[string]table.Snapshot{}
	for i := 0; i < len(regions) && err == nil; i++ {
		parts[regions[i].name], err = x.partToCompare(ctx, m, regions[i], c)
	}
	if err != nil {
		return nil, err
	}
	return border.Compare(ctx, m, data, parts)
}

// partToCompare returns the tables of a region's receipt, with what the shared ones have had since if that fits them.
func (x *Exchange) partToCompare(ctx context.Context, m *border.Map, r *region, c *history.Commit) (table.Snapshot, error) {
	part, err := r.graph().Snapshot(ctx, r.receipt)
	if err != nil {
		return part, err
	}
	if patched, ok, err := patchShared(ctx, x.Whole.Repo.Graph, m, part, r.receipt, c); ok && err == nil {
		return patched, nil
	}
	return part, ctx.Err()
}

// look fetches the regions that have been made, and the whole survey. It returns those that could be read, and why the others can't.
func (x *Exchange) look(ctx context.Context) (w *whole, regions []*region, failures map[string]error, err error) {
	err = x.Whole.OnRemoteOrHome(ctx, "", func(client *remote.Client) error {
		if w, err = fetchWhole(ctx, x.Whole, client, nil); err != nil {
			return client.Finish(nil, err)
		}
		regions = seq.Map(x.among(w.made), x.region)
		failures = each(ctx, regions, func(ctx context.Context, r *region) error {
			if err := x.open(ctx, r, w.home); err != nil {
				return err
			}
			return r.fetch(ctx)
		})
		hasFailed := func(r *region) bool { return failures[r.name] != nil }
		regions = slices.DeleteFunc(regions, hasFailed)
		later, err := fetchWhole(ctx, x.Whole, client, w) // it has all that the regions' commits name
		if err == nil {
			later.made = w.made
			w = later
			maps.Copy(failures, each(ctx, regions, func(ctx context.Context, r *region) error { return r.place(ctx, x.Whole.Repo.Graph, w) }))
			regions = slices.DeleteFunc(regions, hasFailed)
		}
		return client.Finish(nil, err)
	})
	return w, regions, failures, err
}
