package repo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/store"
	"tabletrail/internal/storage/tree"
)

// Verified is what Verify found.
type Verified struct {
	// Chunks and Indexes count those that are sound.
	Chunks, Indexes int
	// Damage names what is wrong.
	Damage []error
	// Unreadable names the tables and commits that the damage reaches.
	Unreadable []error
}

// Verify reads every chunk that any root leads to and checks its hash, which proves the history and the head's
// tables. An index has no hash to vouch for it, so each is built afresh and compared. Each private cell must have its
// value. It changes nothing.
func (r *Repo) Verify(ctx context.Context) (v Verified, err error) {
	s, err := r.state()
	if err != nil {
		return v, err
	}
	count, damaged, err := r.Store.Verify(ctx)
	if err != nil {
		return v, err
	}
	v.Chunks = count
	if len(damaged) > 0 {
		var hashes []chunk.Hash
		for _, d := range damaged {
			v.Damage = append(v.Damage, d.Err)
			hashes = append(hashes, d.Hash)
		}
		v.Unreadable = r.unreadable(ctx, s, hashes)
		return v, ctx.Err()
	}
	head, err := r.headOf(s, r.Graph)
	if err == nil && head.Snapshot != s.Committed {
		err = fmt.Errorf("%w: the tables that are kept for %s are not those of its commit %s", chunk.ErrCorrupt, s.Branch, head.Hash.Short())
	}
	if err == nil {
		err = r.verifyIndexes(ctx, s, &v)
	}
	if err == nil {
		err = r.verifyBoxes(ctx, &v)
	}
	if chunk.IsDamage(err) {
		v.Damage = append(v.Damage, err)
		err = nil
	}
	return v, err
}

func (r *Repo) headOf(s *State, g *history.Graph) (*history.Commit, error) {
	branches, err := history.LoadRefs(r.Store, s.Branches)
	if err != nil {
		return nil, err
	}
	head, err := g.Load(branches[s.Branch])
	if err != nil {
		return nil, err
	}
	return g.Named(context.Background(), head)
}

func (r *Repo) verifyIndexes(ctx context.Context, s *State, v *Verified) error {
	stored := table.NewEnv(r.Store, r.Store.TempDir, nil)
	fresh := table.NewEnv(r.Store, r.Store.TempDir, nil)
	stored.Indexes.Restore(s.Indexes)
	data, err := stored.Load(s.Working)
	if err != nil {
		return err
	}
	for _, t := range data.Tables() {
		for _, p := range t.Paths[1:] {
			if !slices.ContainsFunc(s.Indexes, func(stamp table.Stamp) bool { return stamp.ID == p.ID() }) {
				continue
			}
			sound, err := sameIndex(ctx, stored, fresh, p, t.Rows)
			if err != nil {
				return err
			}
			if sound {
				v.Indexes++
			} else {
				v.Damage = append(v.Damage, fmt.Errorf("%w: the index of %s by %v doesn't match its rows", chunk.ErrCorrupt, t.Name, t.Names(p.Columns)))
			}
		}
	}
	return nil
}

// sameIndex reports whether a stored index, with its delta folded in, is what a fresh build gives.
func sameIndex(ctx context.Context, stored, fresh *table.Env, p *table.Path, rows tree.Tree) (bool, error) {
	want, err := fresh.Indexes.Entries(ctx, p, rows)
	if err != nil {
		return false, err
	}
	index, err := stored.Indexes.Entries(ctx, p, rows)
	var got tree.Tree
	if err == nil {
		got, err = index.Fold(ctx)
	}
	if errors.Is(err, tree.ErrMismatch) {
		return false, nil
	}
	return got.Root() == want.Base.Root(), err
}

// A Supplier puts in a store the chunks that a damaged database may need.
type Supplier func(ctx context.Context, into chunk.Store) error

// A healingStore's Put replaces a copy that is damaged.
type healingStore struct{ *store.Store }

func (h healingStore) Put(data []byte) (chunk.Hash, error) { return h.Replace(data) }

// A forgetfulStore reports every chunk as missing from Has, so that all are built anew.
type forgetfulStore struct{ chunk.Store }

func (forgetfulStore) Has(chunk.Hash) bool { return false }

// Repaired is what Repair left.
type Repaired struct {
	Verified
	// Reset names the caches that were emptied, and Lost the bookkeeping that was dropped because nothing has a copy.
	Reset, Lost []error
}

// Repair mends what Verify found, and verifies again. It builds the head's tables and the indexes anew, and only if
// that is not enough asks supply, which may be nil, for the history. Last, it builds earlier commits' tables.
// It drops nothing that can still be read.
func (r *Repo) Repair(ctx context.Context, supply Supplier) (done Repaired, err error) {
	if err := r.dropHistoryIndex(); err != nil {
		return done, err
	}
	defer r.rebuildHistoryIndex(ctx)
	if done.Reset, err = r.forget(r.dropHostMemory); err != nil {
		return done, err
	}
	if done.Lost, err = r.forget(r.dropLostNotes); err != nil {
		return done, err
	}
	unsigned, err := r.forget(r.dropDamagedSignatures)
	if err != nil {
		return done, err
	}
	done.Reset = append(done.Reset, unsigned...)
	done.Verified, err = r.rebuild(ctx)
	if err != nil {
		return done, err
	}
	var unsupplied error
	if len(done.Damage)+len(unsigned) > 0 && supply != nil {
		if unsupplied = r.supplied(ctx, supply); unsupplied == nil {
			done.Verified, err = r.rebuild(ctx)
		}
	}
	for found := true; found && err == nil && len(done.Damage) > 0; { // Verify can't see past a damaged chunk
		if found, err = r.mendFromHistory(ctx); found && err == nil {
			done.Verified, err = r.rebuild(ctx)
		}
	}
	if len(done.Damage)+len(unsigned) > 0 {
		err = cmp.Or(unsupplied, err)
	}
	return done, err
}

func (r *Repo) rebuild(ctx context.Context) (Verified, error) {
	release, err := r.FS.Lock(ctx, r.Path(editLock))
	if err != nil {
		return Verified{}, err
	}
	defer release()
	if err := r.Store.Salvage(ctx); err != nil { // what was mended last may lead further into a damaged pack
		return Verified{}, err
	}
	s, err := r.state()
	if err != nil {
		return Verified{}, err
	}
	env := table.NewEnv(forgetfulStore{healingStore{r.Store}}, r.Store.TempDir, nil)
	committed, stamps, err := r.rebuildCaches(ctx, s, history.New(env))
	if err != nil && !chunk.IsDamage(err) { // Verify names the damage
		return Verified{}, err
	}
	err = r.update(func(s *State) error {
		s.Indexes = stamps
		if !committed.IsZero() {
			s.Committed = committed
		}
		return nil
	})
	if err != nil {
		return Verified{}, err
	}
	// This drops the damaged copies, and damaged snapshots that nothing keeps.
	if _, err := r.Store.Collect(ctx); err != nil && !chunk.IsDamage(err) {
		return Verified{}, err
	}
	return r.Verify(ctx)
}

func (r *Repo) rebuildCaches(ctx context.Context, s *State, g *history.Graph) (committed chunk.Hash, stamps []table.Stamp, err error) {
	head, err := r.headOf(s, g)
	if err == nil {
		_, err = g.Snapshot(ctx, head)
	}
	if err != nil {
		return committed, nil, err
	}
	data, err := g.Env.Load(s.Working)
	if err == nil {
		err = g.Env.Indexes.Refresh(ctx, data)
	}
	if err != nil {
		return head.Snapshot, nil, err
	}
	return head.Snapshot, g.Env.Indexes.Stamps(data.Catalog), nil
}
