package bodies

import (
	"context"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tabletrail/internal/host"
)

const (
	// goneAfter is how long a node may be silent before others stand in for it.
	goneAfter      = 5 * time.Second
	parallelCopies = 8
)

// Tidy brings this node's disk into line with the catalog. It fetches the
// bodies that this node should hold, drops its stand-in copies once all the
// owners have theirs, and drops bodies that no object names.
//
// The caller promises that a body born before horizon which is not among
// objects will never be named again. Tidy returns how long it spent on
// looking, as opposed to copying.
func (s *Store) Tidy(ctx context.Context, objects iter.Seq[host.Object], horizon uint64) time.Duration {
	began := time.Now()
	garbage := map[string]struct{}{}
	for _, id := range s.disk.inventory() {
		if born, _ := Born(id); born < horizon {
			garbage[id] = struct{}{}
		}
	}
	var missing, spare []host.Object
	for o := range objects {
		delete(garbage, o.Body)
		keeper := slices.Contains(s.demote(s.rank(o.Body), goneAfter)[:copiesAtRest], s.net.Self())
		if keeper && !s.disk.hasSound(o.Body) {
			missing = append(missing, o)
		} else if !keeper && s.disk.has(o.Body) {
			spare = append(spare, o)
		}
	}
	s.missing.Store(int64(len(missing)))
	looking := time.Since(began)

	for id := range garbage {
		s.disk.drop(id)
	}
	s.each(ctx, missing, s.repair)
	s.each(ctx, spare, s.retire)
	return looking
}

// each stops early if this node is cut off, since its view of who holds what may then be wrong.
func (s *Store) each(ctx context.Context, objects []host.Object, f func(context.Context, host.Object)) {
	var group errgroup.Group
	group.SetLimit(parallelCopies)
	for _, o := range objects {
		if ctx.Err() != nil || s.net.Reachable() < s.net.Majority() {
			break
		}
		group.Go(func() error { f(ctx, o); return nil })
	}
	_ = group.Wait()
}

// repair leaves a body that it can't fetch for the next Tidy.
func (s *Store) repair(ctx context.Context, o host.Object) {
	if !s.disk.hasSound(o.Body) { // or it was still on its way
		body := &reader{o: o, load: func(p piece) ([]byte, error) { return s.load(ctx, p) }}
		if body.fill() != nil || s.disk.store(o.Body, o.ETag, body) != nil {
			return
		}
		s.repaired.Add(1)
	}
	s.missing.Add(-1)
}

// retire drops a stand-in copy if every owner has its own. An owner never
// retires one, so two nodes can't each count on the other.
func (s *Store) retire(ctx context.Context, o host.Object) {
	for _, owner := range s.rank(o.Body)[:copiesAtRest] {
		if owner == s.net.Self() || s.net.Silence(owner) > 0 {
			return
		}
		if _, err := s.fetch(ctx, owner, piece{o.Body, o.Size, o.Size / pieceSize}); err != nil {
			return
		}
	}
	s.disk.drop(o.Body)
}
