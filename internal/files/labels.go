package files

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/files/setting"
	"tabletrail/internal/storage/tree"
)

// ranks are a set of a table's rows, each by its place in the order of their keys.
type ranks []uint32

func newRanks(count int64) ranks { return make(ranks, count/32+1) }

// add reports whether the rank is new. It is safe for concurrent use.
func (r ranks) add(rank int64) bool {
	bit := uint32(1) << (rank % 32)
	return atomic.OrUint32(&r[rank/32], bit)&bit == 0
}

func (r ranks) has(rank int64) bool { return r[rank/32]&(1<<(rank%32)) != 0 }

func (r ranks) count() (n int64) {
	for _, word := range r {
		n += int64(bits.OnesCount32(word))
	}
	return n
}

func (r ranks) encode() []byte {
	data, _ := binary.Append(nil, binary.LittleEndian, []uint32(r)) // whose size is fixed
	return data
}

func isLabelColumn(heading string) bool { return loose(heading) == loose(grid.LabelColumn) }

// takeLabelColumn finds the file's labels, unless the table has a column of that name. A file whose labels the user
// leaves out says nothing of its origin.
func (s *sheet) takeLabelColumn(names dictionary) {
	s.labelAt = slices.IndexFunc(s.Names, isLabelColumn)
	switch {
	case s.labelAt < 0:
	case names.find(grid.LabelColumn) >= 0:
		s.labelAt = -1
	case s.places[s.labelAt] == ignored:
		s.labelAt = -1
		s.Origin = grid.Origin{}
	default:
		s.places[s.labelAt] = ignored
	}
}

// labelIn returns a row's label, or nil for a new row.
func (s *sheet) labelIn(cells []grid.Cell) []byte {
	if s.labelAt < 0 {
		return nil
	}
	cell := &cells[s.labelAt]
	if s.isNull(cell, false) || isNA(cell) {
		return nil
	}
	if cell.Bytes() == nil {
		return cell.AppendText(nil)
	}
	return bytes.TrimSpace(cell.Bytes())
}

// firstLabel returns one of the file's first labels, or nil if it has none.
func (s *sheet) firstLabel(ctx context.Context) (label []byte, line int64, err error) {
	if s.labelAt < 0 {
		return nil, 0, nil
	}
	var mu sync.Mutex
	errFound := errors.New("a label")
	err = s.scan(ctx, func() grid.Visitor {
		return func(at int64, cells []grid.Cell) error {
			text := s.labelIn(cells)
			if text == nil {
				return nil
			}
			mu.Lock()
			defer mu.Unlock()
			if label == nil || at < line {
				label, line = slices.Clone(text), at
			}
			return errFound
		}
	})
	if errors.Is(err, errFound) {
		err = nil
	}
	return label, line, err
}

func (s *sheet) badLabel(line int64, label []byte) error {
	if _, err := origin.ReadLabel(label); err == nil || string(label) == origin.Computed {
		return fmt.Errorf("%s %d is from another export than the rows above it: import each export by itself, or empty its %s if the row is new",
			s.Unit, line, grid.LabelColumn)
	}
	return fmt.Errorf("%s %d has %s for its %s, which no export wrote: put that cell back, or empty it if the row is new",
		s.Unit, line, grid.Show(label), grid.LabelColumn)
}

// refuseSlipped refuses a line that lacks a cell, so that its label stands one column to the left.
func (s *sheet) refuseSlipped(line int64, cells []grid.Cell) error {
	if s.labelAt < 1 {
		return nil
	}
	if _, err := origin.ReadLabel(cells[s.labelAt-1].Bytes()); err == nil {
		return fmt.Errorf("%s %d lacks a cell, since it has its %s under %s", s.Unit, line, grid.LabelColumn, s.Names[s.labelAt-1])
	}
	return nil
}

// saysIsNew reports whether an export says that one of its rows was added to it.
func (s *sheet) saysIsNew(p *pair) bool { return !p.isLabelled && s.namesBase && s.labelAt >= 0 }

// A labelling leads from the labels of a file to the rows that were exported.
type labelling struct {
	*origin.Labeller
	// then is the table as it was exported, and count the number of its rows.
	then  table.Table
	count int64
	now   *table.Layout
	// members are the rows that a query's export had, if this laptop made it.
	members ranks
	// seen are the rows that the last scan met. Their labels say that the export had those in beside, and none in skipped.
	seen, beside, skipped ranks
}

func (im *importer) newLabelling(ctx context.Context, c *claim) (*labelling, error) {
	l := &labelling{Labeller: c.labels, then: table.Table{Layout: c.own.Layout}, now: im.table.Layout}
	var err error
	if l.then.Rows, err = c.own.Load(ctx, im.work, l.then); err != nil {
		return nil, err
	}
	if l.count, err = l.then.Rows.Count(); err != nil {
		return nil, err
	}
	data, err := c.own.LoadMembers(im.work.Repo.Store)
	if data != nil {
		l.members = newRanks(l.count)
		_, err = binary.Decode(data, binary.LittleEndian, []uint32(l.members))
	}
	return l, err
}

// restart comes before each scan. l may be nil.
func (l *labelling) restart() {
	if l != nil {
		l.seen = newRanks(l.count)
		l.beside = newRanks(l.count)
		l.skipped = newRanks(l.count)
	}
}

// A locator finds exported rows for one goroutine. It is quickest if they come in order.
type locator struct {
	*labelling
	cursor *tree.Cursor
	// rank and key are those of the last row. isBehind says that the cursor has yet to go there.
	rank     int64
	key      []byte
	isBehind bool
	// converter is set if the table has got another key since.
	converter *table.Converter
}

func (l *labelling) newLocator() *locator {
	if l == nil {
		return nil
	}
	c := &locator{labelling: l, cursor: l.then.Rows.Cursor(), rank: -1}
	if converter := table.NewLenientConverter(l.then.Layout, l.now); !converter.SameKeys() {
		c.converter = converter
	}
	return c
}

// keyAt returns the key that an exported row has in the table's present layout. It is valid until the next call.
func (c *locator) keyAt(rank int64) (_ []byte, err error) {
	const mostSteps = 16
	if rank <= c.rank || rank > c.rank+mostSteps {
		c.key, err = c.then.Rows.KeyAt(rank)
		c.isBehind = true
	} else {
		c.catchUp()
		for range rank - c.rank {
			c.cursor.Next()
		}
		c.key, err = c.cursor.Key(), c.cursor.Err()
	}
	c.rank = rank
	if err != nil || c.converter == nil {
		return c.key, err
	}
	c.catchUp()
	row, err := rowops.ConvertRow(c.converter, rowops.Row{Key: c.key, Data: c.cursor.Value()})
	return row.Key, errors.Join(c.cursor.Err(), err)
}

func (c *locator) catchUp() {
	if c.isBehind {
		c.cursor.Seek(c.key)
		c.isBehind = false
	}
}

// readLabel returns the exported key of a row, or nil if it is new.
func (r *rowReader) readLabel(line int64, cells []grid.Cell) ([]byte, error) {
	label := r.labelIn(cells)
	if label == nil {
		return nil, r.refuseSlipped(line, cells)
	}
	l := r.locator
	if l == nil {
		return nil, nil
	}
	p, ok := l.Read(label)
	if !ok || p.Row-p.Before < 0 || p.Row+p.After >= l.count {
		return nil, r.badLabel(line, label)
	}
	if !l.seen.add(p.Row) {
		return nil, fmt.Errorf("%s %d has the same %s as another %[1]s, %[4]s: empty that cell in the one that is new", r.Unit, line, grid.LabelColumn, label)
	}
	if l.IsPart() {
		l.noteNeighbours(p)
	}
	return l.keyAt(p.Row)
}

func (l *labelling) noteNeighbours(p origin.Place) {
	first, last := p.Row-p.Before, p.Row+p.After
	for rank := first; rank <= last; rank++ {
		if rank != p.Row {
			l.skipped.add(rank)
		}
	}
	l.beside.add(p.Row)
	if first > 0 {
		l.beside.add(first - 1)
	}
	if last+1 < l.count {
		l.beside.add(last + 1)
	}
}

// removedKeys returns the keys of the rows that a query's export had, and that the file lacks. It leaves out those that
// neither the labels nor this laptop can name, and then the error wraps errUnnamed.
func (l *labelling) removedKeys() (keys map[string]bool, err error) {
	had := func(rank int64) bool { return l.beside.has(rank) }
	switch {
	case l.members != nil:
		had = l.members.has
	case l.count-l.skipped.count() == l.Count:
		had = func(rank int64) bool { return !l.skipped.has(rank) }
	}
	keys = map[string]bool{}
	c := l.newLocator()
	removed := l.Count - l.seen.count()
	for rank := int64(0); rank < l.count && int64(len(keys)) < removed; rank++ {
		if !had(rank) || l.seen.has(rank) {
			continue
		}
		key, err := c.keyAt(rank)
		if err != nil {
			return nil, err
		}
		keys[string(key)] = true
	}
	if int64(len(keys)) < removed {
		err = setting.Errorf("the file lacks %d of the rows that its query had, and %w: import it there, or let them stay with %v", removed, errUnnamed, setting.Update)
	}
	return keys, err
}

var errUnnamed = errors.New("only the laptop that exported it can tell which those were")
