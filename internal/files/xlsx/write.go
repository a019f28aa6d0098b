package xlsx

import (
	"archive/zip"
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
	"unicode/utf16"

	"github.com/xuri/excelize/v2"

	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
)

// Write writes a table as a workbook of one sheet, with its label among the document's properties. Text is always
// written as text. So is whatever a sheet would change: a number of over 15 digits, or a date before March 1900.
// It returns how many BLOBs have a Placeholder.
func Write(w io.Writer, t grid.Table) (placeholders int64, err error) {
	const maxRows = excelize.TotalRows - 1 // below the header
	if t.Count > maxRows {
		return 0, fmt.Errorf("%s has %d rows, and a sheet holds %d: export it as .csv or .parquet", t.Name, t.Count, maxRows)
	}
	file := excelize.NewFile()
	defer file.Close()
	rows, err := layOut(file, t)
	if err != nil {
		return 0, err
	}
	if err := writeLabel(file, t.Label()); err != nil {
		return 0, err
	}
	out := &filler{Writer: zip.NewWriter(w), rows: rows}
	out.RegisterCompressor(zip.Deflate, func(w io.Writer) (io.WriteCloser, error) { return &deflater{out: w}, nil })
	file.SetZipWriter(func(io.Writer) excelize.ZipWriter { return out })
	err = file.Write(io.Discard)
	return rows.placeholders, err
}

// The number formats of an export's columns.
const (
	generalFormat   = "General"
	textFormat      = "@" // so that 007, typed later, stays text too
	integerFormat   = "0" // so that a long key is shown whole
	dateFormat      = `yyyy\-mm\-dd`
	timestampFormat = `yyyy\-mm\-dd\ hh:mm:ss`
)

func columnLook(kind value.Kind) (format string, width int) {
	switch kind {
	case value.KindInteger, value.KindCounter:
		return integerFormat, 17
	case value.KindReal, value.KindDecimal, value.KindBoolean:
		return generalFormat, 12
	case value.KindDate:
		return dateFormat, 12
	case value.KindTimestamp:
		return timestampFormat, 20
	case value.KindUUID:
		return textFormat, 38
	default:
		return textFormat, 20
	}
}

// newStyle adds a style, under the number that spreadsheets know its format by if it has one.
func newStyle(file *excelize.File, format string, font *excelize.Font) (int, error) {
	if id, ok := map[string]int{generalFormat: 0, integerFormat: 1, textFormat: 49}[format]; ok {
		return file.NewStyle(&excelize.Style{NumFmt: id, Font: font})
	}
	return file.NewStyle(&excelize.Style{CustomNumFmt: &format, Font: font})
}

// layOut prepares an empty sheet for the table, with its header kept in view, and returns the writer of its rows.
func layOut(file *excelize.File, t grid.Table) (*rowWriter, error) {
	const widest = 60
	sheet := sheetName(t.Name)
	now := time.Now().UTC().Format(time.RFC3339)
	err := errors.Join(
		file.SetDocProps(&excelize.DocProperties{Creator: grid.LabelName, Created: now, Modified: now}),
		file.SetSheetName(file.GetSheetName(0), sheet),
		file.SetSheetDimension(sheet, fmt.Sprintf("A1:%s%d", columnName(len(t.Names)-1), t.Count+1)),
		file.SetPanes(sheet, &excelize.Panes{Freeze: true, YSplit: 1, TopLeftCell: "A2", ActivePane: "bottomLeft"}),
		addGuides(file, sheet, t.Guides))
	if err != nil {
		return nil, err
	}
	rows := &rowWriter{Table: t}
	if rows.textStyle, err = newStyle(file, textFormat, nil); err != nil {
		return nil, err
	}
	if rows.headerStyle, err = newStyle(file, textFormat, &excelize.Font{Bold: true, Family: "Calibri", Size: 11, Color: "000000"}); err != nil {
		return nil, err
	}
	styles := map[string]int{textFormat: rows.textStyle}
	for i, name := range t.Names {
		format, width := columnLook(t.Types[i].Kind)
		if _, ok := styles[format]; !ok {
			if styles[format], err = newStyle(file, format, nil); err != nil {
				return nil, err
			}
		}
		rows.columns = append(rows.columns, column{letters: columnName(i), style: styles[format], width: min(max(width, len(name)+3), widest)})
	}
	return rows, nil
}

// visibility returns the attribute, if any, that hides a column.
func (r *rowWriter) visibility(column int) string {
	if column < len(r.Guides) && r.Guides[column].Hidden {
		return ` hidden="true"`
	}
	return ""
}

func sheetName(table string) string {
	units := utf16.Encode([]rune(table))
	return strings.Map(func(r rune) rune {
		if r < ' ' || r >= 0xfffd && r <= 0xffff || strings.ContainsRune(`[]:*?/\'`, r) {
			return '_'
		}
		return r
	}, string(utf16.Decode(units[:min(len(units), excelize.MaxSheetNameLength)])))
}

func writeLabel(file *excelize.File, label string) error {
	const pieceSize = 200
	var ascii []byte // without spaces, which some programs trim from a property's ends
	for _, unit := range utf16.Encode([]rune(label)) {
		if unit <= ' ' || unit > '~' || unit == '_' {
			ascii = fmt.Appendf(ascii, `\u%04x`, unit)
		} else {
			ascii = append(ascii, byte(unit))
		}
	}
	for i, piece := range slices.Collect(slices.Chunk(ascii, pieceSize)) {
		if err := file.SetCustomProps(excelize.CustomProperty{Name: pieceName(i + 1), Value: string(piece)}); err != nil {
			return err
		}
	}
	return nil
}

// A filler is the archive that excelize writes to. It streams the rows into the empty sheet as that passes.
type filler struct {
	*zip.Writer
	rows  *rowWriter
	sheet bytes.Buffer
}

const sheetPart = "xl/worksheets/sheet1.xml"

func (f *filler) Create(name string) (io.Writer, error) {
	if name == sheetPart {
		return &f.sheet, nil
	}
	return f.Writer.Create(name)
}

// Close writes the sheet last. After a failure it leaves the archive without its end, so that nothing opens it.
func (f *filler) Close() error {
	before, after, ok := bytes.Cut(f.sheet.Bytes(), []byte("<sheetData></sheetData>"))
	if !ok {
		return errors.New("the workbook has no sheet to fill")
	}
	part, err := f.Writer.Create(sheetPart)
	if err != nil {
		return err
	}
	out := bufio.NewWriterSize(part, 64<<10)
	_, _ = out.Write(before) // a bufio.Writer repeats its error
	// Excelize takes time by the square of the number of columns to describe them.
	_, _ = out.WriteString("<cols>")
	for i, c := range f.rows.columns {
		_, _ = fmt.Fprintf(out, `<col min="%d" max="%[1]d" width="%d" style="%d" customWidth="true"%s/>`, i+1, c.width, c.style, f.rows.visibility(i))
	}
	_, _ = out.WriteString("</cols><sheetData>")
	if err := f.rows.write(out); err != nil {
		return err
	}
	_, _ = out.WriteString("</sheetData>" + string(after))
	if err := out.Flush(); err != nil {
		return err
	}
	return f.Writer.Close()
}
