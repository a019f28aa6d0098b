package jsonl

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"tabletrail/internal/base/progress"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
)

type reader struct {
	grid.File
	in      grid.Input
	array   bool
	layout  layout
	columns map[string]int
}

// Open reads a file of UTF-8 once, to find its columns: all the members that any object has. One that an object
// lacks is grid.Absent, and so is any that the caller appends to Names.
func Open(ctx context.Context, in grid.Input) (*grid.File, error) {
	r := &reader{in: in, layout: members}
	r.Scan = r.scan
	e := readEnvelope(in)
	if e == nil {
		return &r.File, r.findColumns(ctx)
	}
	list, err := e.choose(in)
	if err != nil {
		return nil, err
	}
	r.in.Data = e.lists[list]
	r.IsPart = e.hasMorePages()
	switch list {
	case odataList:
		r.layout = flattened
	case featuresList:
		f := &features{needsJSON: !e.isInDegrees()}
		r.layout = f.layout
		if err := r.findColumns(ctx); err != nil || f.needsJSON {
			return &r.File, err
		}
		f.asColumns = true
	}
	return &r.File, r.findColumns(ctx)
}

func (r *reader) findColumns(ctx context.Context) error {
	head := make([]byte, 4096)
	n, _ := r.in.Data.ReadAt(head, 0) // an error will come up again in objects
	r.array = bytes.HasPrefix(bytes.TrimSpace(head[:n]), []byte("["))
	r.Unit = "line"
	if r.array {
		r.Unit = "object"
	}
	r.Names = nil
	r.columns = map[string]int{}
	return r.objects(ctx, func(line int64, object []byte) error {
		return r.cells(line, object, func(name, _ []byte) error {
			if _, ok := r.columns[string(name)]; !ok {
				r.columns[string(name)], r.Names = len(r.Names), append(r.Names, string(name))
			}
			if len(r.Names) > table.MaxColumns {
				return fmt.Errorf("the objects have more than %d different members", table.MaxColumns)
			}
			return nil
		})
	})
}

func (r *reader) scan(ctx context.Context, start func() grid.Visitor) error {
	visit := start()
	cells := make([]grid.Cell, len(r.Names))
	seen := make([]int64, len(r.Names))
	return r.objects(ctx, func(line int64, object []byte) error {
		for i := range cells {
			cells[i] = grid.Cell{Form: grid.Absent}
		}
		err := r.cells(line, object, func(name, raw []byte) (err error) {
			i, ok := r.columns[string(name)]
			if !ok || seen[i] == line {
				return fmt.Errorf("the member %s comes twice", grid.Show(name))
			}
			seen[i] = line
			cells[i], err = cellOf(raw)
			return err
		})
		if err != nil {
			return err
		}
		return visit(line, cells)
	})
}

// objects passes each of the file's values to visit, once it is known to be valid JSON.
func (r *reader) objects(ctx context.Context, visit func(line int64, object []byte) error) error {
	size := r.in.Data.Size()
	task := progress.Start(ctx, "reading "+r.in.Table, progress.Bytes, size)
	defer task.End()
	leash := &grid.Leash{Reader: bufio.NewReaderSize(io.NewSectionReader(r.in.Data, 0, size), 64<<10)}
	decoder := json.NewDecoder(leash)
	lines := lineCounter{from: bufio.NewReader(io.NewSectionReader(r.in.Data, 0, size)), line: 1}
	if r.array {
		_, _ = decoder.Token() // the bracket that Open saw
	}
	var raw json.RawMessage
	for line := int64(1); decoder.More(); line++ {
		task.Add(decoder.InputOffset() - lines.offset)
		if r.array {
			lines.offset = decoder.InputOffset()
		} else {
			line = max(line, lines.at(decoder.InputOffset()))
		}
		if err := decoder.Decode(&raw); err != nil {
			return fmt.Errorf("%s %d is not valid JSON: %w", r.Unit, line, err)
		}
		leash.Slacken()
		if !utf8.Valid(raw) {
			return grid.EncodingError(raw, func([]byte) int64 { return line })
		}
		if err := errors.Join(visit(line, raw), ctx.Err()); err != nil {
			return err
		}
	}
	last, err := decoder.Token()
	if r.array && last == json.Delim(']') {
		_, err = decoder.Token()
	} else if r.array {
		return errors.New("the file ends before its array does")
	}
	if !errors.Is(err, io.EOF) {
		return fmt.Errorf("something that is not JSON follows the last object, after byte %d", decoder.InputOffset())
	}
	return nil
}

// A lineCounter follows a decoder through a file.
type lineCounter struct {
	from         *bufio.Reader
	offset, line int64
}

// at returns the line of the first value at or after an offset.
func (l *lineCounter) at(offset int64) int64 {
	for {
		c, err := l.from.ReadByte()
		if err != nil {
			return l.line
		}
		l.offset++
		if c == '\n' {
			l.line++
		} else if l.offset > offset && c > ' ' {
			return l.line
		}
	}
}

// cells takes apart a row that is valid JSON.
func (r *reader) cells(line int64, object []byte, visit memberVisitor) error {
	if object[0] != '{' {
		return fmt.Errorf("%s %d is %s, not an object", r.Unit, line, grid.Show(object))
	}
	if err := r.layout(object, visit); err != nil {
		return fmt.Errorf("%s %d: %w", r.Unit, line, err)
	}
	return nil
}

// members is the layout in which each member is a column.
func members(object []byte, visit memberVisitor) error {
	for rest := trim(object[1:]); rest[0] != '}'; {
		n := valueSize(rest)
		name, err := unquote(rest[:n])
		rest = trim(rest[n:])
		n = valueSize(rest)
		if err == nil {
			err = visit(name, rest[:n])
		}
		if err != nil {
			return err
		}
		rest = trim(rest[n:])
	}
	return nil
}

func trim(text []byte) []byte {
	for text[0] <= ' ' || text[0] == ',' || text[0] == ':' {
		text = text[1:]
	}
	return text
}

// valueSize returns the length of the value that starts text, which is the rest of a valid object.
func valueSize(text []byte) int {
	for at, depth := 0, 0; ; at++ {
		switch c := text[at]; {
		case c == '"':
			for at++; text[at] != '"'; at++ {
				if text[at] == '\\' {
					at++
				}
			}
		case c == '{' || c == '[':
			depth++
		case depth == 0 && (c <= ' ' || c == ',' || c == ':' || c == '}'):
			return at
		case c == '}' || c == ']':
			depth--
		}
	}
}

func unquote(raw []byte) ([]byte, error) {
	if bytes.IndexByte(raw, '\\') < 0 {
		return raw[1 : len(raw)-1], nil
	}
	var s string
	err := json.Unmarshal(raw, &s)
	text := []byte(s)
	lost := []byte("\ufffd")
	if n := bytes.Count(text, lost); n > 0 && n > bytes.Count(raw, lost)+bytes.Count(bytes.ToLower(raw), []byte(`\ufffd`)) {
		return nil, fmt.Errorf("%s holds half of a character", grid.Show(raw))
	}
	return text, err
}

func cellOf(raw []byte) (grid.Cell, error) {
	switch raw[0] {
	case 'n':
		return grid.Cell{}, nil
	case 't':
		return grid.Cell{Value: value.Int(1), Form: grid.Boolean}, nil
	case 'f':
		return grid.Cell{Value: value.Int(0), Form: grid.Boolean}, nil
	case '"':
		text, err := unquote(raw)
		return grid.Cell{Value: value.TextBytes(text), Form: grid.String}, err
	case '{', '[':
		var compact bytes.Buffer
		err := json.Compact(&compact, raw)
		return grid.Cell{Value: value.TextBytes(compact.Bytes()), Form: grid.JSON}, err
	default:
		return grid.Cell{Value: value.TextBytes(raw), Form: grid.Number}, nil
	}
}
