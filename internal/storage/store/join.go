package store

import (
	"cmp"
	"context"
	"path/filepath"
	"slices"
)

const (
	joinFrom     = 4  // fewer packs than this aren't worth joining
	settledPacks = 6  // a store that has just been filled is joined down to this many
	manyPacks    = 20 // past this many of one lifetime, large packs are joined too, by a large update or a collection
	tooManyPacks = 24 // and past this by any update
)

// toJoin picks some packs of one lifetime. If there are more than many of them, it picks the smallest few.
// Otherwise it picks at most limits.join bytes of the smallest lasting ones, up to the last that is no larger than all
// those before it together. So a chunk's pack at least doubles whenever it is copied, and their number is logarithmic.
// The other lifetimes wait, since a collection will copy far less of them than a join would.
func (l *limits) toJoin(packs []*pack, many int) []*pack {
	packs = slices.DeleteFunc(slices.Clone(packs), l.isLarge)
	slices.SortStableFunc(packs, func(a, b *pack) int { return cmp.Compare(a.size(), b.size()) })
	groups := byLifetime(packs)
	for _, alike := range groups {
		if len(alike) > many {
			return alike[:joinFrom]
		}
	}
	return doubling(groups[lasting.number()], l.join)
}

// isLarge reports whether a pack is a good part of the largest, so that joining it would cost much and gain little.
func (l *limits) isLarge(p *pack) bool {
	return p.size() > max(l.packBytes/8, l.join) || int64(p.Count) > l.packChunks/2
}

// doubling is toJoin for packs in order of size, of which it picks at most so many bytes.
func doubling(packs []*pack, most int64) []*pack {
	var total int64
	var n int
	for i, p := range packs {
		if total+p.size() > most {
			break
		}
		if p.size() <= total {
			n = i + 1
		}
		total += p.size()
	}
	if n < joinFrom {
		return nil
	}
	return packs[:n]
}

// join joins small packs if that is due, and nobody else is tidying. Writers wait only while it switches journals.
func (s *Store) join(many int) error {
	if v := s.current().view; v == nil || s.limits.toJoin(v.packs, many) == nil {
		return nil
	}
	unlock, err := s.fs.TryLock(filepath.Join(s.dir, tidyLock))
	if err != nil {
		return err
	}
	defer unlock()
	return s.tidy(func(t *Store) error { return t.joinSmall(context.Background(), many) })
}

// joinSmall does the joining, on the private Store that tidy made. One update can add a pack of each lifetime, and
// that of the journal, so one join may not make up for it.
func (s *Store) joinSmall(ctx context.Context, many int) error {
	for range lifetimes {
		if err := s.joinOnce(ctx, many); err != nil {
			return err
		}
	}
	return nil
}

// joinOnce leaves packs with a damaged index to Collect.
func (s *Store) joinOnce(ctx context.Context, many int) error {
	start := s.current().view
	old := s.limits.toJoin(start.packs, many)
	if slices.ContainsFunc(old, isUnsound) {
		old = s.limits.toJoin(soundPacks(start.packs), many)
	}
	if old == nil {
		return nil
	}
	joined := &copier{store: s}
	defer joined.close()
	all := asSources(start.packs)
	var failure error
	added, err := joined.rewrite(ctx, old, func(p *pack, number int, e entry) bool {
		if p.hidden(number) {
			return false
		}
		if !all.hasBesides(p, e.hash) {
			return true
		}
		src, _, err := all.best(e.hash)
		failure = cmp.Or(failure, err)
		return src == source(p)
	})
	if err = cmp.Or(failure, err); err != nil {
		return err
	}
	kept := slices.DeleteFunc(slices.Clone(start.journal.packs), func(info packInfo) bool {
		return slices.Contains(old, start.pack(info))
	})
	return s.locked(func(v *view) error {
		next := v.journal.header
		next.packs = slices.Concat(v.since(start), added, kept)
		if _, err := s.rotate(v, next, nil, fileNames(added)); err != nil {
			return err
		}
		return s.Refresh()
	})
}

// since returns the packs that were added after an earlier view. Nobody may have tidied in between.
func (v *view) since(earlier *view) []packInfo {
	return v.journal.packs[:len(v.packs)-len(earlier.packs)]
}

// tidy calls fn with a Store of its own, whose view changes only when fn says, and then catches up with the result.
// The tidy lock must be held if fn drops anything.
func (s *Store) tidy(fn func(*Store) error) error {
	t, err := open(s.fs, s.dir, s.limits)
	if err != nil {
		return err
	}
	defer func() { _ = t.Close() }()
	if err := fn(t); err != nil {
		return err
	}
	return s.Refresh()
}
