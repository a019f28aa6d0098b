package files

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/setting"
	"tabletrail/internal/storage/extsort"
)

// sortMemory bounds the memory in which a file's rows are sorted; the rest goes to disk.
const sortMemory = 144 << 20

// mostHashes bounds the rows of a plain load that each goroutine notes, to tell whether the file was imported before.
const mostHashes = 10_000

// A sheet is a file together with the table that it is for.
type sheet struct {
	*grid.File
	conventions
	format Format
	skip   []int64 // lines to leave out
	places []int   // for each of the file's columns, its position in the table, or ignored or unnamed
	layout *table.Layout
	fresh  bool // the table is being made from the file, so no key is made up
	reading
	attachments *attachments
	// tallies are those of the last scan, for refuseTotals.
	tallies []*tally
	bad     badRows
}

// given returns the positions of the columns that the file has, in the table's order.
func (s *sheet) given() []int {
	return slices.DeleteFunc(slices.Sorted(slices.Values(s.places)), func(i int) bool { return i < 0 })
}

// isSpreadsheet reports whether people lay such a file out by hand.
func (s *sheet) isSpreadsheet() bool { return s.Separator != 0 || s.format == XLSX }

func (s *sheet) at(line int64, column string, err error) error {
	return fmt.Errorf("%s %d, column %s: %w", s.Unit, line, column, err)
}

// A rowVisitor receives a row with a value for each of the table's columns, NULL where the file has none. It may
// change those, and the row is valid only during the call. marks is nil if no cell has one.
type rowVisitor func(line int64, row []value.Value, marks marks) error

// each passes the file's rows to visitors, as File.Scan does. It may have to start again, and calls restart first.
func (s *sheet) each(ctx context.Context, restart func(), start func() rowVisitor) (err error) {
	// Where semicolons divide the fields, 1.234 is as likely a thousand as not, and would raise no error.
	if s.settled || s.Separator != ';' || s.mark != 0 {
		restart()
		if err = s.scanRows(ctx, start); !errors.Is(err, errUnsettled) {
			return err
		}
	}
	types := make([]value.Type, len(s.places))
	for at, i := range s.places {
		if i >= 0 {
			types[at] = s.layout.Columns[i].Type
		}
	}
	if _, err := s.survey(ctx, types); err != nil {
		return err
	}
	restart()
	return s.scanRows(ctx, start)
}

// scan is File.Scan without the lines that are to be left out.
func (s *sheet) scan(ctx context.Context, start func() grid.Visitor) error {
	if len(s.skip) == 0 {
		return s.Scan(ctx, start)
	}
	return s.Scan(ctx, func() grid.Visitor {
		visit := start()
		return func(line int64, cells []grid.Cell) error {
			if slices.Contains(s.skip, line) {
				return nil
			}
			return visit(line, cells)
		}
	})
}

func (s *sheet) scanRows(ctx context.Context, start func() rowVisitor) error {
	s.tallies = nil
	s.bad.rows, s.bad.texts = nil, nil
	return s.scan(ctx, func() grid.Visitor {
		tally := s.newTally()
		visit := start()
		r := s.newRowReader()
		return func(line int64, cells []grid.Cell) error {
			err := r.readRow(line, cells)
			if err == nil {
				tally.add(line, cells, r.row)
				err = visit(line, r.row, r.marks)
			}
			if err == nil {
				return nil
			}
			return s.refuseRow(line, cells, err)
		}
	})
}

// refuseRow notes a row that can't be imported. It returns an error if the scan is to end.
func (s *sheet) refuseRow(line int64, cells []grid.Cell, err error) error {
	if errors.Is(err, errUnsettled) || errors.Is(err, errFromR) || errors.Is(err, errSorting) {
		return err
	}
	s.bad.noteTexts(cells)
	if isCalledTotal(cells) {
		err = setting.Errorf("%w; %v leaves out a row of totals", err, setting.Skip.To(line))
	}
	if key := s.describeKey(cells); s.format == SQLite && key != "" { // whose rows have no numbers that anyone sees
		err = fmt.Errorf("%w (%s)", err, key)
	}
	return s.bad.add(line, err)
}

// refuseLine is refuseRow for a line that has no cells to show.
func (s *sheet) refuseLine(line int64, err error) error {
	if slices.Contains(s.skip, line) {
		return nil
	}
	return s.bad.add(line, err)
}

func (s *sheet) describeKey(cells []grid.Cell) string {
	var parts []string
	for at, i := range s.places {
		if i >= 0 && s.layout.InKey(i) {
			parts = append(parts, s.Names[at]+" = "+grid.Show(cells[at].AppendText(nil)))
		}
	}
	return strings.Join(parts, ", ")
}

// errSorting marks a failure that is no fault of the file's.
var errSorting = errors.New("can't sort the rows")

// An entry is a row of the file as the sorter holds it, under its key: a uvarint of the line and two flags, then the
// number of marks and the marks if it has any, then the cells.
type entry struct {
	line   int64
	madeUp bool
	marks  marks
	cells  []byte
}

const (
	madeUpFlag = 1 << iota
	markedFlag
	flagBits = iota
)

// appendHead appends all of an entry but its cells.
func (e entry) appendHead(dst []byte) []byte {
	head := uint64(e.line) << flagBits
	if e.madeUp {
		head |= madeUpFlag
	}
	if e.marks == nil {
		return binary.AppendUvarint(dst, head)
	}
	dst = binary.AppendUvarint(dst, head|markedFlag)
	return append(binary.AppendUvarint(dst, uint64(len(e.marks))), e.marks...)
}

func decodeEntry(data []byte) entry {
	head, n := binary.Uvarint(data)
	e := entry{line: int64(head >> flagBits), madeUp: head&madeUpFlag != 0, cells: data[n:]}
	if head&markedFlag != 0 {
		size, n := binary.Uvarint(e.cells)
		e.marks = e.cells[n : n+int(size)]
		e.cells = e.cells[n+int(size):]
	}
	return e
}

// A batch is a file's rows, encoded and sorted.
type batch struct {
	*sheet
	env    *table.Env
	sorter *extsort.Sorter
	// unkeyed holds the rows without a key, if they are to be matched by content (see match.go).
	unkeyed *extsort.Sorter
	series  table.Series
	// encoders are those of the last scan.
	encoders []*encoder
}

func (b *batch) close() {
	for _, sorter := range []*extsort.Sorter{b.sorter, b.unkeyed} {
		if sorter != nil {
			_ = sorter.Close() // its file is in a folder that goes with the store
		}
	}
	b.sorter, b.unkeyed = nil, nil
}

// load reads the file. With byContent, its rows without a key wait for batch.match. The caller closes the batch.
func (s *sheet) load(ctx context.Context, env *table.Env, byContent bool) (*batch, error) {
	b := &batch{sheet: s, env: env, series: table.NewSeries()}
	defaults, err := newDefaults(s)
	if err != nil {
		return nil, err
	}
	err = s.each(ctx, func() {
		b.close()
		b.encoders = nil
		b.sorter = extsort.New(env.TempDir(), sortMemory)
		if byContent {
			b.unkeyed = extsort.New(env.TempDir(), sortMemory/2)
		}
	}, func() rowVisitor {
		e := &encoder{batch: b, defaults: defaults, keyed: b.sorter.Writer(), content: s.contentColumns()}
		if byContent {
			e.waiting = b.unkeyed.Writer()
		}
		b.encoders = append(b.encoders, e)
		return e.add
	})
	if err != nil {
		b.close()
		return nil, err
	}
	return b, nil
}

// An encoder adds one goroutine's rows to a batch.
type encoder struct {
	*batch
	defaults       defaults
	keyed, waiting *extsort.Writer
	content        []int
	key, data, sum []byte
	// hashes has the contentHash of the rows without a key, or in a plain load of the first.
	hashes []uint64
}

func (e *encoder) add(line int64, row []value.Value, marks marks) (err error) {
	l := e.layout
	if err := e.defaults.fill(row); err != nil {
		return fmt.Errorf("%s %d: %w", e.Unit, line, err)
	}
	madeUp, err := e.completeKey(line, row)
	if err != nil {
		return err
	}
	if l.Keyless() {
		e.key = e.series.AppendHiddenKey(e.key[:0], line)
	} else {
		e.key, _ = l.AppendKey(e.key[:0], row) // completeKey has left no NULL
	}
	if madeUp {
		e.noteUnkeyed(row)
	}
	e.data = entry{line: line, madeUp: madeUp, marks: marks}.appendHead(e.data[:0])
	head := len(e.data)
	e.data = l.AppendCells(e.data, row)
	if err := l.CheckSize(e.key, e.data[head:]); err != nil {
		return fmt.Errorf("%s %d: %w", e.Unit, line, err)
	}
	if madeUp && e.waiting != nil {
		e.sum = appendContentSum(e.sum[:0], row, e.content)
		err = e.waiting.Add(append(binary.BigEndian.AppendUint64(e.sum, uint64(line)), e.key...), e.data)
	} else {
		err = e.keyed.Add(e.key, e.data)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errSorting, err)
	}
	return nil
}

func (e *encoder) noteUnkeyed(row []value.Value) {
	if len(e.hashes) < mostHashes || e.waiting != nil {
		e.hashes = append(e.hashes, contentHash(row, e.content))
	}
}

// completeKey fills in the parts of a key that the file left empty, and reports whether that makes it a new key.
func (e *encoder) completeKey(line int64, row []value.Value) (madeUp bool, err error) {
	l := e.layout
	for _, i := range l.KeyColumns {
		switch column := &l.Columns[i]; {
		case !row[i].IsNull():
		case i == l.MadeUpKey() && !e.fresh:
			row[i] = value.Int(e.series.Integer(line))
			madeUp = true
		case column.Default != "":
			if row[i], err = e.defaults.of[i](); err != nil {
				return false, e.at(line, column.Name, err)
			}
			madeUp = madeUp || invented(l, i)
		}
		if row[i].IsNull() {
			return false, e.at(line, l.Columns[i].Name, errors.New("it is part of the key, so it needs a value"))
		}
	}
	return madeUp || l.Keyless(), nil
}
