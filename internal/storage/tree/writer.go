package tree

import (
	"bytes"
	"sync"
	"sync/atomic"

	"tabletrail/internal/base/async"
	"tabletrail/internal/storage/chunk"
)

// A draft is a node on its way to the store. Cuts depend on keys alone, so the builder runs ahead while other
// goroutines hash and store; a draft is stored by whoever finishes the last thing that it waits for.
type draft struct {
	*body
	parent  *draft
	index   int          // in parent.refs
	waiting atomic.Int32 // children not yet stored, plus one while the node is open
	hash    chunk.Hash   // set once it is stored
}

// A body is the part of a draft that is reused once it is stored.
type body struct {
	payload  []byte
	refs     []chunk.Hash
	children []*draft // those whose hashes refs still lacks
	encoded  []byte
	// latest is the old leaf that entries were last carried over from, and largest the one that gave most.
	latest, largest origin
}

type origin struct {
	leaf  chunk.Hash
	bytes int
}

// carried notes that so many of a leaf's bytes came from an old one.
func (b *body) carried(leaf chunk.Hash, bytes int) {
	if b.latest.leaf != leaf {
		b.latest = origin{leaf: leaf}
	}
	b.latest.bytes += bytes
	if b.latest.bytes > b.largest.bytes {
		b.largest = b.latest
	}
}

var bodies = sync.Pool{New: func() any { return &body{payload: make([]byte, 0, 6<<10)} }}

func newDraft(level uint8) *draft {
	d := &draft{body: bodies.Get().(*body)}
	d.payload = append(d.payload[:0], level)
	d.refs = d.refs[:0]
	d.latest = origin{}
	d.largest = origin{}
	d.waiting.Store(1)
	return d
}

// recycle gives up the body of d, which may be nil.
func (d *draft) recycle() {
	if d != nil {
		bodies.Put(d.body)
		d.body = nil
	}
}

// adopt makes the last of d's references stand for child.
func (d *draft) adopt(child *draft) {
	child.parent = d
	child.index = len(d.refs) - 1
	d.children = append(d.children, child)
	d.waiting.Add(1)
}

// draftBatch is how many nodes are handed to a goroutine at once: enough work to be worth waking it.
const draftBatch = 16

// A writer stores drafts, children before parents. A small edit starts no goroutine.
type writer struct {
	store   *Store
	batch   []*draft
	turns   chan struct{} // holds a token for each batch under way
	running sync.WaitGroup
	failure async.FirstError
	cached  atomic.Int64
	isRun   bool // the tree belongs to a Run
}

func newWriter(s *Store, workers int) *writer {
	return &writer{store: s, turns: make(chan struct{}, 2*workers)}
}

// close says that d has all its entries.
func (w *writer) close(d *draft) {
	if d.waiting.Add(-1) > 0 {
		return
	}
	if w.batch = append(w.batch, d); len(w.batch) < draftBatch {
		return
	}
	batch := w.batch
	w.batch = make([]*draft, 0, draftBatch)
	select {
	case w.turns <- struct{}{}:
		w.running.Go(func() {
			w.write(batch)
			<-w.turns
		})
	default:
		w.write(batch)
	}
}

func (w *writer) write(batch []*draft) {
	for _, d := range batch {
		for ready := true; ready && w.failure.Get() == nil; ready = d.waiting.Add(-1) == 0 {
			if err := w.put(d); err != nil {
				w.failure.Set(err)
				return
			}
			d = d.parent
		}
	}
}

func (w *writer) put(d *draft) (err error) {
	for _, child := range d.children {
		d.refs[child.index] = child.hash
	}
	clear(d.children)
	d.children = d.children[:0]
	d.encoded = append(chunk.AppendHeader(d.encoded[:0], chunk.KindNode, d.refs...), d.payload...)
	if d.hash, err = w.store.reviser.PutRevised(d.encoded, d.largest.leaf, w.isRun || d.payload[0] > 0); err != nil {
		return err
	}
	if w.isWorthCaching(d) {
		start := len(d.encoded) - len(d.payload)
		n, err := decodeNode(d.hash, bytes.Clone(d.encoded[start-len(d.refs)*chunk.HashSize:start]), d.payload)
		if err != nil {
			return err
		}
		w.store.inner.Load().put(n)
	}
	d.recycle()
	return nil
}

// mostCached is how many of the lowest inner nodes one writer puts in the cache. More would only push each other out.
const mostCached = 256

// isWorthCaching reports whether the next edit or lookup is likely to start from a new node.
func (w *writer) isWorthCaching(d *draft) bool {
	level := d.payload[0]
	return level > 1 || level == 1 && w.cached.Add(1) <= mostCached
}

// finish stores every draft that has been closed.
func (w *writer) finish() error {
	w.write(w.batch)
	w.running.Wait()
	return w.failure.Get()
}
