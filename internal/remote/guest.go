package remote

import (
	"context"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/base/progress"
	"tabletrail/internal/remote/format"
)

// A writer on a slow link loses every swap while others keep syncing. So it asks to be their guest. The next swap of one who
// has seen that names it as the lander, and all others then wait for its one swap.

const (
	// askAfter is how long a writer goes on losing before it asks.
	askAfter = 10 * time.Second
	// guestsTrips are the round trips in which a guest hears that it is one, checks its uploads and swaps.
	guestsTrips = 5
	// longestRace is how long it may go on losing or waiting before it gives up.
	longestRace = 5 * time.Minute
)

// A BusyError says that others have kept a command from getting through. Like an outage, that may pass.
type BusyError string

func (e BusyError) Error() string { return string(e) }

// Unwrap returns ErrUnreachable.
func (BusyError) Unwrap() error { return ErrUnreachable }

// A race is one request's run of lost swaps.
type race struct {
	client  *Client
	request format.ID
	losses  int
	// firstLostAt is when the first was lost, and askedAt when it last asked to be a guest.
	firstLostAt, askedAt time.Time
	// heldUpAt is when others first got in its way, and waiting tells the user of that.
	heldUpAt time.Time
	waiting  *progress.Task
}

// isOver notes that the request is held up, and reports whether it must give up.
func (r *race) isOver(ctx context.Context) bool {
	if r.waiting == nil {
		r.heldUpAt = time.Now()
		r.waiting = progress.Start(ctx, "waiting for other laptops, for up to five minutes", "", 0)
	}
	return time.Since(r.heldUpAt) > longestRace
}

// hasAsked reports whether the request has asked to be a guest. Others may then wait for its swap.
func (r *race) hasAsked() bool { return !r.askedAt.IsZero() }

func (r *race) end() {
	if r.waiting != nil {
		r.waiting.End()
	}
}

// awaitSlowMerge returns the view on which to plan again after errNotNow.
func (r *race) awaitSlowMerge(ctx context.Context) (*View, error) {
	if r.isOver(ctx) {
		return nil, BusyError("another laptop is still merging a large sync after five minutes, and nothing was saved: try again when it is done")
	}
	r.losses = 0
	if err := async.Sleep(ctx, format.LanderLife/10); err != nil {
		return nil, err
	}
	return r.client.awaitTurn(ctx)
}

// next returns the view on which to try again after a loss.
func (r *race) next(ctx context.Context) (*View, error) {
	if pause := r.client.Refusals.Pause(r.client.Current(), r.client.Chance()); pause > 0 { // nobody wins, so it is no race
		if err := async.Sleep(ctx, pause); err != nil {
			return nil, err
		}
		return r.client.ReadManifest(ctx)
	}
	if r.losses == 0 {
		r.firstLostAt = time.Now()
	}
	pause := r.client.Backoff(r.losses, 200*time.Millisecond, 8*time.Second)
	r.losses++
	switch isOver := r.isOver(ctx); {
	case time.Since(r.firstLostAt) < askAfter:
	case isOver:
		return nil, BusyError("other laptops have won every swap for five minutes, and nothing was saved: try again when they are done")
	case 2*r.client.RoundTrip() < format.LongestGuestLife: // or it would only keep the others waiting
		return r.awaitInvitation(ctx, pause)
	}
	if err := async.Sleep(ctx, pause); err != nil {
		return nil, err
	}
	return r.client.awaitTurn(ctx)
}

// awaitInvitation returns a view that names the request as the guest or, after a pause, any view that names no guest.
func (r *race) awaitInvitation(ctx context.Context, pause time.Duration) (v *View, err error) {
	end := time.Now().Add(pause)
	for v = r.client.Current(); v.Lander.ID != r.request && (time.Now().Before(end) || v.HasLander() && v.Lander.Guest); {
		if time.Since(r.askedAt) > format.RenewEvery {
			r.askedAt = time.Now()
			offer := format.Offer{Generation: v.Generation, Laptop: r.request, Guest: true}
			offer.Extra = format.ExtraFor(guestsTrips * r.client.RoundTrip())
			if err := r.client.Bucket.Put(ctx, offer.Name(v.Inbox.Folder), nil); err != nil {
				return nil, err
			}
		}
		if err := async.Sleep(ctx, format.LeastPoll); err != nil {
			return nil, err
		}
		if v, err = r.client.ReadManifest(ctx); err != nil {
			return nil, err
		}
	}
	return v, nil
}

// Decides reports whether the view's tail has the verdict on a request.
func (v *View) Decides(request format.ID) bool { return findVerdict(v.Tail, request) != nil }
