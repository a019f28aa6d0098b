// Package extsort sorts more keys and values than fit in memory, into a stream that a tree can be built from.
package extsort

import (
	"errors"
	"runtime"
	"slices"
	"sync"

	"tabletrail/internal/base/async"
	"tabletrail/internal/storage/tree"
)

const (
	minSortMemory = 1 << 20
	maxSorters    = 12       // one reader of the result can't keep up with more than this
	sorterMemory  = 16 << 20 // with less than this for each, more sorters would only make more and shorter runs
	minBatch      = 64 << 10
	maxBatch      = 64 << 20
)

var errSorterClosed = errors.New("the sorter is closed")

// A Sorter puts entries in key order, on all cores and in bounded memory.
//
// Entries are gathered in batches, and each batch is sorted and packed into a run. Half the memory is for
// batches and half for runs; later runs go to one temporary file. Beyond that it needs an index of about 1% of
// the packed size. To read the result, the keys are cut into ranges, which are sorted side by side.
type Sorter struct {
	working int // bytes for batches
	sorters int
	spill   spill
	own     *Writer
	turns   chan struct{} // holds a token for each batch being sorted in the background
	running sync.WaitGroup
	failure async.FirstError

	mu      sync.Mutex
	writers []*Writer
	spare   []*batch
	runs    []*run
}

// New returns a sorter that uses about memory bytes, and a file in tempDir (or the system's, if that is
// empty) once they are used up. That is live memory: the collector's slack comes on top. The caller must Close it.
func New(tempDir string, memory int) *Sorter {
	memory = max(memory, minSortMemory)
	s := &Sorter{working: memory / 2, spill: spill{dir: tempDir, room: memory / 2}}
	s.sorters = max(1, min(runtime.GOMAXPROCS(0), maxSorters, memory/sorterMemory))
	s.turns = make(chan struct{}, s.sorters)
	s.own = s.Writer()
	return s
}

// Add copies an entry in. It is for one goroutine at a time; see Writer.
func (s *Sorter) Add(key, value []byte) error { return s.own.Add(key, value) }

// A Writer adds entries to a Sorter from one goroutine. It needs no closing.
type Writer struct {
	sorter *Sorter
	batch  *batch
	limit  int
}

// Writer returns a new writer. Different writers may add at the same time, and all must stop before Sorted
// or Close. They share the memory until then, so make one for each goroutine and not for each piece of work.
func (s *Sorter) Writer() *Writer {
	w := &Writer{sorter: s}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writers = append(s.writers, w)
	return w
}

// Add copies an entry in. It refuses a key or value that a tree would.
func (w *Writer) Add(key, value []byte) error {
	if err := tree.CheckSize(key, value); err != nil {
		return err
	}
	if w.batch == nil {
		w.batch, w.limit = w.sorter.newBatch()
	}
	w.batch.add(key, value)
	if w.batch.footprint() < w.limit {
		return nil
	}
	w.flush()
	return w.sorter.failure.Get()
}

// newBatch returns an empty batch and the footprint at which it is full.
func (s *Sorter) newBatch() (b *batch, limit int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	limit = min(max(s.working/(len(s.writers)+s.sorters), minBatch), maxBatch)
	if len(s.spare) == 0 {
		return takeBatch(), limit
	}
	b = s.spare[len(s.spare)-1]
	s.spare = s.spare[:len(s.spare)-1]
	return b, limit
}

// flush turns the writer's batch into a run: in the background, unless a large entry has swollen it far past its limit.
func (w *Writer) flush() {
	s, b := w.sorter, w.batch
	w.batch = nil
	r := &run{}
	s.mu.Lock()
	s.runs = append(s.runs, r) // now, so that runs are in the order of their entries
	s.mu.Unlock()
	write := func() {
		b.sort()
		s.failure.Set(r.write(&s.spill, b.entries))
		b.reset()
	}
	if b.footprint() > 2*w.limit {
		write()
		w.batch = b
		return
	}
	s.turns <- struct{}{}
	s.running.Go(func() {
		write()
		s.mu.Lock()
		s.spare = append(s.spare, b)
		s.mu.Unlock()
		<-s.turns
	})
}

// Sorted returns the entries by key. Equal keys all come out, in the order in which their writer added them.
// Values are never nil. The stream may be read more than once, but not by two goroutines at a time,
// and more entries may be added between readings.
func (s *Sorter) Sorted() tree.Edits {
	return func(yield func(tree.Edit, error) bool) {
		for _, w := range s.writers {
			if w.batch != nil && w.batch.count > 0 {
				w.flush()
			}
			w.batch = nil
		}
		s.running.Wait()
		for _, b := range s.spare {
			b.release()
		}
		s.spare = nil
		m := merger{spill: &s.spill, sorters: s.sorters, limit: min(s.working/(s.sorters+1), maxBatch)}
		for len(s.runs) > m.fanIn() && s.failure.Get() == nil {
			s.joinRuns(m)
		}
		if err := s.failure.Get(); err != nil {
			yield(tree.Edit{}, err)
			return
		}
		m.merge(s.runs)(yield)
	}
}

// joinRuns makes fewer and longer runs.
func (s *Sorter) joinRuns(m merger) {
	var joined []*run
	for group := range slices.Chunk(s.runs, m.fanIn()) {
		r := &run{}
		if err := r.write(&s.spill, m.merge(group)); err != nil {
			s.failure.Set(err)
			return
		}
		joined = append(joined, r)
	}
	s.runs = joined
}

// Close frees the sorter's memory and removes its file. It may be called more than once.
func (s *Sorter) Close() error {
	s.running.Wait()
	s.failure.Set(errSorterClosed)
	for _, w := range s.writers {
		w.batch = nil
	}
	s.spare = nil
	s.runs = nil
	return s.spill.close()
}
