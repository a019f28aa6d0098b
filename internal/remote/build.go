package remote

import (
	"context"
	"maps"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/data/history"
	"tabletrail/internal/storage/chunk"
)

// Scattered edits touch most leaves of a table, so each pass over it costs time and disk again. A catch-up therefore
// builds ahead just once, and as late as it can: so that the pass ends about when the download does.
const (
	// buildPerByte is about how long one core takes to build what one byte of a download brings, and mostBuildCores
	// how many share that work.
	buildPerByte   = 1800 * time.Nanosecond
	mostBuildCores = 3
	// leastAhead is the least time that building ahead must be able to save.
	leastAhead = 400 * time.Millisecond
	// A second pass costs at least one part in passShare of the whole build, and must be able to save as much.
	passShare = 4
	// A download is built at its end, while the laptop fetches or waits for the rest, if it has leastUnbuilt bytes and
	// is restShare times as large as that rest.
	leastUnbuilt = 256 << 10
	restShare    = 8
)

// pace follows the bytes of one catch-up's downloads: those that have arrived, and those that the mirror has passed.
type pace struct {
	began          time.Time
	arrived        atomic.Int64
	entered, total int64
	built          bool
}

// isTimeToBuild reports whether what has come can just be built before the rest is here.
func (p *pace) isTimeToBuild() bool {
	if p.built || p.entered == 0 {
		return false
	}
	arrived := p.arrived.Load()
	left := time.Duration(float64(time.Since(p.began)) * float64(p.total-arrived) / float64(arrived))
	return left >= max(leastAhead, buildTime(p.total)/passShare) && left <= buildTime(p.entered)
}

func buildTime(bytes int64) time.Duration {
	return time.Duration(bytes) * buildPerByte / time.Duration(min(runtime.GOMAXPROCS(0), mostBuildCores))
}

// A builder builds the head of one branch, beside the downloads that bring it.
type builder struct {
	mu sync.Mutex
	// build is nil unless a branch is wanted.
	build  func(history.Refs)
	latest *async.Task[struct{}]
	// unbuilt counts the bytes that the mirror has passed since the last build began.
	unbuilt int64
	// flush saves what was built, which frees memory and leaves less for the last save.
	flush    func()
	flushing sync.WaitGroup
	// index brings the index of history up to a head, and indexing is the last task that does.
	index    func(chunk.Hash)
	indexing *async.Task[struct{}]
}

// consider starts the pass ahead if it is due, after a step that has brought some bytes.
func (b *builder) consider(p *pace, refs history.Refs, bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unbuilt += bytes
	if b.build != nil && !b.latest.Running() && p.isTimeToBuild() {
		p.built = true
		b.start(refs, func() { b.flushing.Go(b.flush) })
	}
}

// finish builds what a download has brought, if few more bytes are to come. One more pass then costs little.
func (b *builder) finish(refs history.Refs, toCome func() int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.build != nil && b.unbuilt >= max(leastUnbuilt, restShare*toCome()) {
		b.start(refs, func() {})
	}
}

// start builds once the last build has ended, and then calls done. The lock must be held.
func (b *builder) start(refs history.Refs, done func()) {
	b.unbuilt = 0
	before, build := b.latest, b.build
	refs = maps.Clone(refs)
	b.latest = async.Start(func() (struct{}, error) {
		before.Join()
		build(refs)
		done()
		return struct{}{}, nil
	})
}

// startIndexing brings the index of history up to a head beside the build, if one is wanted, and reports whether it does.
func (b *builder) startIndexing(main chunk.Hash) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.build == nil {
		return false
	}
	before, index := b.indexing, b.index
	b.indexing = async.Start(func() (struct{}, error) {
		before.Join()
		index(main)
		return struct{}{}, nil
	})
	return true
}

// joinIndexing must come before a save that is to keep the index.
func (b *builder) joinIndexing() {
	b.mu.Lock()
	indexing := b.indexing
	b.mu.Unlock()
	indexing.Join()
}

func (b *builder) join() {
	b.mu.Lock()
	latest := b.latest
	b.mu.Unlock()
	latest.Join()
}

// bytesToCome returns the size of the work that the laptop knows to be in the queue, or to follow in the log.
func (client *Client) bytesToCome() (size int64) {
	m := client.Mirror
	for _, e := range m.Queue {
		size += e.File.Size
	}
	for _, rec := range client.Current().Tail {
		if rec.Generation <= m.Fetched.Generation {
			continue
		}
		size += rec.PackBytes()
		for _, e := range rec.Entries {
			size += e.File.Size
		}
	}
	return size
}

// BuildAhead has catch-ups build some of a branch while they download the rest, until stop is called.
func (client *Client) BuildAhead(ctx context.Context, branch string) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	b := &client.builder
	b.mu.Lock()
	defer b.mu.Unlock()
	b.index = func(main chunk.Hash) { client.Repo.IndexHistory(ctx, main) }
	b.flush = func() { _ = client.MakeDurable() }
	b.build = func(refs history.Refs) {
		began := time.Now()
		_, err := client.build(ctx, refs[branch]) // if it fails, so will the build that counts
		client.Options.Trace("built ahead in %v: %v", time.Since(began), err)
	}
	return func() {
		cancel()
		b.mu.Lock()
		b.build = nil
		b.mu.Unlock()
		b.join()
		b.joinIndexing()
		b.flushing.Wait()
	}
}

// Build builds a commit's tables, and returns the commit, or nil for the zero hash. It goes on from what was built ahead.
// The current branch is expected to move there.
func (client *Client) Build(ctx context.Context, head chunk.Hash) (*history.Commit, error) {
	b := &client.builder
	b.join()
	b.mu.Lock()
	b.unbuilt = 0
	b.mu.Unlock()
	return client.build(ctx, head)
}

func (client *Client) build(ctx context.Context, head chunk.Hash) (*history.Commit, error) {
	if head.IsZero() {
		return nil, nil
	}
	c, err := client.Repo.Graph.Load(head)
	if err != nil {
		return nil, err
	}
	if err := client.Repo.BuildNext(ctx, c); err != nil {
		return nil, err
	}
	return c, nil
}
