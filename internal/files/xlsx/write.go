package xlsx

import (
	"archive/zip"
	"bufio"
	"encoding/xml"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode/utf16"

	"github.com/klauspost/compress/flate"

	"tabletrail/internal/files/grid"
	"tabletrail/internal/value"
)

// What a sheet holds at most.
const (
	maxRows    = 1<<20 - 1 // below the header
	maxText    = 32767     // UTF-16 units in a cell
	maxInteger = 999_999_999_999_999
)

// The places of the styles in stylesPart.
const (
	generalStyle = iota
	textStyle    // so that 007, typed later, stays text too
	integerStyle // so that a long key is shown whole
	dateStyle
	timestampStyle
	headerStyle
)

// Write writes a table as a workbook of one sheet, with its label among the document's properties. Text is always
// written as text. So is whatever a sheet would change: a number of over 15 digits, or a date before March 1900.
func Write(w io.Writer, t grid.Table) error {
	if t.Count > maxRows {
		return fmt.Errorf("%s has %d rows, and a sheet holds %d: export it as .csv or .parquet", t.Name, t.Count, maxRows)
	}
	archive := zip.NewWriter(w)
	archive.RegisterCompressor(zip.Deflate, func(w io.Writer) (io.WriteCloser, error) { return flate.NewWriter(w, 3) })
	for _, part := range [...][2]string{
		{"[Content_Types].xml", typesPart},
		{"_rels/.rels", rootLinksPart},
		{"docProps/custom.xml", labelPart(t.Label())},
		{"xl/workbook.xml", fmt.Sprintf(bookPart, appendXML(nil, sheetName(t.Name)))},
		{"xl/_rels/workbook.xml.rels", bookLinksPart},
		{"xl/styles.xml", stylesPart},
	} {
		out, err := archive.Create(part[0])
		if err == nil {
			_, err = io.WriteString(out, xml.Header+part[1])
		}
		if err != nil {
			return err
		}
	}
	out, err := archive.Create("xl/worksheets/sheet1.xml")
	if err == nil {
		err = writeSheet(bufio.NewWriterSize(out, 64<<10), t)
	}
	if err != nil {
		return err
	}
	return archive.Close()
}

func sheetName(table string) string {
	const most = 31
	units := utf16.Encode([]rune(table))
	return strings.Map(func(r rune) rune {
		if r < ' ' || r >= 0xfffd && r <= 0xffff || strings.ContainsRune(`[]:*?/\'`, r) {
			return '_'
		}
		return r
	}, string(utf16.Decode(units[:min(len(units), most)])))
}

func labelPart(label string) string {
	const pieceSize = 200
	var ascii []byte // without spaces, which some programs trim from a property's ends
	for _, unit := range utf16.Encode([]rune(label)) {
		if unit <= ' ' || unit > '~' || unit == '_' {
			ascii = fmt.Appendf(ascii, `\u%04x`, unit)
		} else {
			ascii = append(ascii, byte(unit))
		}
	}
	var properties []byte
	for n := 1; len(ascii) > 0; n++ {
		size := min(len(ascii), pieceSize)
		properties, ascii = fmt.Appendf(properties, propertyElement, n+1, pieceName(n), appendXML(nil, string(ascii[:size]))), ascii[size:]
	}
	return fmt.Sprintf(propertiesPart, properties)
}

func columnStyle(kind value.Kind) (style, width int) {
	switch kind {
	case value.KindInteger, value.KindCounter:
		return integerStyle, 17
	case value.KindReal, value.KindDecimal, value.KindBoolean:
		return generalStyle, 12
	case value.KindDate:
		return dateStyle, 12
	case value.KindTimestamp:
		return timestampStyle, 20
	case value.KindUUID:
		return textStyle, 38
	default:
		return textStyle, 20
	}
}

func writeSheet(out *bufio.Writer, t grid.Table) error {
	letters, line := make([]string, len(t.Names)), int64(1)
	head := fmt.Appendf([]byte(xml.Header), sheetStart, columnName(len(t.Names)-1), t.Count+1)
	header := []byte(`</cols><sheetData><row r="1">`)
	for i, name := range t.Names {
		style, width := columnStyle(t.Types[i].Kind)
		letters[i] = columnName(i)
		head = fmt.Appendf(head, `<col min="%d" max="%[1]d" width="%d" style="%d" customWidth="1"/>`, i+1, min(max(width, len(name)+3), 60), style)
		header = appendText(appendCellStart(header, letters[i], line), headerStyle, []byte(name))
	}
	_, _ = out.Write(append(append(head, header...), "</row>"...)) // a bufio.Writer repeats its error
	err := t.Rows(func(row []value.Value) error {
		line++
		data := append(strconv.AppendInt(append(out.AvailableBuffer(), `<row r="`...), line, 10), `">`...)
		if grid.AllNull(row) {
			data = appendText(appendCellStart(data, letters[0], line), textStyle, []byte(grid.NullRow))
		}
		for i, v := range row {
			if v.IsNull() {
				continue
			}
			if len(v.Bytes()) > maxText/2 && len(utf16.Encode([]rune(string(v.AppendText(nil))))) > maxText {
				return fmt.Errorf("row %d, column %s is longer than the %d characters that a cell holds: export it as .csv or .parquet", line, t.Names[i], maxText)
			}
			data = appendValue(appendCellStart(data, letters[i], line), t.Types[i].Kind, v)
		}
		_, err := out.Write(append(data, "</row>"...))
		return err
	})
	if err != nil {
		return err
	}
	_, _ = out.WriteString("</sheetData></worksheet>")
	return out.Flush()
}

func appendCellStart(dst []byte, letters string, line int64) []byte {
	return append(strconv.AppendInt(append(append(dst, `<c r="`...), letters...), line, 10), `" s="`...)
}

func appendText(dst []byte, style int, text []byte) []byte {
	dst = append(append(dst, byte('0'+style)), `" t="inlineStr"><is><t xml:space="preserve">`...)
	return append(appendEscaped(dst, text), "</t></is></c>"...)
}

func appendValue(dst []byte, kind value.Kind, v value.Value) []byte {
	style, _ := columnStyle(kind)
	if style == dateStyle || style == timestampStyle {
		if days, ok := serial(v.Bytes()); ok {
			dst = strconv.AppendFloat(append(append(dst, byte('0'+style)), `"><v>`...), days, 'f', -1, 64)
			return append(dst, "</v></c>"...)
		}
	}
	switch {
	case v.Class() == value.ClassText:
		return appendText(dst, textStyle, v.Bytes())
	case v.Class() == value.ClassBlob, v.Class() == value.ClassInt && (v.Int() > maxInteger || v.Int() < -maxInteger):
		return appendText(dst, textStyle, v.AppendText(nil))
	case kind == value.KindBoolean:
		dst = append(dst, `0" t="b"><v>`...)
	default:
		dst = append(append(dst, byte('0'+style)), `"><v>`...)
	}
	return append(v.AppendText(dst), "</v></c>"...)
}
