package grid

import (
	"slices"
	"unicode"
	"unicode/utf8"
)

// Headings has the place of each of a file's headings, by its letters and digits in lower case.
type Headings map[string]int

// NewHeadings leaves out the columns that have no heading.
func NewHeadings(names []string) Headings {
	h := Headings{}
	for at, name := range names {
		h[string(appendFolded(nil, []byte(name)))] = at
	}
	delete(h, "")
	return h
}

func appendFolded(dst, text []byte) []byte {
	for _, r := range string(text) {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			dst = utf8.AppendRune(dst, unicode.ToLower(r))
		}
	}
	return dst
}

// AreIn reports whether a row looks like another header: it starts with a word that is a heading, has most of the
// headings in any order, and has at most one other word.
func (h Headings) AreIn(cells []Cell) bool {
	var found []int
	hasOther := false
	for i := range cells {
		cell := &cells[i]
		if cell.Blank() {
			continue
		}
		at, isHeading := h[string(appendFolded(make([]byte, 0, 64), cell.Bytes()))]
		switch {
		case len(found) == 0 && (!isHeading || isFigure(cell)), !isHeading && (hasOther || isFigure(cell)):
			return false
		case !isHeading:
			hasOther = true
		case !slices.Contains(found, at):
			found = append(found, at)
		}
	}
	return len(found) > 1 && 2*len(found) > len(h)
}
