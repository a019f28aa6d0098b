package files

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strconv"

	"tabletrail/internal/table"
	"tabletrail/internal/tree"
	"tabletrail/internal/value"
)

// An overlay works out the cells of a row that the file and the table may both have.
type overlay struct {
	*sheet
	base    tree.Tree
	columns []int // those that the file's row overwrites
	// wear says that the file is an export which a spreadsheet may have saved, and worn counts the cells that differ
	// only by what that does to them.
	wear      bool
	worn      int
	firstWorn string

	old, new *table.Row
	values   []value.Value
	buffer   []byte
}

// newOverlay returns an overlay under which, with keep, rows keep their cells in the columns that the file lacks.
func newOverlay(s *sheet, base tree.Tree, keep, exported bool) *overlay {
	o := &overlay{sheet: s, base: base, wear: exported && (s.Separator != 0 || s.format == XLSX), old: s.layout.NewRow(), new: s.layout.NewRow()}
	for i := range s.layout.Columns {
		o.columns = append(o.columns, i)
	}
	if keep {
		o.columns = s.given()
	}
	return o
}

// checkNewKey refuses a new row whose key is an old one without its leading zeros.
func (o *overlay) checkNewKey(p *pair) error {
	const mostZeros = 12
	if err := o.new.Reset(p.key, p.cells); err != nil {
		return err
	}
	for _, i := range o.layout.KeyColumns {
		code := o.new.Column(i).Bytes()
		if o.layout.Columns[i].Type.Kind != value.KindText || !isDigits(code) {
			continue
		}
		o.values = o.new.AppendValues(o.values[:0])
		for range mostZeros {
			code = append([]byte{'0'}, code...)
			o.values[i] = value.TextBytes(code)
			key, _ := o.layout.AppendKey(nil, o.values) // a stored key has no NULL
			if _, found, err := o.base.Get(key); err != nil || found {
				return cmp.Or(err, fmt.Errorf("%s %d has %s, which looks like %s after a spreadsheet has dropped its zeros: "+
					"put them back, edit an .xlsx export instead, or add it as a new row with --verbatim", o.Unit, p.line, o.layout.DescribeKey(p.key), o.values[i]))
			}
		}
	}
	return nil
}

func isDigits(text []byte) bool { return len(text) > 0 && len(bytes.Trim(text, "0123456789")) == 0 }

func (o *overlay) cells(p *pair) (cells []byte, deleted bool, err error) {
	if p.old == nil && o.wear && o.format != XLSX {
		return p.cells, false, o.checkNewKey(p)
	}
	if p.line == 0 || p.old == nil || len(o.columns) == len(o.layout.Columns) && !o.wear || bytes.Equal(p.old, p.cells) {
		return p.cells, p.line == 0, nil
	}
	if err := errors.Join(o.old.Reset(p.key, p.old), o.new.Reset(p.key, p.cells)); err != nil {
		return nil, false, err
	}
	o.values = o.old.AppendValues(o.values[:0])
	for _, i := range o.columns {
		was, is := o.values[i], o.new.Column(i)
		if !o.wear || was.Equal(is) || !isWorn(was, is, o.layout.Columns[i].Type.Kind, o.format) {
			o.values[i] = is
		} else if o.worn++; o.worn == 1 {
			o.firstWorn = fmt.Sprintf("%s %d, column %s has %s for %s", o.Unit, p.line, o.layout.Columns[i].Name, is, was)
		}
	}
	o.buffer = o.layout.AppendCells(o.buffer[:0], o.values)
	return o.buffer, false, o.layout.CheckSize(p.key, o.buffer)
}

func (o *overlay) notes() []string {
	if o.worn == 0 {
		return nil
	}
	return []string{fmt.Sprintf("kept %d cells that differ only by what a spreadsheet drops when it saves (%s); --verbatim takes them as edits", o.worn, o.firstWorn)}
}

// isWorn reports whether a value is an old one as a spreadsheet saves it untouched. In any format a real loses its
// last digits, and an empty text becomes no value. CSV holds only what is shown: fewer digits still, a code without
// its leading zeros, and a time without its seconds.
func isWorn(was, is value.Value, kind value.Kind, format Format) bool {
	old, now := was.Bytes(), is.Bytes()
	switch {
	case was.IsNull() || is.IsNull():
		return was.Class() == value.ClassText && len(old) == 0
	case was.Class() == value.ClassReal && format == XLSX:
		return isRounded(was.Real(), is.Real(), 15)
	case was.Class() == value.ClassReal:
		return isRounded(was.Real(), is.Real(), 9)
	case format == XLSX:
		return false
	case kind == value.KindTimestamp:
		const minutes = len("2006-01-02 15:04")
		return len(old) > minutes && string(old[:minutes])+":00" == string(now)
	default:
		return kind == value.KindText && isDigits(old) && isDigits(now) && bytes.HasSuffix(old, now) && len(bytes.Trim(old[:len(old)-len(now)], "0")) == 0
	}
}

// isRounded reports whether a real is another with at least that many of its digits.
func isRounded(was, is float64, least int) bool {
	for digits := least; digits <= 16; digits++ {
		if f, _ := strconv.ParseFloat(strconv.FormatFloat(was, 'e', digits-1, 64), 64); f == is {
			return true
		}
	}
	return false
}
