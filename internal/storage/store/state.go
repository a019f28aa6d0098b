package store

import (
	"fmt"
	"slices"
	"sync"

	"tabletrail/internal/storage/chunk"
)

// state is all that a Store can read.
type state struct {
	view    *view    // nil once closed
	drafts  []*draft // unpublished chunks; it starts with one for each lifetime, which takes the new ones
	retired sources  // what may hold chunks that were once visible and no longer are
	held    sources  // the drafts and the view
	all     sources  // those and the retired
}

// gate is a read-write lock whose readers on different cores seldom touch the same cache line.
type gate [32]struct {
	sync.RWMutex
	_ [104]byte
}

// enter takes the lock for reading, and returns the part to unlock.
func (g *gate) enter(h chunk.Hash) *sync.RWMutex {
	part := &g[int(h[0])%len(g)].RWMutex
	part.RLock()
	return part
}

// current returns the state. Its files may be closed at any time, unless the caller holds the write lock or the only
// reference to the Store.
func (s *Store) current() state {
	defer s.gate.enter(chunk.Hash{}).RUnlock()
	return s.state
}

// change alters the state while nobody reads it, then closes the files that it no longer has.
// The edit must replace slices, not write into them.
func (s *Store) change(edit func(*state)) {
	for i := range s.gate {
		s.gate[i].Lock()
	}
	before := s.state.all
	edit(&s.state)
	var after sources
	if st := &s.state; st.view != nil {
		after = slices.Concat(asSources(st.drafts), st.view.sources())
		st.held = after
		for _, src := range st.retired {
			if !slices.Contains(after, src) {
				after = append(after, src)
			}
		}
	}
	s.state.all = after
	for i := range s.gate {
		s.gate[i].Unlock()
	}
	for _, src := range before {
		if file, ok := src.(interface{ close() }); ok && !slices.Contains(after, src) {
			file.close()
		}
	}
}

// cut starts a new draft, and returns the others, which take no more chunks.
func (s *Store) cut() (drafts []*draft) {
	s.change(func(st *state) {
		drafts = slices.DeleteFunc(slices.Clone(st.drafts), func(d *draft) bool { return d.weight() == 0 })
		st.drafts = append(s.newDrafts(), drafts...)
	})
	return drafts
}

func (st *state) remove(drafts []*draft) {
	st.drafts = slices.DeleteFunc(slices.Clone(st.drafts), func(d *draft) bool { return slices.Contains(drafts, d) })
}

// retire keeps some drafts readable, and has an update publish only those of their chunks that it needs.
func (st *state) retire(drafts []*draft) {
	st.remove(drafts)
	st.retired = slices.Concat(asSources(drafts), st.retired)
}

// notFound explains why no source has a chunk. A damaged index would hide it, so that is ruled out first.
func notFound(h chunk.Hash, packs []*pack) error {
	for _, p := range packs {
		if err := p.check(); err != nil {
			return Fault{fmt.Errorf("chunk %s can't be found: %w", h, err)}
		}
	}
	return fmt.Errorf("%w %s", chunk.ErrMissing, h)
}
