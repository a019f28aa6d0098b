package xlsx

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
)

// A sheetReader turns a sheet's tokens into rows.
type sheetReader struct {
	*workbook
	header int64
	visit  grid.Visitor

	line   int64
	cells  []grid.Cell
	arena  []byte // the row's own texts
	shared int    // the bytes of its other texts

	column      int // of the present cell
	kind, style string
	text        richText
	formula     bool
	// inFormula says that the tokens are those of a formula.
	inFormula bool
	// typed is the text that its writer took for that formula. isArray says that it was in braces.
	typed   []byte
	isArray bool
}

// scan visits the rows below the header that are not empty, each up to its last cell. With a header of -1 it visits
// all, and allows merged cells.
func (w *workbook) scan(part string, header int64, visit grid.Visitor) error {
	w.sums = nil
	r := &sheetReader{workbook: w, header: header, visit: visit}
	return w.stream(part, func(token xml.Token) error {
		r.text.take(token)
		if len(r.text.data)+len(r.typed)+len(r.arena)+r.shared > 2*table.MaxRowSize {
			return fmt.Errorf("row %d is larger than any table holds", r.line)
		}
		switch token := token.(type) {
		case xml.StartElement:
			return r.start(token)
		case xml.CharData:
			if r.inFormula && r.hasTypedFormulas {
				r.typed = append(r.typed, token...)
			} else if r.inFormula && r.line > r.header && sumsColumn(token, r.column) {
				w.sums = append(w.sums, r.line)
			}
		case xml.EndElement:
			r.inFormula = false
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
	switch e.Name.Local {
	case "row":
		line := r.line + 1
		if number := attribute(e, "r"); number != "" {
			line, _ = strconv.ParseInt(number, 10, 32)
		}
		if line <= r.line {
			return fmt.Errorf("the sheet is damaged: its rows are out of order after row %d", r.line)
		}
		r.line = line
		r.column = -1
		r.cells = r.cells[:0]
		r.arena = r.arena[:0]
		r.shared = 0
	case "c":
		column := r.column + 1
		if name := attribute(e, "r"); name != "" {
			number, _ := excelize.ColumnNameToNumber(strings.TrimRight(name, "0123456789")) // below 1 if it is malformed
			column = number - 1
		}
		if column <= r.column || column >= excelize.MaxColumns {
			return fmt.Errorf("the sheet is damaged: the cells of row %d are out of order", r.line)
		}
		r.column = column
		r.kind = attribute(e, "t")
		r.style = attribute(e, "s")
		r.formula = false
		r.text.reset()
	case "f":
		r.formula = true
		r.inFormula = true
		r.typed, r.isArray = append(r.typed[:0], '='), attribute(e, "t") == "array"
	case "mergeCell":
		from, to, _ := strings.Cut(attribute(e, "ref"), ":")
		_, top, _ := excelize.SplitCellName(from)
		_, bottom, _ := excelize.SplitCellName(to)
		if r.header >= 0 && int64(bottom) > max(int64(top), r.header) {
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
	case r.kind == "inlineStr" && string(raw) == escapedNullRow:
		return keep(grid.Quoted), nil
	case r.kind == "inlineStr":
		return keep(grid.String), nil
	case r.lacksResult() && r.hasTypedFormulas:
		raw = r.typed
		if r.isArray {
			raw = slices.Concat([]byte("{"), raw, []byte("}"))
		}
		return keep(grid.String), nil
	case r.lacksResult():
		return grid.Cell{Value: value.Text("a formula that was never worked out"), Form: grid.Broken}, nil
	case len(raw) == 0:
		return grid.Cell{}, nil
	case r.kind == "s":
		text, err := r.strings.at(raw)
		r.shared += len(text)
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
	return r.numberCell(raw)
}

// lacksResult reports whether the cell has a formula that was never worked out.
func (r *sheetReader) lacksResult() bool {
	raw := r.text.data
	return r.formula && r.kind != "str" && (len(raw) == 0 || r.isUncalculated && string(raw) == "0")
}

func (r *sheetReader) numberCell(raw []byte) (grid.Cell, error) {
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

func attribute(e xml.StartElement, name string) string {
	for _, a := range e.Attr {
		if a.Name.Local == name {
			return a.Value
		}
	}
	return ""
}

// columnName returns the letters of column i, counting from 0.
func columnName(i int) string {
	name, _ := excelize.ColumnNumberToName(i + 1) // no table or row has more columns than a sheet
	return name
}
