package csv

import (
	"bytes"
	"io"
	"strconv"
	"sync/atomic"

	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/spelling"
)

// mistakable reports whether bare text would be taken for a number or a date.
func mistakable(text []byte) bool {
	shape := spelling.Classify(text)
	return shape != 0 && shape&(spelling.Code|spelling.ShortYear) == 0
}

// headingNeedsQuotes also counts what would be taken for a comment, a sep= line or a row of data.
func headingNeedsQuotes(name []byte) bool {
	return needsQuotes(name) || name[0] == '#' || bytes.ContainsRune(name, '=') || isFigure(name) || isFormula(name)
}

// An exporter writes text so that it reads back as it is, even into a table that has yet to be made.
type exporter struct {
	types     []value.Type
	separator byte
	verbatim  bool
	hasLabels bool
	guarded   atomic.Int64
}

// Write writes a whole table. Unless verbatim is set, it puts an apostrophe before text that a spreadsheet would run
// as a formula, which Open takes off again, and returns how often it did.
func Write(w io.Writer, t grid.Table, separator byte, verbatim bool) (guarded int64, err error) {
	e := &exporter{types: t.Types, separator: separator, verbatim: verbatim, hasLabels: t.HasLabels}
	var header []byte
	for i, name := range t.Names {
		if i > 0 {
			header = append(header, separator)
		}
		header = e.appendText(header, []byte(name), headingNeedsQuotes([]byte(name)))
	}
	if _, err := w.Write(append(header, '\n')); err != nil {
		return 0, err
	}
	err = t.Print(w, e.appendRow)
	return e.guarded.Load(), err
}

func (e *exporter) appendRow(dst []byte, row []value.Value) []byte {
	if grid.AllNull(row) {
		dst = append(dst, grid.NullRow...)
	}
	for i := range row {
		switch v, kind := &row[i], e.types[i].Kind; {
		case v.IsNull():
		case v.Class() == value.ClassInt:
			dst = strconv.AppendInt(dst, v.Int(), 10)
		case e.hasLabels && i == len(row)-1:
			dst = append(dst, v.Bytes()...)
		case v.Class() == value.ClassText && (kind == value.KindText || kind == value.KindJSON):
			dst = e.appendText(dst, v.Bytes(), false)
		default:
			dst = appendValue(dst, *v)
		}
		dst = append(dst, e.separator)
	}
	dst[len(dst)-1] = '\n'
	return dst
}

func (e *exporter) appendText(dst, text []byte, quote bool) []byte {
	if !e.verbatim && hasFormula(text) {
		e.guarded.Add(1)
		return appendQuoted(dst, Guard(text))
	}
	if quote || needsQuotes(text) || mistakable(text) {
		return appendQuoted(dst, text)
	}
	return append(dst, text...)
}
