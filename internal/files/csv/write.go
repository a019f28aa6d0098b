// Package csv reads and writes delimited text. Unlike encoding/csv it tells a quoted field from a bare one, so
// that an empty bare field can be NULL while "" is an empty string, and it works on blocks of bytes, so that one
// file can be read or written on all cores.
package csv

import (
	"bytes"

	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/setting"
)

// needsQuotes reports whether text can't stand bare. Every common separator counts, whichever is in use, so that a
// reader can't take one for another.
func needsQuotes(text []byte) bool {
	if len(text) == 0 || text[0] == ' ' || text[len(text)-1] == ' ' || text[0] == '\\' {
		return true
	}
	var seen byte
	for _, c := range text {
		seen |= special[c]
	}
	if seen&beyondASCII != 0 {
		return seen&divides != 0 || len(bytes.TrimSpace(text)) < len(text) || bytes.HasPrefix(text, []byte("\ufeff"))
	}
	return seen != 0
}

const (
	divides = 1 << iota
	beyondASCII
)

var special = func() (table [256]byte) {
	for c := range table {
		switch {
		case c < ' ' || c == '"' || c == ',' || c == ';' || c == '|':
			table[c] = divides
		case c >= 0x80:
			table[c] = beyondASCII
		}
	}
	return table
}()

func appendQuoted(dst, text []byte) []byte {
	dst = append(dst, '"')
	for part := range bytes.SplitAfterSeq(text, []byte{'"'}) {
		dst = append(append(dst, part...), '"') // doubles a quote, or closes the field
	}
	return dst
}

// appendValue appends v as one field. NULL is nothing at all, and a blob is hexadecimal.
func appendValue(dst []byte, v value.Value) []byte {
	if v.Class() == value.ClassText && needsQuotes(v.Bytes()) || v.Class() == value.ClassBlob && len(v.Bytes()) == 0 {
		return appendQuoted(dst, v.Bytes())
	}
	return v.AppendText(dst)
}

// GuardNote tells the user of so many guarded formulas.
func GuardNote(cells int64) setting.Message {
	return setting.Messagef("put an apostrophe before text that a spreadsheet would run as a formula (cells: %d); "+
		"import takes it off again, and %v leaves it out", cells, setting.Verbatim)
}

// AppendRow appends one line. Unless verbatim is set it guards formulas as Write does, and returns how many.
func AppendRow(dst []byte, separator byte, row []value.Value, verbatim bool) (line []byte, guarded int64) {
	if grid.AllNull(row) {
		dst = append(dst, grid.NullRow...)
	}
	for i, v := range row {
		if i > 0 {
			dst = append(dst, separator)
		}
		if v.Class() == value.ClassText && !verbatim && hasFormula(v.Bytes()) {
			dst = appendQuoted(dst, Guard(v.Bytes()))
			guarded++
		} else {
			dst = appendValue(dst, v)
		}
	}
	return append(dst, '\n'), guarded
}

// AppendCells is AppendRow for cells that hold texts. It keeps the quotes of those that had any, which may mean that they are no NULL.
func AppendCells(dst []byte, separator byte, cells []grid.Cell, verbatim bool) []byte {
	for _, c := range cells {
		switch {
		case !verbatim && hasFormula(c.Bytes()):
			dst = appendQuoted(dst, Guard(c.Bytes()))
		case c.Form == grid.Quoted:
			dst = appendQuoted(dst, c.Bytes())
		default:
			dst = appendValue(dst, c.Value)
		}
		dst = append(dst, separator)
	}
	dst[len(dst)-1] = '\n'
	return dst
}

// Header returns names as a row.
func Header(names []string) []value.Value {
	row := make([]value.Value, len(names))
	for i, name := range names {
		row[i] = value.Text(name)
	}
	return row
}
