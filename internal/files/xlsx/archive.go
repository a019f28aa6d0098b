package xlsx

import (
	"archive/zip"
	"bufio"
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/xuri/excelize/v2"

	"tabletrail/internal/files/grid"
)

// These bound a part that is read into memory. The 65,490 styles that Excel allows take less than half of each.
const (
	maxPart       = 64 << 20
	maxElements   = 500_000
	maxAttributes = 3_000_000
)

// maxToken bounds one tag or text of a part that is streamed. Its attributes take some 30 times their size in memory.
const maxToken = 4 << 20

// A workbook may unpack to maxUnpacked, or to maxRatio times its size if that is more. Real ones come to 10 or 30 times.
const (
	maxUnpacked = 256 << 20
	maxRatio    = 300
)

// An archive holds a workbook's parts, by their names in lower case.
type archive map[string]*zip.File

func openArchive(data *io.SectionReader) (archive, error) {
	r, err := zip.NewReader(data, data.Size())
	if err != nil && !errors.Is(err, zip.ErrInsecurePath) {
		return nil, fmt.Errorf("this is no .xlsx workbook, or it is cut short: %w", err)
	}
	a := archive{}
	room := uint64(max(maxUnpacked, maxRatio*data.Size()))
	for _, f := range r.File {
		if f.UncompressedSize64 > room { // the reader holds each part to the size that it declares
			return nil, fmt.Errorf("the workbook would unpack to more than the limit, which is %d MB or %d times its size: save it as CSV", maxUnpacked>>20, maxRatio)
		}
		room -= f.UncompressedSize64
		a[strings.ToLower(strings.ReplaceAll(f.Name, `\`, "/"))] = f
	}
	if a["_rels/.rels"] == nil {
		return nil, errors.New("this is a zip archive, but no .xlsx workbook: unpack it, or save it as .xlsx")
	}
	return a, nil
}

func damaged(part string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the workbook's part %s can't be read: %w", part, err)
}

func (a archive) open(part string) (io.ReadCloser, error) {
	f := a[strings.ToLower(part)]
	if f == nil {
		return nil, damaged(part, errors.New("it is missing"))
	}
	r, err := f.Open()
	return r, damaged(part, err)
}

func (a archive) read(part string) ([]byte, error) {
	r, err := a.open(part)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	data, err := io.ReadAll(io.LimitReader(r, maxPart+1))
	if len(data) > maxPart {
		err = fmt.Errorf("it is larger than %d MB", maxPart>>20)
	} else if hasTooManyNodes(data) {
		err = fmt.Errorf("it has more than the limit of %d elements or %d attributes: copy the cells to a new workbook, or save it as CSV",
			maxElements, maxAttributes)
	}
	return data, damaged(part, err)
}

func hasTooManyNodes(xml []byte) bool {
	elements := bytes.Count(xml, []byte("<")) - bytes.Count(xml, []byte("</"))
	return elements > maxElements || bytes.Count(xml, []byte("=")) > maxAttributes
}

func (a archive) decode(part string, into any) error {
	data, err := a.read(part)
	if err != nil {
		return err
	}
	return damaged(part, xml.Unmarshal(data, into))
}

// extract returns a workbook of only some parts. It takes each part's new name, and its old one if it has any.
func (a archive) extract(parts map[string]string) (io.Reader, error) {
	var data bytes.Buffer
	out := zip.NewWriter(&data)
	add := func(name string, content []byte) {
		w, _ := out.CreateHeader(&zip.FileHeader{Name: name}) // nothing fails in memory
		_, _ = w.Write(content)
	}
	add("_rels/.rels", []byte(`<Relationships xmlns="http://schemas.openxmlformats.org/package/2006/relationships">`+
		`<Relationship Id="r" Type="`+excelize.SourceRelationshipOfficeDocument+`" Target="xl/workbook.xml"/></Relationships>`))
	for name, part := range parts {
		if part == "" {
			continue
		}
		content, err := a.read(part)
		if err != nil {
			return nil, err
		}
		add(name, content)
	}
	return &data, out.Close()
}

// stream passes each token of a large part to visit. Its errors are returned as they are.
func (a archive) stream(part string, visit func(xml.Token) error) error {
	r, err := a.open(part)
	if err != nil {
		return err
	}
	defer r.Close()
	leash := &grid.Leash{Reader: r, Most: maxToken}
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

// A link leads from one part to another. It has the last word of its type, and its target's full name.
type link struct {
	ID     string `xml:"Id,attr"`
	Type   string `xml:"Type,attr"`
	Target string `xml:"Target,attr"`
}

type links []link

// links returns a part's links, or those of the whole archive if part is empty.
func (a archive) links(part string) (links, error) {
	dir, name := path.Split(part)
	var list struct {
		All links `xml:"Relationship"`
	}
	err := a.decode(dir+"_rels/"+name+".rels", &list)
	for i, l := range list.All {
		if !path.IsAbs(l.Target) {
			l.Target = path.Join("/", dir, l.Target)
		}
		list.All[i] = link{ID: l.ID, Type: path.Base(l.Type), Target: l.Target[1:]}
	}
	return list.All, err
}

// target returns the part of one of these types, or "".
func (all links) target(types ...string) string {
	return all.find(func(l link) bool { return slices.Contains(types, l.Type) })
}

// worksheet returns a sheet's part, or "" if the sheet is a chart or the like.
func (all links) worksheet(id string) string {
	return all.find(func(l link) bool { return l.ID == id && l.Type == "worksheet" })
}

func (all links) find(wanted func(link) bool) string {
	if at := slices.IndexFunc(all, wanted); at >= 0 {
		return all[at].Target
	}
	return ""
}
