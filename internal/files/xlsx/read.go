package xlsx

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"tabletrail/internal/files/grid"
	"tabletrail/internal/progress"
	"tabletrail/internal/table"
	"tabletrail/internal/value"
)

// A candidate is a sheet that is not empty, with its first rows.
type candidate struct {
	sheetEntry
	rows   []grid.Row
	header int
	err    error
}

// Open finds the sheet to read, and its header. That is the sheet that Hints.Sheet names, the one named like the
// table, the only one with the table's columns, or the only one that holds a table at all.
func Open(in grid.Input) (*grid.File, error) {
	w, err := openWorkbook(in.Data)
	if err != nil {
		return nil, err
	}
	c, err := w.choose(in)
	if err != nil {
		return nil, err
	}
	header := c.rows[c.header]
	f := &grid.File{Names: header.Names(), Unit: "row", Notes: grid.SkippedNote(c.rows, c.header, "row")}
	if w.label != "" { // in an export, the spaces around a name are part of it
		for i, cell := range header.Cells {
			f.Names[i] = string(cell.AppendText(nil))
		}
	}
	for _, r := range c.rows {
		f.Names = append(f.Names, make([]string, max(len(r.Cells)-len(f.Names), 0))...)
	}
	if len(w.sheets) > 1 && in.Sheet == "" {
		f.Notes = append(f.Notes, fmt.Sprintf("read the sheet %q; --sheet chooses another", c.Name))
	}
	f.ReadLabel(w.label)
	f.Scan = func(ctx context.Context, start func() grid.Visitor) error {
		task := progress.Start(ctx, "reading "+in.Table, progress.Rows, 0)
		defer task.End()
		visit := start()
		return w.scan(c.part, header.Line, func(line int64, cells []grid.Cell) error {
			if len(cells) > len(f.Names) {
				return fmt.Errorf("cell %s%d holds something, but its column has no heading", columnName(len(cells)-1), line)
			}
			cells = append(cells, make([]grid.Cell, len(f.Names)-len(cells))...)
			grid.ClearNullRow(cells)
			task.Add(1)
			return errors.Join(visit(line, cells), ctx.Err())
		})
	}
	return f, nil
}

func (w *workbook) choose(in grid.Input) (*candidate, error) {
	var names []string
	for _, s := range w.sheets {
		names = append(names, s.Name)
	}
	if at := in.NamedSheet(names); at >= 0 {
		c := w.sample(in, w.sheets[at])
		return c, c.err
	}
	var best []*candidate
	most := 0
	for _, s := range w.sheets {
		if s.State != "" && s.State != "visible" || in.Sheet != "" {
			continue
		}
		c := w.sample(in, s)
		if score := c.score(in); score > most {
			best, most = []*candidate{c}, score
		} else if score == most && score > 0 {
			best = append(best, c)
		}
	}
	if len(best) == 1 {
		return best[0], best[0].err
	}
	if len(best) == 0 && in.Sheet == "" {
		names = nil
	}
	return nil, in.WhichSheet("sheets", names)
}

// score ranks a sheet with the table's columns over any other table, that over notes, and those over nothing.
func (c *candidate) score(in grid.Input) int {
	switch {
	case errors.Is(c.err, grid.ErrEmpty):
		return 0
	case c.err != nil:
		return 2
	case in.Matches(c.rows[c.header]) > 0:
		return 3
	case len(c.rows[c.header].Cells) > 1:
		return 2
	default:
		return 1
	}
}

func (w *workbook) sample(in grid.Input, s sheetEntry) *candidate {
	c, enough := &candidate{sheetEntry: s}, errors.New("enough")
	c.err = w.scan(s.part, -1, func(line int64, cells []grid.Cell) error {
		if line >= in.HeaderLine {
			c.rows = append(c.rows, grid.Clone(line, cells))
		}
		if len(c.rows) == grid.SampleRows {
			return enough
		}
		return nil
	})
	if c.err == nil || errors.Is(c.err, enough) {
		c.header, c.err = in.FindHeader(c.rows, "row")
	}
	return c
}

// A sheetReader turns a sheet's tokens into rows.
type sheetReader struct {
	*workbook
	header int64
	visit  grid.Visitor

	line  int64
	cells []grid.Cell
	arena []byte // the row's own texts

	column      int // of the present cell
	kind, style string
	text        richText
	formula     bool
}

// scan visits the rows below the header that are not empty, each up to its last cell. With a header of -1 it visits
// all, and allows merged cells.
func (w *workbook) scan(part string, header int64, visit grid.Visitor) error {
	r := &sheetReader{workbook: w, header: header, visit: visit}
	return w.stream(part, func(token xml.Token) error {
		if r.text.take(token); len(r.text.data)+len(r.arena) > 2*table.MaxRowSize {
			return fmt.Errorf("row %d is larger than any table holds", r.line)
		}
		switch token := token.(type) {
		case xml.StartElement:
			return r.start(token)
		case xml.EndElement:
			if token.Name.Local == "c" {
				return r.endCell()
			}
			if token.Name.Local == "row" && r.line > r.header && len(r.cells) > 0 {
				return r.visit(r.line, r.cells)
			}
		}
		return nil
	})
}

func (r *sheetReader) start(e xml.StartElement) error {
	const mostColumns = 16384
	switch e.Name.Local {
	case "row":
		line := r.line + 1
		if number := attribute(e, "r"); number != "" {
			line, _ = strconv.ParseInt(number, 10, 32)
		}
		if line <= r.line {
			return fmt.Errorf("the sheet is damaged: its rows are out of order after row %d", r.line)
		}
		r.line, r.cells, r.arena, r.column = line, r.cells[:0], r.arena[:0], -1
	case "c":
		column := r.column + 1
		if name := attribute(e, "r"); name != "" {
			column, _ = splitReference(name)
		}
		if column <= r.column || column >= mostColumns {
			return fmt.Errorf("the sheet is damaged: the cells of row %d are out of order", r.line)
		}
		r.column, r.kind, r.style, r.text.data, r.formula = column, attribute(e, "t"), attribute(e, "s"), r.text.data[:0], false
	case "f":
		r.formula = true
	case "mergeCell":
		from, to, _ := strings.Cut(attribute(e, "ref"), ":")
		_, top := splitReference(from)
		if _, bottom := splitReference(to); r.header >= 0 && bottom > max(top, r.header) {
			return fmt.Errorf("the cells %s:%s are merged, so only the first row has their value: unmerge them, and fill each", from, to)
		}
	}
	return nil
}

func (r *sheetReader) endCell() error {
	cell, err := r.cell()
	if err != nil {
		return fmt.Errorf("cell %s%d is damaged: %w", columnName(max(r.column, 0)), r.line, err)
	}
	// Only an export means an empty text. Other programs write one for no value.
	if cell.IsNull() || cell.Form == grid.String && len(cell.Bytes()) == 0 && r.label == "" || r.column < len(r.cells) {
		return nil
	}
	r.cells = append(append(r.cells, make([]grid.Cell, r.column-len(r.cells))...), cell)
	return nil
}

func (r *sheetReader) cell() (grid.Cell, error) {
	raw := r.text.data
	keep := func(form grid.Form) grid.Cell {
		start := len(r.arena)
		r.arena = appendUnescaped(r.arena, raw)
		return grid.Cell{Value: value.TextBytes(r.arena[start:len(r.arena):len(r.arena)]), Form: form}
	}
	switch {
	case r.kind == "inlineStr":
		return keep(grid.String), nil
	case len(raw) == 0 && r.formula && r.kind != "str":
		return grid.Cell{Value: value.Text("a formula that was never worked out"), Form: grid.Broken}, nil
	case len(raw) == 0:
		return grid.Cell{}, nil
	case r.kind == "s":
		text, err := r.shared(raw)
		return grid.Cell{Value: value.TextBytes(text), Form: grid.String}, err
	case r.kind == "str":
		return keep(grid.String), nil
	case r.kind == "e":
		return keep(grid.Broken), nil
	case r.kind == "d":
		return keep(grid.Bare), nil
	case r.kind == "b":
		v, err := value.Type{Kind: value.KindBoolean}.Parse(raw)
		return grid.Cell{Value: v, Form: grid.Boolean}, err
	}
	number := value.Type{Kind: value.KindInteger}
	if bytes.ContainsAny(raw, ".eE") || len(raw) > 18 {
		number.Kind = value.KindReal
	}
	v, err := number.Parse(raw)
	var s style
	if i, err := strconv.Atoi(r.style); err == nil && 0 <= i && i < len(r.styles) {
		s = r.styles[i]
	}
	return s.cell(v, r.from1904), err
}
