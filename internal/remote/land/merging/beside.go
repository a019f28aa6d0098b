package merging

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
)

// A large entry is merged beside the queue, in rounds. The first merges it against a fixed head, and each later one
// catches up with what has landed meanwhile (follow.go). Once the rounds are short, or get no shorter, other entries and
// pushes wait for one. So it is never starved, and they wait only for as long as the last round takes. If that takes far longer than
// the one before, they go on.

// shortRound is one that the queue may wait for.
const shortRound = time.Second

// A largeMerge is that of the queue's oldest large entry.
type largeMerge struct {
	entry format.Entry
	// arrived is set once it has been downloaded.
	arrived bool
	// merger belongs to the round that is running, if any.
	merger  *Merger
	running *async.Task[round]
	cancel  func()
	last    round
	// holdsQueue is set once other work waits for its rounds.
	holdsQueue bool
	// isOverdue says that it has waited long enough for the one that is running.
	isOverdue atomic.Bool
}

// isWaitedFor may be called on nil.
func (l *largeMerge) isWaitedFor() bool { return l != nil && l.holdsQueue && !l.isOverdue.Load() }

// A round has made a batch of the one entry, and has uploaded that.
type round struct {
	batch *Batch
	took  time.Duration
}

// tendLarge starts a round if one is due. It returns the last one's batch if that can take the place of next.
func (m *Merger) tendLarge(ctx context.Context, host remote.Fetched, next *Batch) (*Batch, error) {
	large := m.chooseLarge(host.Queue)
	if large == nil || m.isOnItsWay(large.entry.Request) {
		return nil, nil
	}
	large.arrived = m.Download(large.entry)
	if !large.arrived || large.entry != host.Queue[0] || large.running.Running() { // it may contain an older entry
		return nil, nil
	}
	if err := large.endRound(); err != nil {
		return nil, err
	}
	isIdle := len(next.Record.Verdicts) == 0
	switch done := large.last.batch; {
	case isIdle && done.mayReplace(next):
		done.checked = next.checked
		done.onHost = next.onHost
		return done, nil
	case !large.holdsQueue:
		large.startRound(ctx, host, host.Refs, m)
	case isIdle:
		large.startRound(ctx, host, next.before, m)
	}
	return nil, nil
}

// chooseLarge returns the merge of the oldest large entry, or nil. It ends that of one which has left the queue.
func (m *Merger) chooseLarge(queue format.Queue) *largeMerge {
	if m.large != nil && !queue.Has(m.large.entry.Request) {
		m.large.stop()
		m.large = nil
	}
	if at := slices.IndexFunc(queue, format.Entry.IsLarge); at >= 0 && m.large == nil && m.TakesLarge(queue) {
		own := m.Config
		own.Wake = make(chan struct{}, 1)
		m.large = &largeMerge{entry: queue[at], merger: New(own)}
	}
	return m.large
}

// isHeldUp reports whether small entries must wait for a large one's round.
func (m *Merger) isHeldUp() bool {
	return m.large.isWaitedFor() && !m.isOnItsWay(m.large.entry.Request)
}

// stop may be called on nil.
func (l *largeMerge) stop() {
	if l != nil && l.running != nil {
		l.cancel()
		l.running.Join()
	}
}

// startRound has the entry decided on top of some refs, and the queue's merger woken after that.
func (l *largeMerge) startRound(ctx context.Context, host remote.Fetched, before history.Refs, queue *Merger) {
	ctx, l.cancel = context.WithCancel(ctx)
	last, holdsQueue := l.last.batch, l.holdsQueue
	overdue := time.AfterFunc(mergePatience+2*l.last.took, func() {
		l.isOverdue.Store(true)
		async.Signal(queue.Wake)
	})
	play := func() (round, error) {
		began := time.Now()
		b, err := l.rehearse(ctx, host, before)
		if b == nil && err == nil {
			b, err = l.decide(ctx, host, before, last)
		}
		overdue.Stop()
		if err != nil {
			return round{}, err
		}
		l.merger.Client.Options.Trace("decided %d requests in %v", 1, time.Since(began))
		if holdsQueue {
			queue.noteUploading(time.Now())
			defer queue.noteUploading(time.Time{})
		}
		err = b.ship(ctx)
		return round{b, time.Since(began)}, err
	}
	l.merger.Client.Options.Trace("starting a round for %s, and the queue waits: %v", l.entry.Request, holdsQueue)
	l.running = async.StartThen(play, func() { async.Signal(queue.Wake) })
}

// endRound takes in a round that has just ended, if there is one.
func (l *largeMerge) endRound() error {
	if l.running == nil {
		return nil
	}
	ended, err := async.Take(&l.running)
	l.cancel()
	l.isOverdue.Store(false)
	gains := l.last.batch == nil || ended.took < l.last.took*2/3
	l.holdsQueue = l.holdsQueue || ended.took < shortRound || !gains
	l.last = ended
	return err
}

// rehearse returns once the entry has been rehearsed, if it must be, with the batch that this made, if any.
func (l *largeMerge) rehearse(ctx context.Context, host remote.Fetched, before history.Refs) (*Batch, error) {
	m := l.merger
	if err := m.track(host.Refs); err != nil {
		return nil, err
	}
	next, entries := newBatch(m.Client, host, before), []format.Entry{l.entry}
	for ctx.Err() == nil {
		if b := m.takeOverRehearsed(host, next, entries); b != nil {
			return b, nil
		}
		if ready, err := m.rehearsed(ctx, next, entries); len(ready) > 0 || err != nil {
			return nil, err
		}
		m.rehearsals.running.Join()
	}
	return nil, context.Cause(ctx)
}

// decide returns a sealed batch. It goes on from the last round's if it can, and otherwise starts afresh.
func (l *largeMerge) decide(ctx context.Context, host remote.Fetched, before history.Refs, last *Batch) (*Batch, error) {
	m := l.merger
	if last != nil {
		b := newBatch(m.Client, host, before)
		err := async.Guard(func() error { return b.follow(ctx, last, m.Sign()) })
		m.Client.Options.Trace("catching up with what landed meanwhile: %v", err)
		if err == nil || !isEntrysFault(ctx, err) {
			return b, err
		}
	}
	m.Client.Options.Trace("merging a large entry afresh")
	for {
		b := newBatch(m.Client, host, before)
		if err := m.decideAlone(ctx, b, l.entry); !errors.Is(err, errMakeAgain) {
			return b, err
		}
	}
}

// decideAlone fills a batch with one entry that has arrived, and seals it.
func (m *Merger) decideAlone(ctx context.Context, b *Batch, e format.Entry) error {
	if _, err := m.fill(ctx, b, []format.Entry{e}); err != nil {
		return err
	}
	if err := async.Guard(func() error { return b.seal(ctx, m.Sign()) }); err != nil {
		return cmp.Or(m.afterFailedSeal(ctx, b, err), errMakeAgain)
	}
	return nil
}

// mayReplace reports whether a finished batch, which may be nil, can be handed over in place of an empty one.
func (b *Batch) mayReplace(next *Batch) bool {
	return b != nil && !b.spent.Load() && maps.Equal(b.before, next.before) && b.nameable(b.client.Current().Manifest)
}
