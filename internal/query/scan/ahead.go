package scan

import (
	"slices"
	"sync"

	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

const (
	aheadAfter = 2048    // entries that a cursor visits by itself, so that a short scan starts no goroutine
	pieceSize  = 4096    // entries that one goroutine reads at a time
	batchBytes = 1 << 20 // so that huge rows don't pile up
)

// A readAhead yields the rest of a cursor's rows, which other cores prepare.
type readAhead interface {
	// next moves to the next row. It returns true if there is none.
	next() (done bool, err error)
	column(i int) value.Value
	stop()
}

// startAhead hands the rest of the range over, from the entry that the cursor is on.
func (c *cursor) startAhead() error {
	s, err := c.remainder()
	if err != nil {
		return err
	}
	if columns, can := c.agreeing(); can {
		c.table.registry.Stats.Summarized++
		c.ahead = c.summarize(s, columns)
	} else if parents, err := c.joinedParents(); err != nil {
		return err
	} else {
		c.table.registry.Stats.ReadAhead++
		c.ahead = c.decode(s, parents)
	}
	c.done, err = c.ahead.next()
	return err
}

func (c *cursor) stopAhead() {
	if c.ahead != nil {
		c.ahead.stop()
		c.table.registry.fetching = slices.DeleteFunc(c.table.registry.fetching, func(d *decoder) bool { return d == c.ahead })
		c.ahead = nil
	}
}

// A batch is decoded rows, each as the columns that the query reads.
type batch struct {
	values []value.Value
	texts  []byte
}

// A decoder is the readAhead that filters and decodes rows.
type decoder struct {
	*pipeline[*batch]
	columns []int    // those that are read, and always the hidden key
	places  []int    // for each column of the table, its place among those
	parents []parent // two more values follow each row for each of these
	spare   sync.Pool

	batch *batch
	rest  []value.Value // of the batch, from the present row on
}

func (c *cursor) newDecoder(parents []parent) *decoder {
	d := &decoder{parents: parents, spare: sync.Pool{New: func() any { return &batch{} }}}
	count := len(c.table.Columns) + hiddenColumns
	if c.table.summary != nil {
		count += len(c.table.summary.Partials)
	}
	for i := range count {
		d.places = append(d.places, len(d.columns))
		if c.plan.uses(i) || i == len(c.table.Columns) {
			d.columns = append(d.columns, i)
		}
	}
	return d
}

func (c *cursor) decode(s *rankRange, parents []parent) *decoder {
	d := c.newDecoder(parents)
	bar := c.newBar()
	d.pipeline = startPipeline(c.table.registry.ctx, s.divide(pieceSize), func(n int, yield func(*batch) error) error {
		b := d.spare.Get().(*batch)
		finders := make([]*tree.Cursor, len(parents))
		for i, p := range parents {
			finders[i] = finder(p.rows)
		}
		err := s.read(n, func(row *reader) error {
			if !bar.passes(row) {
				return nil
			}
			for _, i := range d.columns {
				var v value.Value
				v, b.texts = row.column(i).KeptIn(b.texts)
				b.values = append(b.values, v)
			}
			for i, p := range parents {
				p.fetch(b, row, finders[i])
			}
			if len(b.texts)+32*len(b.values) < batchBytes {
				return nil
			}
			full := b
			b = d.spare.Get().(*batch)
			return yield(full)
		})
		if err != nil {
			return err
		}
		return yield(b)
	})
	if len(parents) > 0 {
		c.table.registry.fetching = append(c.table.registry.fetching, d)
	}
	return d
}

func (d *decoder) next() (done bool, err error) {
	for d.rest = d.rest[min(len(d.columns)+2*len(d.parents), len(d.rest)):]; len(d.rest) == 0; d.rest = d.batch.values {
		if b := d.batch; b != nil {
			b.values = b.values[:0]
			b.texts = b.texts[:0]
			d.spare.Put(b)
		}
		var ok bool
		if d.batch, ok, err = d.pipeline.next(); !ok {
			return true, err
		}
	}
	return false, nil
}

func (d *decoder) column(i int) value.Value { return d.rest[d.places[i]] }
