// Package csv reads and writes delimited text. Unlike encoding/csv it tells a quoted field from a bare one, so
// that an empty bare field can be NULL while "" is an empty string, and it works on blocks of bytes, so that one
// file can be read or written on all cores.
package csv

import (
	"bufio"
	"bytes"
	"io"

	"tabletrail/internal/value"
)

// AppendText appends text as one field, in quotes if it needs them. Text that holds any common separator is
// quoted, whichever is in use, so that a reader can't take one for another.
func AppendText(dst, text []byte) []byte {
	bare := len(text) > 0 && text[0] != ' ' && text[len(text)-1] != ' ' && text[0] != byteOrderMark[0] && text[0] != '\\'
	for _, c := range text {
		if c <= '"' && c != ' ' && c != '!' || c == ',' || c == ';' || c == '|' {
			bare = false
			break
		}
	}
	if bare {
		return append(dst, text...)
	}
	dst = append(dst, '"')
	for part := range bytes.SplitAfterSeq(text, []byte{'"'}) {
		dst = append(append(dst, part...), '"') // doubles a quote, or closes the field
	}
	return dst
}

const byteOrderMark = "\xef\xbb\xbf"

// AppendValue appends v as one field. NULL is nothing at all, and a blob is hexadecimal.
func AppendValue(dst []byte, v value.Value) []byte {
	if v.Class() == value.ClassText || v.Class() == value.ClassBlob && len(v.Bytes()) == 0 {
		return AppendText(dst, v.Bytes())
	}
	return v.AppendText(dst)
}

// AppendRow appends one line.
func AppendRow(dst []byte, separator byte, row []value.Value) []byte {
	for i, v := range row {
		if i > 0 {
			dst = append(dst, separator)
		}
		dst = AppendValue(dst, v)
	}
	return append(dst, '\n')
}

// Header returns names as a row.
func Header(names []string) []value.Value {
	row := make([]value.Value, len(names))
	for i, name := range names {
		row[i] = value.Text(name)
	}
	return row
}

// A Writer writes rows with commas between their fields. Call Flush at the end.
type Writer struct{ out *bufio.Writer }

// NewWriter returns a Writer that buffers what it writes to w.
func NewWriter(w io.Writer) *Writer { return &Writer{bufio.NewWriterSize(w, 64<<10)} }

// Write writes one row.
func (w *Writer) Write(row []value.Value) error {
	_, err := w.out.Write(AppendRow(w.out.AvailableBuffer(), ',', row))
	return err
}

// Flush writes what is buffered.
func (w *Writer) Flush() error { return w.out.Flush() }
