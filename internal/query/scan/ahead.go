package scan

import (
	"context"
	"runtime"
	"slices"
	"sync"

	"tabletrail/internal/table"
	"tabletrail/internal/tree"
	"tabletrail/internal/value"
)

const (
	aheadAfter = 2048    // entries that a cursor visits by itself, so that a short scan starts no goroutine
	pieceSize  = 4096    // entries that one goroutine reads at a go
	batchBytes = 1 << 20 // of texts in one batch, so that huge rows don't pile up
)

// A stretch is the part of a span that lies between two ranks of a flushed tree. Many goroutines can read it.
type stretch struct {
	layout        *table.Layout
	span          *span
	entries, rows tree.Tree
	fetch         bool // an index's entries don't hold all that is needed
	reverse       bool
	from, to      int64
}

// stretch returns all of the cursor's span.
func (c *cursor) stretch() (*stretch, error) {
	s := &stretch{layout: c.table.Layout, span: &c.span, fetch: c.reader.rows != nil, reverse: c.plan.reverse}
	flush := func(path int) (tree.Tree, error) {
		entries, err := c.table.entries(path)
		if err != nil {
			return tree.Tree{}, err
		}
		return entries.Flush(c.table.host.ctx)
	}
	var err error
	if s.rows, err = flush(0); err == nil {
		s.entries, err = flush(slices.Index(c.table.Paths, c.span.path))
	}
	if err == nil {
		s.from, s.to, err = c.span.ranks(s.entries)
	}
	return s, err
}

// pieces returns into how many pieces of this size the stretch divides.
func (s *stretch) pieces(size int64) int { return int((s.to - s.from + size - 1) / size) }

// read calls visit for the rows of piece number n that pass the span's tests, in order.
func (s *stretch) read(n int, size int64, visit func(*reader) error) error {
	skipped := int64(n) * size
	first, walk, r := s.from+skipped, s.entries.Cursor(), newReader(s.layout, nil)
	if s.reverse {
		first = s.to - 1 - skipped
	}
	if s.fetch {
		r.rows = s.rows.Cursor()
	}
	key, err := s.entries.KeyAt(first)
	if err != nil {
		return err
	}
	on := walk.Seek(key)
	for left := min(size, s.to-s.from-skipped); on; {
		ok, err := r.load(s.span, walk)
		if ok {
			err = visit(r)
		}
		if left--; err != nil || left == 0 {
			return err
		}
		if s.reverse {
			on = walk.Prev()
		} else {
			on = walk.Next()
		}
	}
	return walk.Err()
}

// A batch is decoded rows, each as the columns that the query reads.
type batch struct {
	values []value.Value
	texts  []byte
	err    error
}

// A readAhead decodes and filters the pieces of a stretch on other cores, and hands the rows over in order.
type readAhead struct {
	columns []int // those that are read, and always the hidden key
	places  []int // for each column of the table, its place among those
	pieces  chan chan *batch
	spare   sync.Pool
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	piece chan *batch
	batch *batch
	rest  []value.Value // of the batch, from the present row on
}

// startAhead hands the rest of the span over, from the entry that the cursor is on.
func (c *cursor) startAhead() error {
	s, err := c.stretch()
	if err != nil {
		return err
	}
	if s.reverse {
		s.to -= int64(c.visited - 1)
	} else {
		s.from += int64(c.visited - 1)
	}
	a := &readAhead{pieces: make(chan chan *batch, runtime.GOMAXPROCS(0))}
	for i := range len(c.table.Columns) + 2 {
		if a.places = append(a.places, len(a.columns)); c.plan.uses(i) || i == len(c.table.Columns) {
			a.columns = append(a.columns, i)
		}
	}
	a.ctx, a.cancel = context.WithCancel(c.table.host.ctx)
	a.running.Go(func() { a.dispatch(s) })
	c.ahead = a
	c.done, err = a.next()
	return err
}

func (c *cursor) stopAhead() {
	if c.ahead != nil {
		c.ahead.cancel()
		c.ahead.running.Wait()
		c.ahead = nil
	}
}

// send reports whether it could send v before ctx was done.
func send[T any](ctx context.Context, to chan<- T, v T) bool {
	select {
	case to <- v:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

func (a *readAhead) dispatch(s *stretch) {
	defer close(a.pieces)
	for n := range s.pieces(pieceSize) {
		piece := make(chan *batch, 1)
		if a.running.Go(func() { a.decode(s, n, piece) }); !send(a.ctx, a.pieces, piece) {
			return
		}
	}
}

func (a *readAhead) newBatch() *batch {
	if b, ok := a.spare.Get().(*batch); ok {
		b.values, b.texts = b.values[:0], b.texts[:0]
		return b
	}
	return &batch{}
}

func (a *readAhead) decode(s *stretch, n int, out chan<- *batch) {
	defer close(out)
	b := a.newBatch()
	err := s.read(n, pieceSize, func(row *reader) error {
		for _, i := range a.columns {
			var v value.Value
			v, b.texts = keep(row.column(i), b.texts)
			b.values = append(b.values, v)
		}
		if len(b.texts)+32*len(b.values) < batchBytes {
			return nil
		}
		send(a.ctx, out, b)
		b = a.newBatch()
		return a.ctx.Err()
	})
	b.err = err
	send(a.ctx, out, b)
}

// next moves to the next row, and reports whether there was none.
func (a *readAhead) next() (done bool, err error) {
	for a.rest = a.rest[min(len(a.columns), len(a.rest)):]; len(a.rest) == 0; {
		if a.batch != nil {
			a.spare.Put(a.batch)
		}
		if a.batch = nil; a.piece == nil {
			if a.piece = <-a.pieces; a.piece == nil {
				return true, a.ctx.Err()
			}
		}
		switch b := <-a.piece; {
		case b == nil && a.ctx.Err() != nil:
			return true, a.ctx.Err()
		case b == nil:
			a.piece = nil
		case b.err != nil:
			return true, b.err
		default:
			a.batch, a.rest = b, b.values
		}
	}
	return false, nil
}

func (a *readAhead) column(i int) value.Value { return a.rest[a.places[i]] }
