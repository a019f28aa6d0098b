package store

import (
	"cmp"
	"context"
)

// A lifetime is how long a chunk is likely to live. Chunks that die together leave a pack that is cheap to empty, and
// a pack of history is never copied again.
type lifetime int

const (
	brief   lifetime = iota // a patch or an inner node, which the next change to its rows replaces
	longer                  // a whole leaf, which then stays on as a base
	forever                 // history
	lifetimes
)

func (m marks) lifetime(number int, e entry) lifetime {
	switch {
	case m.history.has(number):
		return forever
	case e.isPatch || e.hasRefs:
		return brief
	}
	return longer
}

// A sorter has a copier for each lifetime.
type sorter [lifetimes]*copier

func newSorter(s *Store) (all sorter) {
	for i := range all {
		all[i] = &copier{store: s}
	}
	return all
}

// rewrite copies the live chunks of some packs, apart or all together, and seals the copies.
func (s sorter) rewrite(ctx context.Context, packs []*pack, found map[*pack]marks, apart bool) ([]packInfo, error) {
	for _, p := range packs {
		marks := found[p]
		isLive := func(number int, _ entry) bool { return marks.live.has(number) }
		err := p.sweep(isLive, func(e numberedEntry, record []byte) error {
			to := s[brief]
			if apart {
				to = s[marks.lifetime(e.number, e.entry)]
			}
			return cmp.Or(to.add(e.entry, record), ctx.Err())
		})
		if err != nil {
			return nil, err
		}
	}
	return sealAll(s.drafts())
}

func (s sorter) drafts() (all []*draft) {
	for _, c := range s {
		all = append(all, c.drafts...)
	}
	return all
}

func (s sorter) close() {
	for _, c := range s {
		c.close()
	}
}
