package files

import (
	"bytes"
	"errors"
	"strconv"

	"tabletrail/internal/table"
	"tabletrail/internal/value"
)

// An overlay works out the cells of a row that the file and the table may both have.
type overlay struct {
	layout   *table.Layout
	columns  []int // those that the file's row overwrites
	rounded  bool  // a real may have been cut to 15 digits by a program that saved the file
	old, new *table.Row
	values   []value.Value
	buffer   []byte
}

func newOverlay(s *sheet, keep bool) *overlay {
	o := &overlay{layout: s.layout, columns: s.given(), rounded: s.RoundsReals, old: s.layout.NewRow(), new: s.layout.NewRow()}
	if !keep {
		o.columns = o.columns[:0]
		for i := range s.layout.Columns {
			o.columns = append(o.columns, i)
		}
	}
	return o
}

func (o *overlay) cells(p *pair) (cells []byte, deleted bool, err error) {
	if p.line == 0 || p.old == nil || len(o.columns) == len(o.layout.Columns) && !o.rounded || bytes.Equal(p.old, p.cells) {
		return p.cells, p.line == 0, nil
	}
	if err := errors.Join(o.old.Reset(p.key, p.old), o.new.Reset(p.key, p.cells)); err != nil {
		return nil, false, err
	}
	o.values = o.old.AppendValues(o.values[:0])
	for _, i := range o.columns {
		if v := o.new.Column(i); !o.rounded || !isRounded(o.values[i], v) {
			o.values[i] = v
		}
	}
	o.buffer = o.layout.AppendCells(o.buffer[:0], o.values)
	return o.buffer, false, o.layout.CheckSize(p.key, o.buffer)
}

// isRounded reports whether a real is an old one with 15 or 16 of its digits, which is no edit.
func isRounded(was, is value.Value) bool {
	for digits := 15; digits <= 16 && was.Class() == value.ClassReal && is.Class() == value.ClassReal; digits++ {
		if f, _ := strconv.ParseFloat(strconv.FormatFloat(was.Real(), 'e', digits-1, 64), 64); f == is.Real() {
			return true
		}
	}
	return false
}
