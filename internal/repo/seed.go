package repo

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/store"
)

// CreateFrom is Create for a database that starts with the chunks and indexes of a nearby copy, so that a clone
// need fetch only the rest. It takes none of the copy's branches, uncommitted changes or settings.
func CreateFrom(dir, seed string, o Options) (*Repo, error) {
	if err := checkUnsynced(dir, o); err != nil {
		return nil, err
	}
	from, err := Open(seed, o)
	if err != nil {
		return nil, fmt.Errorf("the seed: %w", err)
	}
	defer from.Close()
	s, err := from.state()
	if err != nil {
		return nil, err
	}
	if err := store.Seed(o.fs(), StoreDir(seed), StoreDir(dir)); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	r, err := Create(dir, o)
	if err != nil {
		return nil, err
	}
	for _, stamp := range s.Indexes {
		if !slices.ContainsFunc(stamp.Roots(), func(h chunk.Hash) bool { return !h.IsZero() && !r.Store.Has(h) }) {
			r.Env.Indexes.Restore([]table.Stamp{stamp})
		}
	}
	r.Graph.AdoptIndex(s.History)
	branches, err := history.LoadRefs(from.Store, s.Branches)
	r.Graph.Anchor(branches[s.Branch])
	return r, errors.Join(err, r.Graph.Signatures.Adopt(s.Signatures))
}
