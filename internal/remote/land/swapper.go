package land

import (
	"context"
	"errors"
	"slices"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/bucket"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/land/policy"
)

// A swapper makes a sync's swaps.
type swapper struct {
	client *remote.Client
	// me names the sync as a lander, and own its request, if it has one.
	me, own format.ID
	// flushing uploads the manifest's tail beside a lander's swaps.
	flushing *async.Task[*format.Flush]
	// claimed is the joining that its swaps have taken on.
	claimed []remote.Stretch
}

// swap adds a record to v, and names the entries that it sets aside and the next lander. request is the laptop's own.
// Losing is no error.
func (s *swapper) swap(ctx context.Context, v *remote.View, request *remote.Request, rec *format.Record, unread []format.Entry, next format.Lander) (policy.Swapped, error) {
	m, err := s.successor(ctx, v, rec, next.ID != s.me)
	if err != nil {
		return policy.Swapped{}, err
	}
	m.Unread = slices.Concat(m.Unread, unread)
	next.Throttled = s.client.IsThrottled(v)
	m.Lander = stamp(next, v)
	if next.ID == (format.ID{}) || next.Merges && !next.Leaving {
		m.Inbox.OffersFrom = m.Generation + 1
	}
	var claim []remote.Stretch
	if next.ID != s.me {
		claim = s.client.Joiner.ClaimJoining(v, m)
	} else {
		s.client.Joiner.OfferJob(v, m, rec, s.own)
	}
	result := policy.Swapped{SentAt: time.Now(), Chance: s.client.Chance()}
	newer, err := s.client.Swap(ctx, request, v, m)
	if errors.Is(err, bucket.ErrThrottled) {
		result.Throttled = true
		result.Pause = s.client.Refusals.Pause(s.client.Current(), result.Chance)
		return result, nil
	}
	result.Won = err == nil && s.client.HasSeen(rec)
	if result.Won {
		s.claimed = append(s.claimed, claim...)
	}
	if result.Won && next.ID == s.me && s.flushing == nil && format.TailSize(newer.Manifest) >= format.FlushAt {
		s.flushing = async.Start(func() (*format.Flush, error) { return s.client.UploadFlush(ctx, newer.Manifest) })
	}
	return result, err
}

// stamp completes the lander that a swap of v names.
func stamp(next format.Lander, v *remote.View) format.Lander {
	if next.ID == (format.ID{}) {
		return format.Lander{}
	}
	next.Generation = v.Generation + 1
	next.Time = v.Now().Unix()
	next.Streak = 1
	if v.Lander.ID == next.ID && v.Lander.Generation == v.Generation {
		next.Streak += v.Lander.Streak
	}
	return next
}

// successor is the client's, but keeps the upload of index files out of the way of saving. A lander uploads them beside
// its swaps, and a swap that only adds to the queue leaves them to a later one for as long as it can. The last
// swap of a turn waits for an upload that would otherwise be wasted.
func (s *swapper) successor(ctx context.Context, v *remote.View, rec *format.Record, last bool) (*format.Manifest, error) {
	rec.ID = s.client.NewID()
	next := v.FollowedBy(rec)
	long := format.TailSize(next) >= format.LongestTail && format.TailSize(v.Manifest) >= format.FlushAt
	var flush *format.Flush
	if s.flushing != nil && (long || last && len(rec.Entries) == 0 || !s.flushing.Running()) {
		uploaded, err := async.Take(&s.flushing)
		if err == nil {
			flush = uploaded
		}
	}
	next.Shorten(flush)
	hurried := len(rec.Entries) > 0 || v.Lander.ID == s.me
	if v.Generation > 0 && (len(next.Tail) <= len(v.Tail) || hurried && !long) {
		return next, nil
	}
	if v.Generation == 0 || !long {
		return s.client.Successor(ctx, v, rec)
	}
	flush, err := s.client.UploadFlush(ctx, v.Manifest)
	next.Shorten(flush)
	return next, err
}
