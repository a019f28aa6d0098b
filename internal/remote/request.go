package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tabletrail/internal/remote/format"
)

// A Request is one push or sync, as the log knows it. It learns its outcome from the log alone, since a swap that
// failed or went unanswered may have been applied, or be still on its way.
type Request struct {
	ID format.ID
	// Searched is the generation up to which the log has no verdict on it.
	Searched uint64
	// SavedAt is the generation of a record that has its entry or its verdict, once that has been found.
	SavedAt uint64
	// DecidedAt is that of its verdict.
	DecidedAt uint64
	// Job is the joining that its owner tries for: the one with its verdict, or else the last before that.
	Job Stretch
	// HeldMeanwhile are the verdicts that sent any work to review while it was undecided, unless their branch has ended since.
	HeldMeanwhile []format.Verdict
	// inFlight is the generation that a swap of its own would make, if that swap may have been or may yet be applied.
	inFlight uint64
	// PostedAt is when a ticket for it was last sent to the host, if one ever was.
	PostedAt time.Time
}

// ticketMayLand reports whether a lander may yet land the request. An expired ticket may be in the hands of one that
// is paused, so nothing but the log ends that.
func (q *Request) ticketMayLand() bool { return !q.PostedAt.IsZero() }

// swapMayLand reports whether a swap of the request's own may have been applied, or be still on its way.
func (q *Request) swapMayLand() bool { return q.inFlight > q.Searched }

// NewRequest returns a request that is made after v was read.
func (client *Client) NewRequest(v *View) *Request {
	return &Request{ID: client.NewID(), Searched: v.Generation}
}

// VerdictOn returns the verdict on a request, if the log has one by the end of v.
func (client *Client) VerdictOn(ctx context.Context, q *Request, v *View) (found *format.Verdict, err error) {
	if v.Generation <= q.Searched {
		return nil, nil
	}
	_, err = client.RetryAfterCleanup(ctx, v, func(v *View) error {
		records, err := client.Records(ctx, v, q.Searched+1)
		if err != nil {
			return err
		}
		if q.SavedAt == 0 {
			q.SavedAt = savedAt(records, q.ID)
			if err := client.ConfirmSaved(ctx, q); err != nil {
				return err
			}
		}
		q.notePlaces(records)
		q.noteHolds(records)
		found = findVerdict(records, q.ID)
		if found == nil {
			q.Searched = v.Generation
		}
		return nil
	})
	return found, err
}

// notePlaces sets DecidedAt and Job. Laptops that hear of several jobs at once thus try for different ones.
func (q *Request) notePlaces(records []*format.Record) {
	for i, rec := range records {
		if findVerdict(records[i:i+1], q.ID) != nil {
			q.DecidedAt = rec.Generation
		}
		if rec.JobFrom > 0 && (q.DecidedAt == 0 || q.Job.Last < q.DecidedAt) {
			q.Job = jobOf(rec)
		}
	}
}

func (q *Request) noteHolds(records []*format.Record) {
	for _, rec := range records {
		for _, v := range rec.Verdicts {
			if v.Outcome == format.InReview {
				q.HeldMeanwhile = append(q.HeldMeanwhile, v)
			}
		}
		for _, m := range rec.Moves {
			q.HeldMeanwhile = slices.DeleteFunc(q.HeldMeanwhile, func(v format.Verdict) bool { return v.Branch == m.Ref && m.Head.IsZero() })
		}
	}
}

// GlanceAt notes whether the tail of v shows that the request is saved. It makes no request, and leaves work that was
// set aside to VerdictOn. ConfirmSaved must follow.
func (q *Request) GlanceAt(v *View) {
	if found := findVerdict(v.Tail, q.ID); found == nil || found.Outcome != format.SetAside {
		q.SavedAt = cmp.Or(q.SavedAt, savedAt(v.Tail, q.ID))
	}
}

// ConfirmSaved takes back a SavedAt that has just been set, unless the host still has the request's files.
func (client *Client) ConfirmSaved(ctx context.Context, q *Request) error {
	if q.SavedAt == 0 {
		return nil
	}
	err := client.confirmUploads(ctx, client.Freshness())
	if err != nil {
		q.SavedAt = 0
	}
	return err
}

// savedAt returns the generation of the first of the records that queues or decides a request, or else 0.
func savedAt(records []*format.Record, request format.ID) uint64 {
	for _, rec := range records {
		if format.Queue(rec.Entries).Has(request) || slices.ContainsFunc(rec.Verdicts, func(v format.Verdict) bool { return v.Request == request }) {
			return rec.Generation
		}
	}
	return 0
}

// findVerdict returns the verdict on a request, in whichever of the records it is.
func findVerdict(records []*format.Record, request format.ID) *format.Verdict {
	for _, rec := range records {
		for i, v := range rec.Verdicts {
			if v.Request == request {
				return &rec.Verdicts[i]
			}
		}
	}
	return nil
}

// giveUp returns the error with which a request that has no verdict ends. It says "not saved" only if the request
// can no longer land.
func (q *Request) giveUp(cause error) error {
	if q != nil && (q.ticketMayLand() || q.swapMayLand()) && !errors.Is(cause, ErrUnknown) {
		return fmt.Errorf("%w: %v", ErrUnknown, cause) //nolint:errorlint // the cause must not pass for the outcome
	}
	if errors.Is(cause, context.DeadlineExceeded) {
		return fmt.Errorf("%w: time ran out, and nothing was saved", ErrUnreachable)
	}
	return cause
}

// PartlySaved returns the error of a call that failed after it had saved some work, and so can't say that nothing changed.
func PartlySaved(cause error) error {
	if errors.Is(cause, ErrUnknown) {
		return cause
	}
	return fmt.Errorf("%w. Part of it is saved: %v", ErrUnknown, cause) //nolint:errorlint // as in giveUp
}
