package xlsx

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"fmt"
	"strconv"
	"unicode/utf16"

	"github.com/xuri/excelize/v2"

	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
)

// MaxInteger is the largest whole number of which a spreadsheet keeps every digit.
const MaxInteger = 999_999_999_999_999

// A rowWriter spells a table's rows as a sheet holds them.
type rowWriter struct {
	grid.Table
	columns                []column
	textStyle, headerStyle int
	line, placeholders     int64
}

type column struct {
	width   int
	letters string
	style   int
}

func (w *rowWriter) write(out *bufio.Writer) error {
	header := w.appendRowStart(nil)
	for i, name := range w.Names {
		header = w.appendText(header, i, w.headerStyle, []byte(name))
	}
	_, _ = out.Write(append(header, "</row>"...)) // a bufio.Writer repeats its error
	return w.Rows(func(row []value.Value) error {
		data := w.appendRowStart(out.AvailableBuffer())
		if grid.AllNull(row) {
			data = w.appendText(data, 0, w.textStyle, []byte(grid.NullRow))
		}
		for i, v := range row {
			if text, ok := Placeholder(v); ok {
				v = value.Text(text)
				w.placeholders++
			}
			if isTooLong(v) {
				return fmt.Errorf("row %d, column %s is longer than the %d characters that a cell holds: export it as .csv or .parquet",
					w.line, w.Names[i], excelize.TotalCellChars)
			}
			data = w.appendValue(data, i, v)
		}
		if row[0].Class() == value.ClassText && string(row[0].Bytes()) == grid.NullRow && grid.AllNull(row[1:]) {
			data = bytes.Replace(data, []byte(grid.NullRow), []byte(escapedNullRow), 1)
		}
		_, err := out.Write(append(data, "</row>"...))
		return err
	})
}

const placeholderStart = "[BLOB of "

// Placeholder returns the text that stands for a value, if that is a BLOB which no cell can hold.
func Placeholder(v value.Value) (string, bool) {
	if v.Class() != value.ClassBlob || 2*len(v.Bytes()) <= excelize.TotalCellChars {
		return "", false
	}
	sum := sha256.Sum256(v.Bytes())
	return fmt.Sprintf("%s%d bytes, %x]", placeholderStart, len(v.Bytes()), sum[:16]), true
}

// IsPlaceholder reports whether some text looks like a Placeholder.
func IsPlaceholder(text []byte) bool { return bytes.HasPrefix(text, []byte(placeholderStart)) }

func isTooLong(v value.Value) bool {
	const most = excelize.TotalCellChars
	return len(v.Bytes()) > most/2 && len(utf16.Encode([]rune(string(v.AppendText(nil))))) > most
}

func (w *rowWriter) appendRowStart(dst []byte) []byte {
	w.line++
	dst = strconv.AppendInt(append(dst, `<row r="`...), w.line, 10)
	return append(dst, `">`...)
}

// appendCellStart leaves the last attribute's quote open.
func (w *rowWriter) appendCellStart(dst []byte, i, style int) []byte {
	dst = append(append(dst, `<c r="`...), w.columns[i].letters...)
	dst = strconv.AppendInt(dst, w.line, 10)
	return strconv.AppendInt(append(dst, `" s="`...), int64(style), 10)
}

func (w *rowWriter) appendText(dst []byte, i, style int, text []byte) []byte {
	dst = append(w.appendCellStart(dst, i, style), `" t="inlineStr"><is><t xml:space="preserve">`...)
	return append(appendEscaped(dst, text), "</t></is></c>"...)
}

func (w *rowWriter) appendValue(dst []byte, i int, v value.Value) []byte {
	kind := w.Types[i].Kind
	if kind == value.KindDate || kind == value.KindTimestamp {
		if days, ok := serial(v.Bytes()); ok {
			v = value.Real(days)
		}
	}
	switch {
	case v.IsNull():
		return dst
	case v.Class() == value.ClassText:
		return w.appendText(dst, i, w.textStyle, v.Bytes())
	case v.Class() == value.ClassBlob, v.Class() == value.ClassInt && (v.Int() > MaxInteger || v.Int() < -MaxInteger):
		return w.appendText(dst, i, w.textStyle, v.AppendText(nil))
	}
	dst = w.appendCellStart(dst, i, w.columns[i].style)
	if kind == value.KindBoolean {
		dst = append(dst, `" t="b`...)
	}
	dst = v.AppendText(append(dst, `"><v>`...))
	return append(dst, "</v></c>"...)
}
