package regions

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/ship"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// Files follow their rows, which never wait for them. The whole's host gets every file that a region's has, and a region's
// gets those that its commits name. So each laptop fetches from its own home, and a backup of the whole has all.
// A file may reach a host long after its row, so each round looks at what the hosts' logs list.

// wantedNote names the record of a region's copy that saves reading its history again.
const wantedNote = "wanted files"

// wantedFiles are those that the commits under some heads name, and that the region's host lacked.
type wantedFiles struct {
	Heads []chunk.Hash     `json:"heads"`
	Keys  []format.FileKey `json:"keys"`
}

// carryFiles takes all regions' files up, and then gives each those that it lacks.
func (r *round) carryFiles(ctx context.Context) {
	failures := map[string]error{}
	for _, carry := range []func(context.Context, *region) (ship.Tally, error){r.filesUp, r.filesDown} {
		for _, one := range r.active {
			sent, err := carry(ctx, one)
			r.report.Files += sent.Files
			if err != nil && failures[one.name] == nil {
				failures[one.name] = fmt.Errorf("its rows are exchanged, but not all of their files: %w", err)
			}
		}
	}
	r.fail(ctx, failures)
}

func (r *round) filesUp(ctx context.Context, one *region) (sent ship.Tally, err error) {
	notes, err := one.laptop.Repo.Metadata()
	if err != nil || notes.Remotes[repo.Origin].Shipments == one.filesTaken {
		return sent, err
	}
	err = one.laptop.OnRemote(ctx, repo.Origin, func(client *remote.Client) (err error) {
		sent, err = ship.Forward(ctx, client, r.client, func(format.FileKey) bool { return true })
		return err
	})
	if err == nil {
		one.filesTaken = notes.Remotes[repo.Origin].Shipments
	}
	return sent, err
}

func (r *round) filesDown(ctx context.Context, one *region) (sent ship.Tally, err error) {
	keys, err := one.wantedFiles(ctx)
	if len(keys) == 0 || err != nil {
		return sent, err
	}
	notes, err := r.Whole.Repo.Metadata()
	if err != nil {
		return sent, err
	}
	unsent, err := ship.Lacking(r.Whole.Repo, notes, r.client.Name, slices.Clone(keys))
	if len(unsent) == len(keys) || err != nil {
		return sent, err
	}
	wanted := map[format.FileKey]bool{}
	for _, key := range keys {
		wanted[key] = true
	}
	err = one.laptop.OnRemote(ctx, repo.Origin, func(client *remote.Client) (err error) {
		if err = client.Fetch(ctx); err == nil {
			sent, err = ship.Forward(ctx, r.client, client, func(key format.FileKey) bool { return wanted[key] })
		}
		return err
	})
	return sent, errors.Join(err, ship.DropAll(one.laptop.Repo))
}

// wantedFiles returns the keys of those that the region's branches name, and that its host lacks.
func (r *region) wantedFiles(ctx context.Context) ([]format.FileKey, error) {
	if may, err := r.mayNameFiles(); !may {
		return nil, err
	}
	copied := r.laptop.Repo
	notes, err := copied.Metadata()
	if err != nil {
		return nil, err
	}
	var was wantedFiles
	_, errWas := notes.Recall(wantedNote, &was)
	refs, err := notes.RemoteBranches(repo.Origin)
	if err := errors.Join(errWas, err); err != nil {
		return nil, err
	}
	now := wantedFiles{Heads: slices.SortedFunc(maps.Values(refs), func(a, b chunk.Hash) int { return slices.Compare(a[:], b[:]) })}
	named, err := filesBetween(ctx, r.graph(), was.Heads, now.Heads)
	if err != nil {
		return nil, err
	}
	for _, key := range was.Keys {
		named[key] = true
	}
	if now.Keys, err = ship.Lacking(copied, notes, repo.Origin, slices.Collect(maps.Keys(named))); err != nil {
		return nil, err
	}
	if slices.Equal(was.Heads, now.Heads) && len(was.Keys) == len(now.Keys) {
		return now.Keys, nil
	}
	return now.Keys, copied.CacheMetadata(func(n *repo.Metadata) error { return n.Remember(wantedNote, now, now.Heads...) })
}

// mayNameFiles reports whether any version of the region has had a column for files.
func (r *region) mayNameFiles() (bool, error) {
	if r.hasFiles {
		return true, nil
	}
	reshaped, err := r.definitions.next(r.graph(), r.refs)
	for i := 0; i < len(reshaped) && err == nil; i++ {
		var catalog *table.Catalog
		if catalog, err = r.graph().Catalog(reshaped[i]); err == nil && catalog.Uses(value.KindFile) {
			r.hasFiles = true
		}
	}
	return r.hasFiles, err
}

// filesBetween returns those that are named by the commits which some heads have, and some earlier ones lack.
func filesBetween(ctx context.Context, g *history.Graph, earlier, later []chunk.Hash) (named map[format.FileKey]bool, err error) {
	from, errFrom := g.LoadAll(earlier)
	to, err := g.LoadAll(later)
	if err := errors.Join(errFrom, err); err != nil {
		return nil, err
	}
	commits, err := g.Ancestry(from...).Missing(to...)
	named = map[format.FileKey]bool{}
	for _, c := range commits {
		catalog, err := g.Catalog(c)
		if err == nil && catalog.Uses(value.KindFile) {
			err = repo.EachFileIn(ctx, g, c, func(f value.File) { named[format.KeyOf(f)] = true })
		}
		if err != nil {
			return nil, err
		}
	}
	return named, err
}
