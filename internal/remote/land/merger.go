package land

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/split"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

const (
	// batchTime is how long a merger goes on adding entries to one batch, while those already in it wait.
	batchTime = 500 * time.Millisecond
	// batchBytes bounds the small packs of a batch, since one laptop must soon upload them again as a joined file.
	batchBytes = 192 << 10
)

// A merger makes batches of the queue, on a goroutine of its own, so that no merge holds up a swap. It makes the next
// batch on top of the last, while that one is still on its way.
type merger struct {
	client *remote.Client
	sign   func() repo.Authorship
	// download starts an entry's download, and reports whether that has ended.
	download func(format.Entry) bool
	// wake is signalled when the queue, a download or a batch has moved on, and changed when progress has.
	wake, changed chan struct{}
	batches       chan *batch

	// last is the batch that was handed over last.
	last *batch
	// reachable holds all that the tracked refs lead to, so that each of the host's commits is walked once.
	reachable *history.Ancestry
	tracked   history.Refs
	// suspects were in a batch that could not be sealed. Each now gets a batch to itself.
	suspects map[format.ID]bool
	// crashed are the entries whose merge has panicked. It would on every laptop, so they are set aside.
	crashed    map[format.ID]error
	slow       slowMerge
	rehearsals rehearsals

	mu       sync.Mutex
	progress progress
}

// progress is what a merger knows of the queue.
type progress struct {
	generation uint64
	entries    int
	slow       bool
}

// run hands over batches until ctx ends. Any other error is the laptop's own trouble, and condemns no entry.
func (m *merger) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		m.slow.task.Join()
		m.rehearsals.running.Join()
	}()
	defer cancel()
	for {
		b, err := m.next(ctx)
		if err != nil {
			return err
		}
		batches, wake := m.batches, m.wake
		if b == nil {
			batches = nil
		} else {
			wake = nil
		}
		select {
		case batches <- b:
			m.noteHandedOver(b)
		case <-wake:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// noteHandedOver makes a batch the one to build on, unless it rests on one that was dropped, which is known by now.
// Otherwise every batch could be built on a doomed one, for ever.
func (m *merger) noteHandedOver(b *batch) {
	doomed := b.stacked && !m.last.won.Load()
	m.last = b
	if doomed {
		m.last = nil
	}
}

// next catches up, and merges the entries that have arrived. It returns nil if there are none.
func (m *merger) next(ctx context.Context) (*batch, error) {
	began := time.Now()
	onItsWay := m.last != nil && !m.last.spent.Load()
	host, err := m.client.CatchUpUntil(ctx, m.client.Current(), nil)
	if err == nil {
		err = m.track(host.Refs)
	}
	if err != nil {
		return nil, err
	}
	m.slow.dropUnless(host.Queue)
	before := host.Refs
	if onItsWay {
		before = m.last.refs
	}
	arrived := slices.DeleteFunc(slices.Clone(host.Queue), func(e format.Entry) bool {
		return onItsWay && m.last.decides(e.Request) || !m.download(e)
	})
	if arrived, err = m.rehearsed(ctx, before, arrived); err != nil {
		return nil, err
	}
	m.report(host)
	b := newBatch(m.client, host, before)
	b.stacked = onItsWay
	err = m.fill(ctx, b, smallFirst(arrived))
	if errors.Is(err, async.ErrPanic) { // the batch may be half changed, so it is made again
		async.Signal(m.wake)
		return nil, nil
	}
	if err != nil || len(b.record.Verdicts) == 0 {
		return nil, err
	}
	if err := async.Guard(func() error { return b.seal(ctx, m.sign()) }); err != nil {
		return m.afterFailedSeal(ctx, b, host, err)
	}
	m.client.Options.Trace("decided %d requests in %v", len(b.record.Verdicts), time.Since(began))
	return b, b.ship(ctx)
}

// smallFirst orders entries so that a large one holds up no small one. Within each kind the oldest comes first.
func smallFirst(entries []format.Entry) []format.Entry {
	rank := func(e format.Entry) int {
		if remote.IsLarge(e) {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(entries, func(a, b format.Entry) int { return cmp.Compare(rank(a), rank(b)) })
	return entries
}

func (m *merger) fill(ctx context.Context, b *batch, entries []format.Entry) error {
	began := time.Now()
	size := int64(0)
	for _, e := range entries {
		if !remote.IsLarge(e) {
			size += e.File.Size
		}
		if len(b.record.Verdicts) > 0 && (m.suspects[e.Request] || time.Since(began) > batchTime || size > batchBytes) {
			return nil
		}
		if why := m.crashed[e.Request]; why != nil {
			b.setAside(e.Request, why)
			continue
		}
		err := async.Guard(func() error { return m.addEntry(ctx, b, e) })
		if errors.Is(err, async.ErrPanic) {
			m.crashed[e.Request] = err
			return err
		}
		if err != nil && !isEntrysFault(ctx, err) {
			return err
		}
		if err != nil {
			b.setAside(e.Request, err)
		}
		if m.suspects[e.Request] && b.decides(e.Request) {
			return nil
		}
	}
	return nil
}

// addEntry adds an entry to the batch, unless it is one that must first be merged apart.
func (m *merger) addEntry(ctx context.Context, b *batch, e format.Entry) error {
	work, queued, err := m.client.OpenEntry(e)
	if err != nil && !errors.Is(err, remote.ErrBadEntry) {
		return ownTrouble{err}
	}
	if !queued || err != nil {
		return err
	}
	commits, err := m.reachable.Missing(work.Tip)
	if err != nil {
		return err
	}
	it := item{request: e.Request, Work: work}
	if slices.Contains(m.rehearsals.killers, work.Tip.Hash) {
		it.apart = &split.Outcome{Waits: work.Tip}
	} else if e.IsList || isSlow(commits) {
		return m.addSlowly(ctx, b, it, commits)
	}
	if err := checkEntry(m.client.Repo.Graph, work, commits); err != nil {
		return err
	}
	return b.add(ctx, it)
}

// checkEntry checks the commits that an entry adds to what is reachable on the host.
func checkEntry(g *history.Graph, work remote.Work, commits []*history.Commit) error {
	if work.Packed == nil {
		return nil
	}
	err := checkPackIsWhole(g, commits, work.Packed)
	for _, c := range commits {
		if err == nil {
			err = g.Check(c)
		}
	}
	if err != nil && !repo.IsOwnFault(err) {
		return fmt.Errorf("%w: %s", remote.ErrBadEntry, err.Error())
	}
	return err
}

// checkPackIsWhole returns an error unless packs with these chunks have all that the commits add to their parents.
// That this laptop has a chunk, or that some other pack does, counts for nothing.
func checkPackIsWhole(g *history.Graph, commits []*history.Commit, packed map[chunk.Hash]bool) error {
	for h, err := range remote.ContentsOf(g, commits) {
		if err != nil {
			return err
		}
		if !packed[h] {
			return fmt.Errorf("it lacks chunk %s", h)
		}
	}
	return nil
}

// ownTrouble is a failure of this laptop's link or disk.
type ownTrouble struct{ error }

func (t ownTrouble) Unwrap() error { return t.error }

// isEntrysFault reports whether a merge failed because of what was merged. An entry is whole by then, so a chunk that
// is missing is one of the laptop's own.
func isEntrysFault(ctx context.Context, err error) bool {
	own := errors.As(err, new(ownTrouble)) || repo.IsOwnFault(err) || errors.Is(err, chunk.ErrMissing) || errors.Is(err, chunk.ErrNewerFormat)
	return !own && ctx.Err() == nil
}

// afterFailedSeal finds the entry that spoils a batch, by giving each a batch of its own, and sets that one aside.
func (m *merger) afterFailedSeal(ctx context.Context, failed *batch, host remote.Fetched, err error) (*batch, error) {
	if !isEntrysFault(ctx, err) {
		return nil, err
	}
	if verdicts := failed.record.Verdicts; len(verdicts) == 1 {
		b := newBatch(m.client, host, failed.before)
		b.stacked = failed.stacked
		b.setAside(verdicts[0].Request, err)
		return b, nil
	}
	for _, v := range failed.record.Verdicts {
		m.suspects[v.Request] = true
	}
	async.Signal(m.wake)
	return nil, nil
}

// track adds to reachable what the host's refs have gained.
func (m *merger) track(refs history.Refs) error {
	for ref, head := range refs {
		if m.tracked[ref] == head {
			continue
		}
		c, err := m.client.Repo.Graph.Load(head)
		if err != nil {
			return err
		}
		m.reachable.Add(c)
	}
	m.tracked = refs
	return nil
}

func (m *merger) report(host remote.Fetched) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := progress{generation: host.Generation, entries: len(host.Queue), slow: m.slow.task != nil || m.rehearsals.running != nil}
	if now != m.progress {
		m.progress = now
		async.Signal(m.changed)
	}
}

func (m *merger) lastProgress() progress {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.progress
}

// mergeOwn hands over one batch, of this laptop's own work, which is not in the queue.
func (m *merger) mergeOwn(ctx context.Context, own item, commits []*history.Commit) error {
	began := time.Now()
	host, err := m.client.CatchUpUntil(ctx, m.client.Current(), nil)
	if err != nil {
		return err
	}
	b := newBatch(m.client, host, host.Refs)
	if err := b.addUnqueued(ctx, own, commits); err != nil {
		return err
	}
	if err := b.seal(ctx, m.sign()); err != nil {
		return err
	}
	m.client.Options.Trace("decided %d requests in %v", 1, time.Since(began))
	if err := b.ship(ctx); err != nil {
		return err
	}
	select {
	case m.batches <- b:
	case <-ctx.Done():
	}
	return nil
}
