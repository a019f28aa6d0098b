package tree

import (
	"cmp"
	"context"
	"iter"
	"runtime"
)

// An Edit sets or deletes one key. An empty value is a value, and deleting an absent key does nothing.
type Edit struct {
	Key, Value []byte
	Delete     bool
}

// Edits is a stream of edits, which ends at the first error. Their slices are valid only during the yield.
type Edits = iter.Seq2[Edit, error]

// A Change is one key's value before and after. Nil means absent; a present, empty value is not nil.
type Change struct{ Key, Old, New []byte }

// Changes is a stream of changes, which ends at the first error. Their slices are valid only during the yield.
type Changes = iter.Seq2[Change, error]

// Apply returns the tree with the edits made. Their keys must rise strictly, or it fails with ErrOrder.
// Applied to the empty tree, it is the bulk builder.
//
// It needs little memory however many edits there are, works on all cores, and reuses untouched subtrees
// without reading them. An error from the stream is returned as it is. A failure leaves only unreferenced chunks.
func (t Tree) Apply(ctx context.Context, edits Edits) (Tree, error) {
	return t.rewrite(ctx, rewriting{}, func(b *batcher) error {
		for e, err := range edits {
			var value []byte
			if !e.Delete {
				value = present(e.Value)
			}
			if err == nil {
				err = b.push(e.Key, nil, value)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// Patch is like Apply, but fails with ErrMismatch unless each key's present value is its Old.
func (t Tree) Patch(ctx context.Context, changes Changes) (Tree, error) {
	return t.patch(ctx, rewriting{checkOld: true}, changes)
}

// A rewriting says whether old values are checked, and whether the tree belongs to a Run.
type rewriting struct{ checkOld, isRun bool }

func (t Tree) patch(ctx context.Context, how rewriting, changes Changes) (Tree, error) {
	return t.rewrite(ctx, how, func(b *batcher) error {
		for c, err := range changes {
			if err == nil {
				err = b.push(c.Key, c.Old, c.New)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// present returns value, or an empty value in place of nil.
func present(value []byte) []byte {
	if value == nil {
		return []byte{}
	}
	return value
}

const (
	maxWorkers   = 16 // one goroutine can't feed more than this
	segmentBytes = 512 << 10
	minSegment   = 48 // changes; segments start this short, so that a small scattered batch spreads over the cores
	maxSegment   = 4096
)

// workers is how many goroutines may work beside the one that feeds them.
func workers() int {
	if n := runtime.GOMAXPROCS(0); n > 1 {
		return min(n, maxWorkers)
	}
	return 0
}

// A batcher checks a stream of changes and deals it out in segments.
type batcher struct {
	ctx     context.Context
	main    *rewriter
	start   frontier // before the old tree's root
	workers int
	filling *segment
	queue   []*segment
	queued  int // bytes
	pushed  int
	flushAt int // the value of pushed that fills the segment
}

func (t Tree) rewrite(ctx context.Context, how rewriting, feed func(*batcher) error) (Tree, error) {
	start, err := newFrontier(t)
	if err != nil {
		return Tree{}, err
	}
	b := &batcher{ctx: ctx, start: start, workers: workers(), filling: &segment{first: true}, flushAt: minSegment}
	b.main = newRewriter(start, how.checkOld, newWriter(t.store, b.workers))
	b.main.build.out.isRun = how.isRun
	defer b.wait()
	if err := feed(b); err != nil {
		return Tree{}, err
	}
	if b.pushed == 0 {
		return t, nil
	}
	if err := b.flush(true); err != nil {
		return Tree{}, err
	}
	root, err := b.main.finish()
	if err != nil {
		return Tree{}, err
	}
	return t.store.Open(root), nil
}

// wait returns once nothing more will be written to the store.
func (b *batcher) wait() {
	for _, s := range b.queue {
		s.done.Wait()
	}
	b.main.build.out.running.Wait()
}

func (b *batcher) push(key, old, value []byte) error {
	if len(key) > MaxKeySize || len(old) > MaxValueSize || len(value) > MaxValueSize {
		return sizeError(len(key), max(len(old), len(value)))
	}
	b.filling.add(key, old, value)
	// In an empty tree all changes are adjacent, and a short segment would not fill even one leaf.
	b.pushed++
	if b.filling.footprint() < segmentBytes && (b.pushed < b.flushAt || b.start.done()) {
		return nil
	}
	b.flushAt = b.pushed + min(max(minSegment, b.pushed/16), maxSegment)
	return b.flush(false)
}

// flush queues the segment that was being filled, and finishes old ones to make room, or all at the end.
func (b *batcher) flush(end bool) error {
	full, next := b.filling, &segment{}
	if b.workers > 0 && len(full.sizes) > 0 && (!end || len(b.queue) > 0) {
		full.workAhead(newRewriter(b.start, b.main.checkOld, b.main.build.out))
	}
	b.queue, b.queued = append(b.queue, full), b.queued+full.footprint()
	depth := b.workers * 3 / 2
	for len(b.queue) > 0 && (end || len(b.queue) > depth || b.queued > depth*segmentBytes) {
		if err := cmp.Or(b.ctx.Err(), b.main.build.out.failure.Get()); err != nil {
			return err
		}
		next = b.queue[0]
		if err := next.finish(b.main); err != nil {
			return err
		}
		b.queue, b.queued = b.queue[1:], b.queued-next.footprint()
	}
	if !end {
		next.reset(full.lastKey())
		b.filling = next
	}
	return nil
}
