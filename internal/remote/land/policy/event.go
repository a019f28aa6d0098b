package policy

import (
	"time"

	"tabletrail/internal/remote/format"
)

// An Event is something that has happened. Each type of this file is one.
type Event interface {
	// note records the event in the state, before the role acts on it.
	note(*State)
}

// Started begins the sync, once its work is uploaded or small enough to go in a record.
type Started struct {
	// Saved is set if the host has all of the work already.
	Saved bool
	// Near is set if the laptop can catch up with no download, and nothing waits in the queue.
	Near bool
	// Missed counts the records that it has not fetched.
	Missed uint64
}

// ManifestSeen gives the newest manifest. Its times are by this laptop's clock.
type ManifestSeen struct {
	Generation uint64
	// ReadAt is when the host last vouched for it, and SwappedAt when it was written.
	ReadAt, SwappedAt time.Time
	// Lander is the laptop that it names, if any. That one's last swap made LanderGeneration, at LanderAt.
	Lander           format.ID
	LanderGeneration uint64
	LanderAt         time.Time
	// Streak counts the swaps that it has made on end.
	Streak uint64
	// Merges is set if the lander merges the queue, and Leaving if it asks for a successor.
	Merges, Leaving bool
	// Guest is set if it has only been given the time for one swap of its own.
	Guest bool
	// Extra is how much longer than another lander it may take.
	Extra time.Duration
	// Throttled is set if the host has asked this laptop, or the lander, for fewer requests.
	Throttled bool
	// RoundTrip is about how long a small request takes on an idle link.
	RoundTrip time.Duration

	// Polled is set if this answers ReadManifest, and Took is then how long the request took.
	Polled bool
	Took   time.Duration
	// Saved is set once the log names this laptop's work, and Decided once it has its verdict.
	Saved, Decided bool
	// Reuploaded is set if cleanup voided the work's pack, so that it has a new one, which needs a new ticket.
	Reuploaded bool
}

// WorkSeen says what a swap of the newest manifest could carry.
type WorkSeen struct {
	// Own is set if this laptop's work could be queued, and Tickets counts the others that could.
	Own     bool
	Tickets int
	// Batch is set if a merge is ready. Backlog is set if the queue may hold more than that, and Slow if some of it
	// takes long to merge.
	Batch, Backlog, Slow bool
	// FetchingLarge is set while a large entry is downloaded, to be merged.
	FetchingLarge bool
	// Stuck is set while the laptop's disk or its downloads hold up its merges, so that another might do better.
	Stuck bool
	// Offer is a laptop that asks for the lead, if any does.
	Offer format.ID
	// Listed is set once a listing has ended since the watch began.
	Listed bool
	// ListTime is how long the quickest listing took. HeldUp is how much longer than that a short one took, if one has
	// just ended.
	ListTime, HeldUp time.Duration
}

// TicketsCounted answers CountTickets.
type TicketsCounted struct {
	Ahead int
}

// TicketPosted answers PostTicket, whether or not the host took it.
type TicketPosted struct{}

// OfferPosted answers PostOffer, whether or not the host took it.
type OfferPosted struct{}

// CaughtUp answers CatchUp.
type CaughtUp struct {
	Generation uint64
	Built      bool
	Took       time.Duration
	// Enough is set if the laptop has fetched the merges of its own work, and of all small entries saved before it began.
	Enough bool
	// Ahead counts the entries of the queue before its own, or all if it has none there.
	Ahead int
	// Large is set if the queue has a large entry.
	Large bool
}

// Swapped answers Swap.
type Swapped struct {
	SentAt time.Time
	// Won is set if the swap was applied. Tickets then counts those of other laptops that it queued, and Verdicts their
	// entries that it decided.
	Won               bool
	Tickets, Verdicts int
	// Throttled is set if the host wants fewer swaps. If it takes none at all, Pause is how long to leave it alone.
	Throttled bool
	Pause     time.Duration
	// Chance is a random number from 0 up to 1.
	Chance float64
}

// Updated answers Update.
type Updated struct{}

// Tick means that the time of a WakeAt has come.
type Tick struct{}

func (e Started) note(s *State) {
	s.beganAt = s.now
	s.firstGeneration = s.host.Generation
	switch {
	case e.Saved:
		s.decided = true
		s.becomeSaved()
	case e.Near && !s.anotherLeads() && !s.isInAStream(e.Missed):
		s.emit(MergeOwn{})
		s.become(Solo)
	default:
		s.become(Candidate)
	}
}

func (e ManifestSeen) note(s *State) {
	overtaken := e.Generation > e.LanderGeneration
	if e.LanderGeneration != s.host.LanderGeneration || overtaken != s.overtaken || s.heardAt.IsZero() {
		s.overtaken = overtaken
		s.heardAt = e.ReadAt
	}
	s.isRefused = s.isRefused && e.Generation == s.host.Generation
	s.host = e
	if e.Decided && !s.decided {
		s.decided = true
		s.decidedBy = e.Generation
	}
	if e.Polled {
		s.polling = false
	}
	if e.Polled && (s.role == Waiting || s.role == Following && s.expectsVerdict()) {
		s.adaptDownloads(e.Took)
	}
	if e.Reuploaded {
		s.ticket = notice{posting: s.ticket.posting}
	}
	if e.Saved && !s.saved {
		s.becomeSaved()
	}
}

func (e WorkSeen) note(s *State) {
	s.work = e
	if e.HeldUp > 0 && s.role == Landing {
		s.adaptDownloads(s.host.RoundTrip + e.HeldUp)
	}
}

func (e TicketsCounted) note(s *State) {
	s.line.counting = false
	s.line.ahead = e.Ahead
}

func (TicketPosted) note(s *State) { s.ticket.posted() }

func (OfferPosted) note(s *State) { s.offer.posted() }

func (e CaughtUp) note(s *State) {
	s.catchingUp = false
	s.caughtUp = e
	if e.Enough && !s.enough {
		s.enough = true
		s.emit(Update{})
	}
	s.near = e.Built && (e.Took < quickCatchUp || s.slowCatchUps >= mostSlowCatchUps)
	if e.Built && !s.near {
		s.slowCatchUps++
	}
}

func (e Swapped) note(s *State) {
	s.swapping = false
	s.isRefused = e.Pause > 0
	switch {
	case e.Won:
		s.won(e)
	case e.Throttled:
		s.throttled(e)
	default:
		s.lost(e)
	}
}

func (Updated) note(s *State) {
	s.updated = true
	s.updatedAt = s.now
}

func (Tick) note(*State) {}
