package repo

import (
	"cmp"
	"encoding/json"
	"sync"

	"tabletrail/internal/storage/chunk"
)

// A command that only looks must not convert a database of an earlier format, since that release could then not use it.

// A twin is the same database opened again, whose changes stay in memory.
type twin struct {
	mu   sync.Mutex
	open func() (*Repo, error)
	repo *Repo
}

// An overlay is a twin's state, which stands in for one that is stored.
type overlay struct {
	changing sync.Mutex

	mu           sync.Mutex
	stored, root chunk.Hash
}

// Looking returns the database for a command that only looks, but may fetch. If it is of an earlier format, what is
// fetched lasts only until it is closed or changed.
func (r *Repo) Looking() (*Repo, error) {
	if !r.IsEarlierFormat() {
		return r, nil
	}
	r.twin.mu.Lock()
	defer r.twin.mu.Unlock()
	if r.twin.repo == nil {
		again, err := r.twin.open()
		if err != nil {
			return nil, err
		}
		again.overlay = &overlay{}
		r.twin.repo = again
	}
	return r.twin.repo, nil
}

func (t *twin) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.repo != nil {
		_ = t.repo.Close() // it has saved nothing
	}
}

// root returns the hash of the state, as of the store's last refresh.
func (r *Repo) root() chunk.Hash { return r.overlay.over(r.Store.Root()) }

// over returns the state to use in place of a stored one. o may be nil.
func (o *overlay) over(stored chunk.Hash) chunk.Hash {
	if o == nil {
		return stored
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.stored == stored {
		return o.root
	}
	return stored
}

// updateOverlay is a twin's Store.Update.
func (r *Repo) updateOverlay(change func(chunk.Hash) (chunk.Hash, error)) error {
	o := r.overlay
	o.changing.Lock()
	defer o.changing.Unlock()
	stored := r.Store.Root()
	root, err := change(o.over(stored))
	if err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.stored = stored
	o.root = root
	return nil
}

// RecordUnconverted is ChangeMetadata that keeps the database's format, and saves only the record with a name. Earlier
// releases keep it without reading it, so it must be a name that they don't know.
func (r *Repo) RecordUnconverted(name string, change func(*Metadata) error) error {
	if err := r.Writable(); err != nil {
		return err
	}
	return r.Store.Update(func(root chunk.Hash) (chunk.Hash, error) {
		s, err := loadState(r.Store, root)
		if err == nil {
			err = change(&s.Metadata)
		}
		if err != nil {
			return root, err
		}
		return withRecord(r.Store, root, name, s.Records[name])
	})
}

// withRecord stores a state that has a record, and is otherwise as it was, even in fields that State lacks.
func withRecord(store chunk.Store, state chunk.Hash, name string, record chunk.Hash) (chunk.Hash, error) {
	refs, payload, err := chunk.Load(store, state, chunk.KindState)
	var fields map[string]json.RawMessage
	old := Metadata{Records: map[string]chunk.Hash{}}
	if err := cmp.Or(err, json.Unmarshal(payload, &fields), json.Unmarshal(payload, &old)); err != nil {
		return state, err
	}
	keep := []chunk.Hash{record}
	for i := range refs.Len() {
		if h := refs.At(i); h != old.Records[name] {
			keep = append(keep, h)
		}
	}
	old.Records[name] = record
	if fields["records"], err = json.Marshal(old.Records); err != nil {
		return state, err
	}
	if payload, err = json.Marshal(fields); err != nil {
		return state, err
	}
	return store.Put(append(chunk.AppendHeader(nil, chunk.KindState, keep...), payload...))
}
