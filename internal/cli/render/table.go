package render

import (
	"strings"
	"unicode"

	"golang.org/x/text/width"

	"tabletrail"
	"tabletrail/internal/data/value"
)

const (
	// measuredRows is how many rows decide the widths. The rest stream, and a wider cell pushes its row out of line.
	measuredRows = 1000
	// measuredBytes of text end the measuring sooner.
	measuredBytes = 4 << 20
	// widestColumn is the most that a column is padded to. No cell is ever cut short.
	widestColumn = 60
)

type cell struct {
	text   string
	width  int
	number bool
}

func newCell(v value.Value) cell {
	c := cell{text: v.String(), number: v.Class() == value.ClassInt || v.Class() == value.ClassReal}
	if v.Class() == value.ClassText {
		c.text = value.SpellOut(string(v.Bytes()), "")
	}
	for _, r := range c.text {
		if c.width >= widestColumn { // it gets no padding, however much wider it is
			break
		}
		c.width += runeWidth(r)
	}
	return c
}

// runeWidth returns how many columns of a terminal a character fills.
func runeWidth(r rune) int {
	if r < 0x300 { // no mark or wide character comes before that
		return 1
	}
	switch kind := width.LookupRune(r).Kind(); {
	case kind == width.EastAsianWide || kind == width.EastAsianFullwidth:
		return 2
	case !unicode.In(r, unicode.Mn, unicode.Me, unicode.Cf):
		return 1
	}
	return 0
}

func cells(row []tabletrail.Value) []cell {
	line := make([]cell, len(row))
	for i, v := range row {
		line[i] = newCell(value.Value(v))
	}
	return line
}

func (p *Printer) table(rows Rows, more bool) (err error) {
	var header []cell
	for _, name := range columnNames(rows) {
		header = append(header, newCell(value.Text(name)))
	}
	lines := [][]cell{header, make([]cell, len(header))}
	widths := make([]int, len(header))
	for size := 0; more && len(lines) < measuredRows && size < measuredBytes; more = rows.Next() {
		line := cells(rows.Values())
		for _, c := range line {
			size += len(c.text)
		}
		lines = append(lines, line)
	}
	for i := range widths {
		for _, line := range lines {
			widths[i] = max(widths[i], min(line[i].width, widestColumn))
		}
		lines[1][i] = cell{text: strings.Repeat("-", widths[i]), width: widths[i]}
	}
	for _, line := range lines {
		err = p.line(line, widths) // the writer's first error stays
	}
	for ; more && err == nil; more = rows.Next() {
		err = p.line(cells(rows.Values()), widths)
	}
	return err
}

func (p *Printer) line(cells []cell, widths []int) error {
	line := p.out.AvailableBuffer()
	owed := 0
	for i, c := range cells {
		before := 0
		after := max(widths[i]-c.width, 0)
		if c.number {
			before, after = after, 0
		}
		line = append(append(line, strings.Repeat(" ", owed+before)...), c.text...)
		owed = after + 2
	}
	_, err := p.out.Write(append(line, '\n'))
	return err
}
