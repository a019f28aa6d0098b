package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/chunk"
	"tabletrail/internal/history"
	"tabletrail/internal/repo"
)

// Push moves a branch on the host to tip, which must descend from its head there. It reports whether the host
// changed, which it doesn't if its branch already holds tip. It never merges, and leaves nothing for others to land.
func (h *Host) Push(ctx context.Context, branch string, tip *history.Commit) (moved bool, err error) {
	return h.pushRef(ctx, branch, tip)
}

// PushTag is Push for a tag, which never moves once it is on the host.
func (h *Host) PushTag(ctx context.Context, tag string, c *history.Commit) (moved bool, err error) {
	return h.pushRef(ctx, tagPrefix+tag, c)
}

func (h *Host) pushRef(ctx context.Context, ref string, tip *history.Commit) (bool, error) {
	if err := h.makeDurable(); err != nil {
		return false, err
	}
	var packed *parcel
	return h.change(ctx, func(v *view, refs history.Refs) (*record, error) {
		moves, err := h.advance(ctx, v, refs, ref, tip)
		if len(moves) == 0 {
			return nil, err
		}
		if packed == nil || !packed.nameable(v.manifest) {
			known := maps.Clone(h.mirror.refs) // a ref that has moved on still reaches what it did
			for name, head := range refs {
				known[hiddenPrefix+name] = head
			}
			onHost, err := h.onHost(known)
			if err != nil {
				return nil, err
			}
			commits, err := onHost.Missing(tip)
			if err != nil {
				return nil, err
			}
			p, err := h.ship(ctx, commits, v.epoch)
			if packed = &p; err != nil {
				return nil, err
			}
		}
		return &record{packs: packed.files, inline: packed.rest, moves: moves}, nil
	})
}

// advance returns the moves that take a ref to tip, or none if it holds tip already.
func (h *Host) advance(ctx context.Context, v *view, refs history.Refs, ref string, tip *history.Commit) ([]move, error) {
	g, moves := h.repo.Graph, []move{{ref, tip.Hash}}
	switch head, exists := refs[ref]; {
	case !exists && len(Reviews(refs, ref)) == 0:
		return moves, nil
	case !exists: // it was deleted while work waited for review
		gained, err := g.Ancestry().Missing(tip)
		if err != nil {
			return nil, err
		}
		return append(moves, closeReviews(refs, ref, gained)...), nil
	case head == tip.Hash:
		return nil, nil
	case strings.HasPrefix(ref, tagPrefix):
		return nil, fmt.Errorf("%w: the host's tag %s is on another commit, and tags don't move", ErrNotFastForward, ref[len(tagPrefix):])
	case !h.repo.Store.Has(head): // it can't be an ancestor, but it may hold tip, from a push whose answer was lost
		if _, err := h.catchUp(ctx, v); err != nil {
			return nil, err
		}
	}
	head, err := g.Load(refs[ref])
	if err != nil {
		return nil, err
	}
	gained, err := g.Ancestry(head).Missing(tip)
	if len(gained) == 0 {
		return nil, err
	}
	if forward, err := g.IsAncestor(head, tip); !forward {
		return nil, cmp.Or(err, fmt.Errorf("%w: %s/%s has commits that this branch lacks; run sync, or pull first", ErrNotFastForward, h.name, ref))
	}
	return append(moves, closeReviews(refs, ref, gained)...), nil
}

// Delete removes a branch from the host, provided that it is still at the head that this laptop last fetched.
// Its commits stay readable.
func (h *Host) Delete(ctx context.Context, branch string) (moved bool, err error) {
	seen, ok := h.mirror.refs[branch]
	switch {
	case branch == repo.MainBranch:
		return false, fmt.Errorf("%s can't be deleted", branch)
	case !ok || history.CheckName(branch) != nil:
		return false, fmt.Errorf("%s had no branch %s when it was last fetched", h.name, branch)
	}
	return h.change(ctx, func(v *view, refs history.Refs) (*record, error) {
		switch head, exists := refs[branch]; {
		case !exists:
			return nil, nil
		case head != seen:
			return nil, fmt.Errorf("%w: %s/%s has moved since it was last fetched; fetch, and look at it again", ErrNotFastForward, h.name, branch)
		case strings.HasPrefix(branch, ReviewPrefix):
			if merged, err := h.reviewed(ctx, v, refs, branch); !merged {
				return nil, cmp.Or(err, fmt.Errorf("%s holds work that waits for review; it goes by itself once 'tabletrail review' has merged it", branch))
			}
		}
		return &record{moves: []move{{ref: branch}, {hiddenPrefix + seen.String(), seen}}}, nil
	})
}

// reviewed reports whether main holds all of a review branch.
func (h *Host) reviewed(ctx context.Context, v *view, refs history.Refs, branch string) (bool, error) {
	if _, err := h.catchUp(ctx, v); err != nil {
		return false, err
	}
	return h.reaches(history.Refs{repo.MainBranch: refs[repo.MainBranch]}, refs[branch])
}

// reaches reports whether a commit that the laptop has is reachable from refs.
func (h *Host) reaches(refs history.Refs, commit chunk.Hash) (bool, error) {
	set, err := h.onHost(refs)
	if err != nil {
		return false, err
	}
	c, err := h.repo.Graph.Load(commit)
	if err != nil {
		return false, err
	}
	return set.Contains(c)
}

// change adds one record to the log. It asks plan for the record anew at each try, given the manifest that the swap
// would replace and its refs. A nil record means that there is nothing to do.
func (h *Host) change(ctx context.Context, plan func(*view, history.Refs) (*record, error)) (moved bool, err error) {
	return h.amend(ctx, func(v *view, refs history.Refs) (*manifest, error) {
		rec, err := plan(v, refs)
		if rec == nil {
			return nil, err
		}
		return h.successor(ctx, v, rec)
	})
}

// amend is change for a plan that returns the whole next manifest, as successor makes it.
func (h *Host) amend(ctx context.Context, plan func(*view, history.Refs) (*manifest, error)) (moved bool, err error) {
	v, err := h.awaitTurn(ctx)
	if err != nil {
		return false, h.finish(nil, err)
	}
	q := h.newRequest(v)
	for losses := 0; err == nil; losses++ {
		var next *manifest
		var refs history.Refs
		if v, refs, err = h.refsAt(ctx, v); err != nil {
			break
		}
		if next, err = plan(v, refs); next == nil || err != nil {
			break
		}
		rec := next.tail[len(next.tail)-1]
		rec.verdicts = []verdict{{request: q.id}}
		if _, err = h.swap(ctx, q, v, next); errors.Is(err, bucket.ErrThrottled) {
			err = nil
		}
		var found *verdict
		if err == nil {
			found, err = h.verdictOn(ctx, q, h.current())
		}
		if found != nil {
			h.pushed(ctx, rec)
			return true, nil
		}
		if err == nil {
			err = sleep(ctx, h.backoff(losses, 200*time.Millisecond, 8*time.Second))
		}
		if err == nil {
			v, err = h.awaitTurn(ctx)
		}
	}
	return false, h.finish(q, err)
}

// awaitTurn returns a view on which to try a swap. While a lander is at work, that is one which follows a few of its
// swaps, so that however many others write, they get only a share of what the host allows.
func (h *Host) awaitTurn(ctx context.Context) (*view, error) {
	var unchanged uint64
	var since time.Time
	for {
		v, err := h.look(ctx)
		if err != nil || !v.hasLander() || v.lander.beat == v.generation && v.lander.streak >= landersShare {
			return v, err
		}
		if v.generation != unchanged {
			unchanged, since = v.generation, time.Now()
		} else if time.Since(since) > landerLife {
			return v, nil
		}
		if err := sleep(ctx, h.upTo(leastPoll+2*h.roundTrip())); err != nil {
			return nil, err
		}
	}
}

// refsAt returns the host's refs without fetching their commits, and the view that they are of: v, or a newer one.
func (h *Host) refsAt(ctx context.Context, v *view) (_ *view, refs history.Refs, err error) {
	v, err = h.again(ctx, v, func(v *view) error {
		records, err := h.records(ctx, v, h.mirror.fetched.generation)
		refs = maps.Clone(h.mirror.refs)
		for _, rec := range records {
			if rec.generation > h.mirror.fetched.generation {
				rec.apply(refs)
			}
		}
		return err
	})
	return v, refs, err
}

// pushed notes a record of this laptop's own in the mirror. The push is saved whatever happens here, and the next
// fetch makes up for any failure.
func (h *Host) pushed(ctx context.Context, own *record) {
	records, err := h.records(ctx, h.current(), h.mirror.fetched.generation+1)
	for _, rec := range records {
		if !h.holds(rec) || h.enter(rec) != nil {
			break
		}
	}
	if h.mirror.fetched.generation < own.generation {
		err = cmp.Or(err, h.applyAhead(own))
	}
	if err = cmp.Or(h.remember(), err); err != nil {
		h.options.Trace("noting the push: %v", err)
	}
}

// applyAhead makes a record's moves in the mirror, ahead of the records before it. Those may delete a branch that it
// makes anew, and count on the laptop having the old head, which must therefore stay out of local cleanup's reach.
func (h *Host) applyAhead(rec *record) error {
	refs := h.mirror.refs
	for _, m := range rec.moves {
		if old, ok := refs[m.ref]; ok && !m.head.IsZero() {
			if kept, err := h.reaches(history.Refs{m.ref: m.head}, old); err != nil {
				return err
			} else if !kept {
				refs[hiddenPrefix+old.String()] = old
			}
		}
	}
	rec.apply(refs)
	return nil
}
