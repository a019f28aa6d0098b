package merging

import (
	"context"
	"errors"
	"slices"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/storage/chunk"
)

// rehearsalPatience is how long newer entries wait for a rehearsal's next batch. If they go first, what it makes is
// merged again on top of them.
const rehearsalPatience = 4 * batchTime

// rehearsals is what a merger knows of the entries that may have killed another.
type rehearsals struct {
	// running rehearses the work in pending. The requests in done have been, and killers are the tips that failed.
	running *async.Task[[]chunk.Hash]
	pending []Part
	done    map[format.ID]bool
	killers []chunk.Hash
	// awaited are the tips of the work that has yet to be rehearsed.
	awaited map[chunk.Hash]bool
	// told brings the batches of the one that is running, and made has those that have come and may be taken over.
	told chan Made
	made []Made
	// Until leadsUntil, the merger leaves the next batch to the rehearsal.
	leadsUntil time.Time
}

// awaits reports whether some commits have work that has yet to be rehearsed, as when its owner sends it again.
func (r *rehearsals) awaits(commits []*history.Commit) bool {
	return slices.ContainsFunc(commits, func(c *history.Commit) bool { return r.awaited[c.Hash] })
}

func (r *rehearsals) leads() bool { return r.running != nil && time.Now().Before(r.leadsUntil) }

// overdue returns a channel that tells when the rehearsal has lost its lead, or nil if it has none.
func (r *rehearsals) overdue() <-chan time.Time {
	if r.leadsUntil.IsZero() {
		return nil
	}
	return time.After(time.Until(r.leadsUntil))
}

// listen takes in what the running rehearsal has made, and its end.
func (r *rehearsals) listen() {
	ended := r.running != nil && !r.running.Running()
	for len(r.told) > 0 {
		made := <-r.told
		if !made.TooSlow.IsZero() {
			r.killers = append(r.killers, made.TooSlow)
			continue
		}
		for _, v := range made.Record.Verdicts {
			r.done[v.Request] = true
		}
		r.made = append(r.made, made)
	}
	if ended {
		killers, _ := async.Take(&r.running) // it never fails
		r.killers = append(r.killers, killers...)
		for _, part := range r.pending {
			r.done[part.Entry.Request] = true
		}
	}
}

// takeOverRehearsed returns the next batch of a rehearsal, if that can take the place of next. It must decide only
// entries that have arrived.
func (m *Merger) takeOverRehearsed(host remote.Fetched, next *Batch, arrived []format.Entry) *Batch {
	r := &m.rehearsals
	r.listen()
	if len(r.made) == 0 {
		return nil
	}
	made := r.made[0]
	r.made = r.made[1:]
	b := newBatch(m.Client, host, next.before)
	parts, err := m.soundParts(made, next, arrived)
	if err == nil {
		err = b.become(made, parts)
	}
	m.Client.Options.Trace("taking over a batch of %d requests: %v", len(made.Record.Verdicts), err)
	if err != nil { // the merger's own batch deals with it
		r.made = nil
		r.leadsUntil = time.Time{}
		return nil
	}
	r.leadsUntil = time.Now().Add(rehearsalPatience)
	return b
}

var errOvertaken = errors.New("other work was decided first")

// soundParts returns those that a rehearsal's batch has decided, once they have passed the checks of any entry.
func (m *Merger) soundParts(made Made, next *Batch, arrived []format.Entry) (parts []Part, err error) {
	if len(next.Record.Verdicts) > 0 {
		return nil, errOvertaken
	}
	for _, v := range made.Record.Verdicts {
		at := slices.IndexFunc(m.rehearsals.pending, func(p Part) bool { return p.Entry.Request == v.Request })
		if at < 0 || !slices.Contains(arrived, m.rehearsals.pending[at].Entry) {
			return nil, errOvertaken
		}
		part := m.rehearsals.pending[at]
		if err := async.Guard(func() error { return m.checkQueued(part.Entry) }); err != nil {
			return nil, err
		}
		parts = append(parts, part)
	}
	return parts, nil
}

func (m *Merger) checkQueued(e format.Entry) error {
	work, commits, err := m.open(e)
	if err != nil {
		return err
	}
	if work.Tip == nil {
		return errOvertaken
	}
	return checkEntry(m.Client.Repo.Graph, work, commits)
}

// rehearsed returns the entries that the merger may add to a batch itself, and starts a rehearsal for those that need one.
func (m *Merger) rehearsed(ctx context.Context, b *Batch, entries []format.Entry) (ready []format.Entry, err error) {
	r := &m.rehearsals
	r.awaited = map[chunk.Hash]bool{}
	var lived, due []Part
	for _, e := range entries {
		part, doubted := m.doubted(e)
		if doubted && !r.done[e.Request] {
			r.awaited[part.Tip] = true
			due = append(due, part)
			continue
		}
		ready = append(ready, e)
		if doubted && !slices.Contains(r.killers, part.Tip) {
			lived = append(lived, part)
		}
	}
	if r.running == nil {
		due = slices.DeleteFunc(due, m.waitsForOlder)
		if len(due) > 0 && len(b.Record.Verdicts) > 0 { // it will begin from that batch
			return nil, nil
		}
		err = m.startRehearsal(ctx, b, lived, due)
	}
	if r.leads() {
		return nil, err
	}
	r.leadsUntil = time.Time{}
	return ready, err
}

// doubted returns the work of an entry that may have killed a lander. One that can't be read can't have.
func (m *Merger) doubted(e format.Entry) (_ Part, doubted bool) {
	if m.Understudy == nil || e.Generation > m.DoubtedUpTo {
		return Part{}, false
	}
	work, queued, err := m.Client.OpenEntry(e)
	if !queued || err != nil {
		return Part{}, false
	}
	before := seq.Map(work.Before, func(c *history.Commit) chunk.Hash { return c.Hash })
	return Part{Entry: e, Branch: work.Branch, Tip: work.Tip.Hash, Judged: work.Judged, Before: before, Packs: work.Packs}, true
}

func (m *Merger) waitsForOlder(part Part) bool {
	if len(m.absent) == 0 {
		return false
	}
	_, commits, err := m.open(part.Entry)
	return err == nil && m.mayOvertake(part.Entry, commits)
}

// startRehearsal starts one if any work is due. Work that has lived through another is merged meanwhile, so it comes
// first, and then no batch is of use.
func (m *Merger) startRehearsal(ctx context.Context, b *Batch, lived, due []Part) error {
	if len(due) == 0 {
		return nil
	}
	if err := m.Client.MakeDurable(); err != nil {
		return err
	}
	r := &m.rehearsals
	next := Rehearsal{AtHome: b.atHome, Refs: b.before, Work: slices.Concat(lived, due), Untried: slices.Clone(r.killers), Who: m.Sign()}
	told := make(chan Made, len(due))
	tell := func(made Made) {
		told <- made
		async.Signal(m.Wake)
	}
	if len(lived) == 0 {
		next.Useful = true
		r.leadsUntil = time.Now().Add(rehearsalPatience)
	}
	r.told = told
	r.pending = due
	rehearse := func() ([]chunk.Hash, error) { return next.killers(ctx, m.Understudy, len(lived), tell), nil }
	r.running = async.StartThen(rehearse, func() { async.Signal(m.Wake) })
	return nil
}
