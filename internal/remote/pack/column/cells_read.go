package column

import (
	"math"

	"tabletrail/internal/data/value"
)

// Cells reads a column, a batch at a time. To read past its end is a fault.
type Cells struct {
	// ready has the places in data of the batch's cells.
	ready []span
	next  int // in ready
	data  []byte

	r *Reader
	// A column by dictionary has all its entries in data. Any other has left more cells to come from forms.
	entries []span
	ids     *Numbers
	forms   *formReader
	left    int
}

type span struct{ at, size uint32 }

// A leader is what later columns need of one that was written by dictionary.
type leader struct {
	size int
	ids  *Numbers
}

// wordSize is how many bytes of a short cell are copied in one step, whatever its length.
const wordSize = 16

// Cells reads what Writer.Cells or Writer.Integers wrote.
func (r *Reader) Cells() *Cells {
	count := r.Below(math.MaxInt32)
	c := &Cells{r: r}
	if !r.Spend(sequenceCost+2*wordSize*min(count, batch)) || count == 0 {
		return c
	}
	c.ready = make([]span, 0, min(count, batch))
	switch way := r.Below(cellsByLeader + min(len(r.leaders), mostLeaders)); way {
	case cellsByForm:
		c.forms = r.byForm(count)
		c.left = count
	case cellsByDictionary:
		size := 1 + r.Below(count)
		c.readEntries(size)
		c.ids = r.numbers(count)
		r.leaders = append(r.leaders, leader{size, c.ids})
	default:
		l := r.leaders[len(r.leaders)-1-(way-cellsByLeader)]
		r.Require(l.ids.Len() == count)
		c.readEntries(l.size)
		c.ids = l.ids.again()
	}
	return c
}

// CellsOrNil is Cells, but returns nil for an empty column.
func (r *Reader) CellsOrNil() *Cells {
	if c := r.Cells(); c.forms != nil || c.ids != nil {
		return c
	}
	return nil
}

func (c *Cells) readEntries(size int) {
	forms := c.r.byForm(size)
	if !c.r.Spend(8 * min(size, math.MaxInt32/8)) {
		return
	}
	c.entries = make([]span, size)
	for i := range c.entries {
		at := len(c.data)
		c.data = forms.append(c.data)
		c.entries[i] = span{uint32(at), uint32(len(c.data) - at)}
		if !c.r.Spend(len(c.data) - at) {
			return
		}
	}
	c.data = append(c.data, make([]byte, wordSize)...)
}

// Integers returns the column as numbers if it has nothing else, and they can be read so. The column then has no other use.
func (c *Cells) Integers() *Numbers {
	if c.forms == nil || c.forms.forms != nil {
		return nil
	}
	return c.forms.numbers[value.FormInt]
}

// Next returns a whole cell, even after a fault. It is good until the next call.
func (c *Cells) Next() []byte {
	if c.next == len(c.ready) {
		c.refill()
	}
	s := c.ready[c.next]
	c.next++
	return c.data[s.at : s.at+s.size]
}

// AppendRow appends the next cell of each column to dst. It gives up once that is longer than limit.
func AppendRow(dst []byte, columns []*Cells, limit int) []byte {
	for _, c := range columns {
		if c.next == len(c.ready) { // as in Next, which is too long to be inlined
			c.refill()
		}
		s := c.ready[c.next]
		c.next++
		cell := c.data[s.at : s.at+s.size]
		if end := len(dst); len(cell) <= wordSize && cap(cell) >= wordSize && cap(dst)-end >= wordSize {
			*(*[wordSize]byte)(dst[end : end+wordSize]) = [wordSize]byte(cell[:wordSize])
			dst = dst[:end+len(cell)]
		} else {
			dst = append(dst, cell...)
		}
		if len(dst) > limit {
			break
		}
	}
	return dst
}

func (c *Cells) refill() {
	c.next = 0
	if c.ids != nil {
		c.lookUp(c.ids.nextBatch())
	} else {
		c.decode()
	}
	if !c.r.Require(len(c.ready) > 0) {
		*c = Cells{r: c.r, data: []byte(value.NullCell), ready: []span{{0, 1}}}
	}
}

func (c *Cells) lookUp(ids []int64) {
	ready, entries := c.ready[:len(ids)], c.entries
	c.ready = ready
	for i, id := range ids {
		if uint64(id) >= uint64(len(entries)) {
			c.ready = nil
			return
		}
		ready[i] = entries[id]
	}
}

func (c *Cells) decode() {
	ready, data := c.ready[:min(c.left, cap(c.ready))], c.data[:0]
	for i := range ready {
		at := len(data)
		data = c.forms.append(data)
		ready[i] = span{uint32(at), uint32(len(data) - at)}
	}
	c.left -= len(ready)
	c.ready, c.data = ready, data
}
