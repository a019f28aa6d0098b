package csv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"unicode/utf8"

	"tabletrail/internal/base/progress"
	"tabletrail/internal/data/table"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/setting"
)

const (
	blockSize = 512 << 10
	// maxRecord allows for the largest row in hexadecimal.
	maxRecord = 2*table.MaxRowSize + 1<<20
)

// A reader reads the rows below a header.
type reader struct {
	dialect
	refuse    func(line int64, cells []grid.Cell, err error) error
	data      *io.SectionReader
	label     string
	start     int64 // the offset of the first row
	line      int64 // and its line
	width     int
	named     int // the fields up to the header's last name, other than that of the labels
	blockSize int
}

// A scan is one pass over the file. Its goroutines take blocks of whole records in turn.
type scan struct {
	*reader
	task *progress.Task

	// long reads the records that no block holds, one at a time, so that only one parser and one visitor grow to their size.
	long      *parser
	visitLong grid.Visitor

	mu        sync.Mutex
	offset    int64
	line      int64
	failure   error
	failureAt int64 // the first line of the block that failed
}

func (r *reader) scan(ctx context.Context, start func() grid.Visitor) error {
	const mostWorkers = 16
	size := r.data.Size() - r.start
	s := &scan{reader: r, offset: r.start, line: r.line, task: progress.Start(ctx, r.label, progress.Bytes, size)}
	defer s.task.End()
	if size > int64(r.blockSize) {
		s.long, s.visitLong = &parser{dialect: r.dialect}, start()
	}
	var workers sync.WaitGroup
	for range min(int64(runtime.GOMAXPROCS(0)), mostWorkers, size/int64(r.blockSize)+1) {
		visit := start()
		workers.Go(func() {
			p := &parser{dialect: r.dialect}
			for s.take(ctx, p) {
				line := p.line
				if err := r.visitAll(p, visit); err != nil {
					s.mu.Lock()
					s.fail(line, err)
					s.mu.Unlock()
				}
			}
		})
	}
	workers.Wait()
	return s.failure
}

func (s *scan) fail(line int64, err error) {
	if s.failure == nil || line < s.failureAt {
		s.failure = err
		s.failureAt = line
	}
}

// take gives the parser the next block, and reports whether there was one.
func (s *scan) take(ctx context.Context, p *parser) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.failure == nil && s.offset < s.data.Size() {
		line := s.line
		found, err := s.readBlock(p, s.blockSize)
		if err == nil && !found {
			err = s.visitLongRecord()
		}
		if err = errors.Join(err, ctx.Err()); err != nil {
			s.fail(line, err)
		} else if found {
			return true
		}
	}
	return false
}

// readBlock gives the parser the whole records among the next size bytes, and reports whether there are any.
func (s *scan) readBlock(p *parser, size int) (found bool, err error) {
	left := s.data.Size() - s.offset
	size = int(min(int64(size), left))
	p.data = slices.Grow(p.data[:0], size)[:size]
	if n, err := s.data.ReadAt(p.data, s.offset); n < size {
		return false, fmt.Errorf("reading from line %d: %w", s.line, err)
	}
	if int64(size) < left {
		p.data = p.data[:s.wholeRecords(p.data)]
	}
	p.at = 0
	p.line = s.line
	s.offset += int64(len(p.data))
	s.line += countLines(p.data)
	s.task.Add(int64(len(p.data)))
	return len(p.data) > 0, nil
}

func (s *scan) visitLongRecord() error {
	for size := s.blockSize; size < maxRecord; {
		size = min(4*size, maxRecord)
		found, err := s.readBlock(s.long, size)
		if err != nil {
			return err
		}
		if found {
			return s.visitAll(s.long, s.visitLong)
		}
	}
	return fmt.Errorf("line %d starts a row of more than %d MB: is a closing quote missing?", s.line, maxRecord>>20)
}

func (r *reader) visitAll(p *parser, visit grid.Visitor) error {
	if !utf8.Valid(p.data) {
		return grid.EncodingError(p.data, func(before []byte) int64 { return p.line + countLines(before) })
	}
	for p.more() {
		line, err := p.next()
		if err == nil && !grid.BlankRow(p.cells) {
			err = r.visitRow(p, line, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) visitRow(p *parser, line int64, visit grid.Visitor) error {
	if len(p.cells) != r.width {
		if err := r.fitWidth(p, line); err != nil && r.refuse != nil {
			return r.refuse(line, p.cells, err)
		} else if err != nil {
			return err
		}
	}
	if p.line > line+1 && r.quotes == "" {
		if err := r.checkQuotes(p.cells, line, p.line-1); err != nil {
			return err
		}
	}
	grid.ClearNullRow(p.cells)
	return visit(line, p.cells)
}

// fitWidth forgives only the unnamed columns at the header's end, and the labels. Any other difference may mean that
// values have slipped into the wrong columns.
func (r *reader) fitWidth(p *parser, line int64) error {
	if n := len(p.cells); r.named <= n && n < r.width {
		p.cells = append(p.cells, make([]grid.Cell, r.width-n)...)
		return nil
	}
	var texts [][]byte
	for _, c := range p.cells {
		texts = append(texts, c.Bytes())
	}
	hint := setting.Messagef("is the line cut short, or is it no part of the table?")
	if len(p.cells) > r.width {
		hint = setting.Messagef("a value that holds %q must be in quotes (%v and %v change how the file is read)",
			r.separator, setting.Separator, setting.HeaderLine)
	}
	if r.width == 1 && r.separator != '\t' {
		hint = setting.Messagef("%s; %v reads each line of a list as one value", hint, setting.Separator.To("tab"))
	}
	return setting.Errorf("line %d has %d fields and the header has %d, in %s: %s",
		line, len(p.cells), r.width, grid.Show(bytes.Join(texts, []byte{r.separator})), hint)
}
