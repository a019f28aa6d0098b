// Package xlsx reads and writes Excel workbooks as streams, on archive/zip and encoding/xml. It keeps what an import
// needs of each cell: whether it is text, a number, a date or an error.
package xlsx

import (
	"archive/zip"
	"bufio"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"path"
	"strconv"
	"strings"

	"tabletrail/internal/files/grid"
)

// The most that is read into memory, in bytes.
const (
	maxPart    = 64 << 20
	maxStrings = 512 << 20
)

// A workbook is all of a file but its sheets' cells.
type workbook struct {
	parts    map[string]*zip.File
	sheets   []sheetEntry
	strings  []byte
	ends     []int32 // where each shared string ends
	styles   []style
	from1904 bool
	label    string
}

type sheetEntry struct {
	Name  string `xml:"name,attr"`
	State string `xml:"state,attr"`
	ID    string `xml:"id,attr"`
	part  string
}

type relationship struct {
	ID     string `xml:"Id,attr"`
	Type   string `xml:"Type,attr"`
	Target string `xml:"Target,attr"`
}

func openWorkbook(data *io.SectionReader) (*workbook, error) {
	archive, err := zip.NewReader(data, data.Size())
	if err != nil && !errors.Is(err, zip.ErrInsecurePath) {
		return nil, fmt.Errorf("this is no .xlsx workbook, or it is cut short: %w", err)
	}
	w := &workbook{parts: map[string]*zip.File{}}
	for _, f := range archive.File {
		w.parts[strings.ToLower(strings.ReplaceAll(f.Name, `\`, "/"))] = f
	}
	if w.parts["_rels/.rels"] == nil {
		return nil, errors.New("this is a zip archive, but no .xlsx workbook: unpack it, or save it as .xlsx")
	}
	return w, w.follow("", func(r relationship) error {
		switch r.Type {
		case "officeDocument":
			return w.readBook(r.Target)
		case "custom-properties":
			return w.readLabel(r.Target)
		}
		return nil
	})
}

// follow passes each of a part's relationships to visit, with the last word of its type and its target's full name.
func (w *workbook) follow(part string, visit func(relationship) error) error {
	var list struct {
		All []relationship `xml:"Relationship"`
	}
	dir, name := path.Split(part)
	if err := w.decode(dir+"_rels/"+name+".rels", &list); err != nil {
		return err
	}
	for _, r := range list.All {
		if !path.IsAbs(r.Target) {
			r.Target = path.Join("/", dir, r.Target)
		}
		r.Type, r.Target = path.Base(r.Type), r.Target[1:]
		if err := visit(r); err != nil {
			return err
		}
	}
	return nil
}

func (w *workbook) open(part string) (io.ReadCloser, error) {
	f := w.parts[strings.ToLower(part)]
	if f == nil {
		return nil, damaged(part, errors.New("it is missing"))
	}
	r, err := f.Open()
	return r, damaged(part, err)
}

func damaged(part string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the workbook's part %s can't be read: %w", part, err)
}

func (w *workbook) decode(part string, into any) error {
	r, err := w.open(part)
	if err != nil {
		return err
	}
	defer r.Close()
	return damaged(part, xml.NewDecoder(io.LimitReader(r, maxPart)).Decode(into))
}

// stream passes each token of a large part to visit. Its errors are returned as they are.
func (w *workbook) stream(part string, visit func(xml.Token) error) error {
	r, err := w.open(part)
	if err != nil {
		return err
	}
	defer r.Close()
	leash := &grid.Leash{Reader: r}
	decoder := xml.NewDecoder(bufio.NewReaderSize(leash, 64<<10))
	for depth := 0; ; leash.Slacken() {
		token, err := decoder.RawToken()
		switch token.(type) {
		case xml.StartElement:
			depth++
		case xml.EndElement:
			depth--
		}
		if errors.Is(err, io.EOF) && depth == 0 {
			return nil
		}
		if err != nil {
			return damaged(part, err)
		}
		if err := visit(token); err != nil {
			return err
		}
	}
}

func (w *workbook) readBook(part string) error {
	var book struct {
		Settings struct {
			From1904 bool `xml:"date1904,attr"`
		} `xml:"workbookPr"`
		Sheets []sheetEntry `xml:"sheets>sheet"`
	}
	if err := w.decode(part, &book); err != nil {
		return err
	}
	w.from1904 = book.Settings.From1904
	worksheets := map[string]string{}
	err := w.follow(part, func(r relationship) error {
		switch r.Type {
		case "worksheet":
			worksheets[r.ID] = r.Target
		case "sharedStrings":
			return w.readStrings(r.Target)
		case "styles":
			return w.readStyles(r.Target)
		}
		return nil
	})
	for _, s := range book.Sheets {
		if s.part = worksheets[s.ID]; s.part != "" {
			w.sheets = append(w.sheets, s)
		}
	}
	return err
}

// readLabel joins the pieces of the label, since a property holds only 255 characters.
func (w *workbook) readLabel(part string) error {
	var properties struct {
		All []struct {
			Name string `xml:"name,attr"`
			Text string `xml:"lpwstr"`
		} `xml:"property"`
	}
	err := w.decode(part, &properties)
	pieces := map[string]string{}
	for _, p := range properties.All {
		pieces[p.Name] = p.Text
	}
	for n := 1; pieces[pieceName(n)] != ""; n++ {
		w.label += pieces[pieceName(n)]
	}
	return err
}

func pieceName(n int) string { return grid.LabelName + "." + strconv.Itoa(n) }

func (w *workbook) readStrings(part string) error {
	var text richText
	return w.stream(part, func(token xml.Token) error {
		text.take(token)
		if end, ok := token.(xml.EndElement); ok && end.Name.Local == "si" {
			w.strings = appendUnescaped(w.strings, text.data)
			w.ends, text.data = append(w.ends, int32(len(w.strings))), text.data[:0]
		}
		if len(w.strings)+len(text.data)+4*len(w.ends) > maxStrings {
			return fmt.Errorf("the workbook has more than %d MB of text: save it as CSV", maxStrings>>20)
		}
		return nil
	})
}

func (w *workbook) shared(index []byte) ([]byte, error) {
	i, err := strconv.Atoi(string(index))
	switch {
	case err != nil || i < 0 || i >= len(w.ends):
		return nil, fmt.Errorf("it refers to the text %s, which the workbook lacks", grid.Show(index))
	case i == 0:
		return w.strings[:w.ends[0]], nil
	default:
		return w.strings[w.ends[i-1]:w.ends[i]], nil
	}
}

// richText gathers the text of <t> and <v> elements, without the readings that Japanese workbooks add in <rPh>.
type richText struct {
	data             []byte
	inside, phonetic bool
}

func (t *richText) take(token xml.Token) {
	switch token := token.(type) {
	case xml.StartElement:
		t.phonetic = t.phonetic || token.Name.Local == "rPh"
		t.inside = !t.phonetic && (token.Name.Local == "t" || token.Name.Local == "v")
	case xml.EndElement:
		t.inside, t.phonetic = false, t.phonetic && token.Name.Local != "rPh"
	case xml.CharData:
		if t.inside {
			t.data = append(t.data, token...)
		}
	}
}

func attribute(e xml.StartElement, name string) string {
	for _, a := range e.Attr {
		if a.Name.Local == name {
			return a.Value
		}
	}
	return ""
}
