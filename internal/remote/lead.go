package remote

import (
	"context"
	"errors"
	"slices"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/history"
)

// Who lands is a hint. Every time here only trades one wait for another: two landers, a paused one or a wrong clock
// lose swaps, and nothing else.
const (
	// longestIdle is how long the lander of a busy storm stays with an empty inbox, since whoever came next would
	// first have to catch up.
	longestIdle = 3 * time.Second
	// landerLife is the age, by the host's clock, at which a lander's last swap shows that it has gone.
	landerLife = 2 * longestIdle
	// shift is how long a lander works before it asks for a successor.
	shift = 2 * time.Minute
	// poorLink is the round trip from which a laptop leaves landing to others.
	poorLink = 600 * time.Millisecond
	// mostTickets is the most that one swap decides, which keeps the manifest small.
	mostTickets = 64
	// yieldEvery is how many swaps a lander makes on end before it leaves a gap for other writers.
	yieldEvery = 24
	// landersShare is how many swaps other writers let a lander make before they try one.
	landersShare = 3
	// roundTime is how long a lander goes on adding tickets to one swap, so that waiters don't take it for stalled.
	roundTime = 600 * time.Millisecond
	// leastShift is how long a busy lander works before it accepts an offer, so that handing over never starves the tickets.
	leastShift = 5 * time.Second
	// keepEvery is how often a lander saves what it has fetched and built.
	keepEvery = 10 * time.Second
)

// hasLander reports whether a lander is named whose last swap was recent.
func (v *view) hasLander() bool {
	return v.lander.id != id{} && v.now().Sub(time.Unix(v.lander.time, 0)) <= landerLife
}

// patience is how long a lander may go without a swap, while work waits, before it counts as stalled.
func (h *Host) patience() time.Duration { return 1500*time.Millisecond + 4*h.roundTrip() }

// observe returns the newest view, and notes when its lander was last seen to swap, or to be passed by the one swap
// that it must allow for.
func (s *syncer) observe() *view {
	v := s.current()
	if passed := v.generation > v.lander.beat; v.lander.beat != s.beat || passed != s.passed || s.beatAt.IsZero() {
		s.beat, s.passed, s.beatAt = v.lander.beat, passed, v.readAt
	}
	return v
}

// ledByAnother reports whether another laptop is landing. One that has not swapped since it was asked to, at the
// later of these times, is not: each waiter allows it a different while, so that they take over in turn.
func (s *syncer) ledByAnother(v *view, asked ...time.Time) bool {
	if v.lander.id == s.me || !v.hasLander() {
		return false
	}
	since := slices.MaxFunc(asked, time.Time.Compare)
	if since.IsZero() {
		return true
	}
	return v.readAt.Sub(slices.MaxFunc([]time.Time{since, s.beatAt}, time.Time.Compare)) < s.patience()+s.turn
}

// round makes one swap, which decides this laptop's own request and every ticket that it has read.
func (s *syncer) round(ctx context.Context, v *view) error {
	if err := sleep(ctx, time.Until(s.wonAt.Add(s.pace))); err != nil {
		return err
	}
	began := time.Now()
	refs, err := s.catchUp(ctx, v)
	if err != nil {
		return err
	}
	tickets, err := s.undecided(ctx, v)
	if err != nil {
		return err
	}
	b := s.newBatch(refs)
	err = s.decideAll(ctx, v, b, tickets)
	if errors.Is(err, errBatch) {
		s.inbox.reject(tickets)
		return nil
	}
	if err != nil {
		return err
	}
	s.options.Trace("decided %d requests in %v", len(b.record.verdicts), time.Since(began))
	// Whoever merges again after each lost swap never wins against writers who don't, so the record is kept for as
	// long as the winners leave alone what it rests on.
	for {
		rec, wins := b.record, s.wins
		if err := s.publish(ctx, v, &rec, s.nextLander(v, len(tickets) > 0)); err != nil {
			return err
		}
		newer := s.current()
		if s.wins > wins || newer.generation == v.generation || newer.lander != v.lander || !b.standsAfter(newer.manifest, v.generation) {
			return nil
		}
		v = newer
	}
}

// undecided returns the tickets that have been read and have no verdict by v, one for each request.
func (s *syncer) undecided(ctx context.Context, v *view) ([]entry, error) {
	tickets := s.inbox.ready(v.manifest)
	if len(tickets) == 0 {
		return nil, nil
	}
	taken := map[id]bool{}
	_, err := s.again(ctx, v, func(v *view) error {
		records, err := s.records(ctx, v, tickets[0].searched+1)
		for _, rec := range records {
			for _, decided := range rec.verdicts {
				taken[decided.request] = true
				s.inbox.close(decided.request)
			}
		}
		return err
	})
	tickets = slices.DeleteFunc(tickets, func(e entry) bool {
		defer func() { taken[e.request] = true }()
		return taken[e.request]
	})
	return tickets[:min(len(tickets), mostTickets)], err
}

var errBatch = errors.New("the tickets can't be merged")

func (s *syncer) decideAll(ctx context.Context, v *view, b *batch, tickets []entry) error {
	refs := b.before
	if own := s.own; own != nil {
		if own.alone {
			if err := s.absorb(ctx, own, refs, v.epoch); err != nil {
				return err
			}
		}
		if err := b.addOwn(ctx, own); err != nil {
			return err
		}
	}
	if len(tickets) > 0 {
		if err := s.trackHost(refs); err != nil {
			return err
		}
	}
	began := time.Now()
	for _, e := range tickets {
		if b.addTicket(ctx, e, s.reachable); time.Since(began) > roundTime {
			break
		}
	}
	if err := firstError(context.Cause(ctx), b.seal(ctx, s.sign())); err != nil {
		if ctx.Err() == nil && slices.ContainsFunc(tickets, func(e entry) bool { return !e.unfit }) {
			s.options.Trace("merging a batch: %v", err)
			return errBatch
		}
		return err
	}
	p, err := s.ship(ctx, b.fresh, v.epoch)
	b.record.packs, b.record.inline = append(b.record.packs, p.files...), p.rest
	return err
}

// trackHost keeps one set of all that is reachable on the host, so that each commit is walked once in a shift.
func (s *syncer) trackHost(refs history.Refs) error {
	if s.reachable == nil {
		s.reachable = s.repo.Graph.Ancestry()
	}
	for ref, head := range refs {
		if s.tracked[ref] != head {
			c, err := s.repo.Graph.Load(head)
			if err != nil {
				return err
			}
			s.reachable.Add(c)
		}
	}
	s.tracked = refs
	return nil
}

// nextLander returns whom this laptop's next swap should name.
func (s *syncer) nextLander(v *view, others bool) lander {
	leading := v.lander.id == s.me
	if !leading || s.own != nil {
		s.ledSince = time.Now()
	}
	if offer := s.inbox.offer(); leading && offer != (id{}) && (!others || time.Since(s.ledSince) > leastShift) {
		return lander{id: offer}
	}
	if s.roundTrip() > poorLink || !leading && !others && !s.contended && !s.inbox.expecting() && !s.othersWait() {
		return lander{}
	}
	return lander{id: s.me, leaving: time.Since(s.ledSince) > shift}
}

// publish swaps in a record and a lander. Losing the swap is no error.
func (s *syncer) publish(ctx context.Context, v *view, rec *record, next lander) error {
	var m *manifest
	var err error
	if v.lander.id == s.me {
		m, err = s.leadersSuccessor(ctx, v, rec)
	} else {
		m, err = s.successor(ctx, v, rec)
	}
	if err != nil {
		return err
	}
	if m.lander = next; next.id != (id{}) {
		m.lander.beat, m.lander.time = m.generation, v.now().Unix()
		if m.lander.streak = 1; v.lander.id == next.id && v.lander.beat == v.generation {
			m.lander.streak += v.lander.streak
		}
	}
	q := &request{}
	if s.own != nil {
		q = s.own.request
	}
	sentAt := time.Now()
	newer, err := s.swap(ctx, q, v, m)
	switch {
	case errors.Is(err, bucket.ErrThrottled) && v.lander.id == s.me:
		s.pace = min(sentAt.Sub(s.wonAt), longestIdle/2) + leastPoll
		return sleep(ctx, leastPoll)
	case errors.Is(err, bucket.ErrThrottled):
		s.contended = true
		return firstError(sleep(ctx, s.upTo(leastPoll+s.roundTrip())), s.poll(ctx, false))
	case err != nil:
		return err
	case !slices.ContainsFunc(newer.tail, func(r *record) bool { return r.id == rec.id }):
		s.contended = true
		return nil
	}
	for _, decided := range rec.verdicts {
		s.inbox.close(decided.request)
	}
	s.inbox.close(next.id)
	s.wins++
	s.wonAt, s.pace, s.decided = sentAt, s.pace*99/100, s.decided+len(rec.verdicts)
	if next.id == s.me && s.folding == nil && tailSize(newer.manifest) >= foldAt {
		s.folding = start(func() (*fold, error) { return s.uploadFold(ctx, newer.manifest) })
	}
	return nil
}

// leadersSuccessor is successor for a lander, which uploads index files beside its swaps and not before them.
func (s *syncer) leadersSuccessor(ctx context.Context, v *view, rec *record) (*manifest, error) {
	if s.folding == nil || s.folding.running() && tailSize(v.manifest) < longTail {
		return s.successor(ctx, v, rec)
	}
	f, err := s.folding.wait()
	s.folding = nil
	rec.id = s.newID()
	next := v.followedBy(rec)
	if err == nil {
		next.shorten(f)
	}
	if len(next.tail) > len(v.tail) {
		return s.successor(ctx, v, rec)
	}
	return next, nil
}

// lead lands others' tickets for as long as this laptop is named, and until the inbox has stayed empty for a while.
func (s *syncer) lead(ctx context.Context) error {
	if s.current().lander.id != s.me {
		return nil
	}
	s.o.Leading()
	s.ledSince = time.Now()
	s.inbox.watch(ctx)
	defer s.inbox.unwatch()
	var keeping *task[struct{}]
	defer func() { keeping.join() }()
	keptAt, busyAt, onEnd := time.Now(), time.Now(), 0
	for v := s.current(); v.lander.id == s.me; v = s.current() {
		if time.Since(keptAt) > keepEvery && !keeping.running() {
			keptAt, keeping = time.Now(), start(func() (struct{}, error) {
				return struct{}{}, s.makeDurable()
			})
		}
		tickets, err := s.undecided(ctx, v)
		idle := min(longestIdle, 2*s.roundTrip()+time.Duration(s.decided)*longestIdle/8) - time.Since(busyAt)
		switch {
		case err != nil:
		case onEnd >= yieldEvery:
			onEnd, err = 0, sleep(ctx, leastPoll+s.roundTrip())
		case len(tickets) > 0 || s.inbox.offer() != (id{}):
			err = s.round(ctx, v)
			busyAt, onEnd = time.Now(), onEnd+1
		case idle > 0 || s.inbox.expecting() && time.Since(busyAt) < landerLife:
			waited := time.Now()
			if err = s.awaitTickets(ctx, max(idle, leastPoll)); time.Since(waited) > s.roundTrip() {
				onEnd = 0
			}
		default:
			err = s.publish(ctx, v, &record{}, lander{})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *syncer) awaitTickets(ctx context.Context, most time.Duration) error {
	timer := time.NewTimer(most)
	defer timer.Stop()
	select {
	case <-s.inbox.arrived:
	case <-timer.C:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	return nil
}

// standBy takes over from a lander that has stalled with tickets waiting, or that asks for a successor. A laptop
// that has just caught up can do so at once, where those that wait would need seconds.
func (s *syncer) standBy(ctx context.Context, branch string) error {
	v := s.observe()
	if v.lander.id == (id{}) || s.roundTrip() > poorLink {
		return nil
	}
	stalled := func(v *view) bool { return v.lander.beat == s.beat && v.readAt.Sub(s.beatAt) > s.patience()*2/3 }
	if stalled(v) {
		listing, err := s.bucket.List(ctx, inboxFolder)
		if err != nil || !s.inbox.waiting(listing) {
			return err
		}
		s.contended = true
	} else if !v.lander.leaving {
		return nil
	}
	defer func() { s.chores = append(s.chores, s.offer.withdraw(ctx, s.Host)) }()
	for incumbent := v.lander.id; v.lander.id == incumbent && (v.lander.leaving || stalled(v)); v = s.observe() {
		ready, err := s.prepare(ctx, v, branch, true)
		switch {
		case err != nil:
		case ready && stalled(v):
			s.inbox.watch(ctx)
			s.contended, err = true, s.round(ctx, v)
		case ready:
			s.keepOffer(ctx)
			fallthrough
		default:
			err = s.poll(ctx, false)
		}
		if err != nil {
			return err
		}
	}
	s.passing.join()
	return s.lead(ctx)
}
