package repo

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/store"
)

// Mend repairs the database that Find would open from its own files, even if it doesn't open. Verify finds what is left.
func Mend(ctx context.Context, dir string, o Options) (store.Mended, error) {
	dir, err := locate(dir, o)
	if err != nil {
		return store.Mended{}, err
	}
	if err := checkUnsynced(dir, o); err != nil {
		return store.Mended{}, err
	}
	m, err := store.Mend(ctx, o.fs(), StoreDir(dir))
	if m.Lost != nil {
		m.Lost = fmt.Errorf("%w. %s", m.Lost, whatIsLeft(dir, o))
	}
	return m, err
}

// whatIsLeft describes the latest work that a mended database still has.
func whatIsLeft(dir string, o Options) string {
	r, err := Open(dir, o)
	if err != nil {
		return "The database doesn't open"
	}
	defer r.Close()
	w, err := r.View()
	if err != nil {
		return "The branch can't be read"
	}
	return fmt.Sprintf("The branch %s is at %s, and later work is gone unless it was synced", w.Branch, describeCommit(w.Head))
}

// ErrDamagedChanges means that damage to the uncommitted changes keeps the whole working set from being read.
var ErrDamagedChanges = errors.New("the uncommitted changes can't be read")

// DropDamagedChanges makes the working set the head's tables, and ends any merge, if View fails with ErrDamagedChanges.
func (r *Repo) DropDamagedChanges(ctx context.Context) error {
	release, err := r.takeTurn(ctx)
	if err != nil {
		return err
	}
	defer release()
	if _, err := r.View(); !errors.Is(err, ErrDamagedChanges) {
		return err
	}
	return r.update(func(s *State) error {
		if _, err := r.Env.Load(s.Committed); err != nil {
			return err // the damage is not in the changes, which a repair may yet bring back
		}
		s.Working = s.Committed
		s.Merge = chunk.Hash{}
		s.Facts = chunk.Hash{}
		s.FactsBeforeMerge = chunk.Hash{}
		s.Indexes = nil
		return nil
	})
}

// forget drops from the state whatever drop finds beyond repair, and returns an account of it.
func (r *Repo) forget(drop func(*State) []error) (dropped []error, err error) {
	err = r.update(func(s *State) error {
		dropped = drop(s)
		return nil
	})
	return dropped, err
}

// dropHostMemory forgets what was known of a host if that can't be read, since nothing could be fetched with it.
func (r *Repo) dropHostMemory(s *State) (dropped []error) {
	if !r.canRead(s.Heard, 0) {
		s.Heard = chunk.Hash{}
		dropped = append(dropped, errors.New("what a carrier had told of the survey's home, which the next sync reads again"))
	}
	for _, name := range slices.Sorted(maps.Keys(s.Remotes)) {
		known := s.Remotes[name]
		if r.canRead(known.Branches, 0) && r.canRead(known.Tags, 0) && r.canRead(known.Seen, 1) && s.canReadLandings(name) && r.canReadShipments(known) {
			continue
		}
		s.Remotes[name] = known.withoutChunks()
		dropped = append(dropped, fmt.Errorf("what this laptop knew of %s, which the next sync reads again", name))
	}
	return dropped
}

// withoutChunks returns the remote without what chunks say of it.
func (r Remote) withoutChunks() Remote {
	for _, h := range []*chunk.Hash{&r.Branches, &r.Tags, &r.Seen, &r.Delivered, &r.Landings, &r.Shipments} {
		*h = chunk.Hash{}
	}
	r.LostShipments = nil
	return r
}

// dropLostNotes forgets the tags and records that are gone. No host has a copy, and they would stop other work.
func (r *Repo) dropLostNotes(s *State) (dropped []error) {
	if !r.canRead(s.Tags, 0) {
		s.Tags = chunk.Hash{}
		dropped = append(dropped, errors.New("this laptop's own tags"))
	}
	r.mendDebts(&s.Metadata)
	for _, name := range s.Recorded("") {
		if !r.canRead(s.Records[name], 0) {
			s.Forget(name)
			dropped = append(dropped, fmt.Errorf("this laptop's record %q", name))
		}
	}
	return append(dropped, r.dropDamagedUnsent(&s.Metadata)...)
}

// canRead reports whether there is no damage to a chunk, or to those up to some references away.
func (r *Repo) canRead(h chunk.Hash, depth int) bool {
	if h.IsZero() {
		return true
	}
	data, err := r.Store.Get(h)
	if err != nil || depth == 0 {
		return !chunk.IsDamage(err)
	}
	_, refs, _, _ := chunk.Split(data) // bytes without a header refer to nothing
	for i := range refs.Len() {
		if !r.canRead(refs.At(i), depth-1) {
			return false
		}
	}
	return true
}
