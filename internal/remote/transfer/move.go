package transfer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

var errOverdue = errors.New("the link is too slow for so large a request")

// A mover sends or fetches one part. After a failure it returns how many of its first bytes have crossed all the same.
type mover func(ctx context.Context, part Extent) (int64, error)

// move has do move some ranges, in parts that suit the link.
func (g *gauge) move(ctx context.Context, ranges []Extent, do mover) (err error) {
	for len(ranges) > 0 && err == nil {
		ranges, err = g.round(ctx, ranges, do)
	}
	return err
}

// round tries every byte once, and returns the ranges that were given up.
func (g *gauge) round(ctx context.Context, ranges []Extent, do mover) (left []Extent, err error) {
	var parts []*Extent
	group, ctx := errgroup.WithContext(ctx)
	err = g.cutUp(ctx, ranges, func(part Extent, f flight) {
		parts = append(parts, &part)
		group.Go(func() (err error) {
			part, err = g.fly(ctx, f, part, do)
			return err
		})
	})
	err = cmp.Or(group.Wait(), err)
	for _, part := range parts {
		left = append(left, *part)
	}
	return slices.DeleteFunc(left, func(e Extent) bool { return e.Size == 0 }), err
}

// cutUp calls start for each part as it is admitted.
func (g *gauge) cutUp(ctx context.Context, ranges []Extent, start func(Extent, flight)) error {
	if err := g.turn.Acquire(ctx, 1); err != nil {
		return context.Cause(ctx)
	}
	defer g.turn.Release(1)
	for _, rest := range ranges {
		for rest.Size > 0 {
			f, err := g.admit(ctx, rest)
			if err != nil {
				return err
			}
			start(Extent{rest.Offset, f.size}, f)
			rest = rest.after(f.size)
		}
	}
	return nil
}

// overdueAfter returns when a part turns out to be too large for the link, and goes again in smaller ones. What was
// admitted should take at most twice atStake. A large download is given up sooner, since that keeps what has come.
func (g *gauge) overdueAfter(part Extent) time.Duration {
	if !g.isUplink && part.Size > 4*leastPart {
		return g.atStake() * 3 / 2
	}
	return g.atStake() * 3
}

// fly moves one part, and returns what is left of it if it had to be given up.
func (g *gauge) fly(ctx context.Context, f flight, part Extent, do mover) (left Extent, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if part.Size > leastPart && g.conditions.Latency() > 0 {
		timer := time.AfterFunc(g.overdueAfter(part), func() {
			if !g.wasThrottled(f) {
				cancel(errOverdue)
			}
		})
		defer timer.Stop()
	}
	moved, err := do(ctx, part)
	switch {
	case err == nil:
		g.land(f, crossed)
	case errors.Is(context.Cause(ctx), errOverdue):
		g.land(f, overdue)
		return part.after(moved), nil
	default:
		g.land(f, unmeasured)
	}
	return Extent{}, err
}
