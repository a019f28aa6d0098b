// Package xlsx reads and writes Excel workbooks. Excelize handles the workbook: its sheets and styles.
// Rows are streamed past it, since its own streams give no cell's type, and write only 15 digits of a number.
package xlsx

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"

	"tabletrail/internal/files/grid"
)

// maxSheets is the most sheets that a workbook may have.
const maxSheets = 5000

// A workbook is all of a file but its sheets' cells.
type workbook struct {
	// sums are the rows in which the last scan met a formula that sums up others.
	sums []int64
	archive
	sheets   []sheetEntry
	strings  sharedStrings
	styles   []style
	from1904 bool
	label    string
	// isUncalculated says that its writer asked for every formula to be worked out. Libraries then store 0 for each.
	isUncalculated bool
	// hasTypedFormulas says that a formula without a result is a text that somebody typed.
	hasTypedFormulas bool
}

type sheetEntry struct {
	name, part string
	visible    bool
}

func openWorkbook(data *io.SectionReader) (*workbook, error) {
	parts, err := openArchive(data)
	if err != nil {
		return nil, err
	}
	w := &workbook{archive: parts}
	root, err := w.links("")
	if err != nil {
		return nil, err
	}
	main := root.target("officeDocument")
	if main == "" {
		return nil, errors.New("this archive holds no workbook")
	}
	book, err := w.links(main)
	if err != nil {
		return nil, err
	}
	// Excelize would unpack every sheet, and looks for each part only under its usual name.
	outline, err := w.extract(map[string]string{
		"xl/workbook.xml": main,
		"xl/styles.xml":   book.target("styles"),
	})
	if err != nil {
		return nil, err
	}
	if err := w.describe(outline, book); err != nil {
		return nil, fmt.Errorf("the workbook can't be read: %w", err)
	}
	if part := root.target("custom-properties", "customProperties"); part != "" {
		if err := w.readLabel(part); err != nil {
			return nil, err
		}
	}
	if part := book.target("sharedStrings"); part != "" {
		err = w.strings.read(w.archive, part)
	}
	return w, err
}

// describe reads the sheets' names and the styles from a workbook without sheets.
func (w *workbook) describe(outline io.Reader, book links) error {
	file, err := excelize.OpenReader(outline)
	if err != nil {
		return err
	}
	defer file.Close()
	settings, err := file.GetWorkbookProps()
	if err != nil {
		return err
	}
	w.from1904 = settings.Date1904 != nil && *settings.Date1904
	calculation := file.WorkBook.CalcPr
	w.isUncalculated = calculation != nil && calculation.FullCalcOnLoad != nil && *calculation.FullCalcOnLoad
	if len(file.WorkBook.Sheets.Sheet) > maxSheets {
		return fmt.Errorf("it has more than the limit of %d sheets", maxSheets)
	}
	for _, s := range file.WorkBook.Sheets.Sheet {
		if part := book.worksheet(s.ID); part != "" && !w.hasSheetAt(part) && s.Name != listsSheet {
			w.sheets = append(w.sheets, sheetEntry{name: s.Name, part: part, visible: s.State == "" || s.State == "visible"})
		}
	}
	w.styles, err = stylesOf(file)
	return err
}

func (w *workbook) hasSheetAt(part string) bool {
	return slices.ContainsFunc(w.sheets, func(s sheetEntry) bool { return strings.EqualFold(s.part, part) })
}

// readLabel joins the pieces of the label, since a property holds only 255 characters. Excelize can't read the
// properties of a workbook that was saved as Strict.
func (w *workbook) readLabel(part string) error {
	var properties struct {
		All []struct {
			Name string `xml:"name,attr"`
			Text string `xml:"lpwstr"`
		} `xml:"property"`
	}
	if err := w.decode(part, &properties); err != nil {
		return err
	}
	pieces := map[string]string{}
	for _, p := range properties.All {
		pieces[p.Name] = p.Text
	}
	for n := 1; pieces[pieceName(n)] != ""; n++ {
		w.label += pieces[pieceName(n)]
	}
	return nil
}

func pieceName(n int) string { return grid.LabelName + "." + strconv.Itoa(n) }
