package grid

import (
	"bytes"
	"regexp"
	"slices"

	"tabletrail/internal/files/setting"
	"tabletrail/internal/files/spelling"
)

// A field sheet often starts with lines such as "Observer: Ana", which may be as wide as its table.

// hasLabelCell reports whether a row starts with a label whose value is in the next cell, as in "Site:,ford".
func (r Row) hasLabelCell() bool { return endsWithColon(&r.Cells[0]) }

func endsWithColon(c *Cell) bool { return bytes.HasSuffix(bytes.TrimSpace(c.Bytes()), []byte(":")) }

// isLabelled reports whether a row starts with a label and its value, in two cells or in one.
func (r Row) isLabelled() bool {
	if r.hasLabelCell() {
		return r.count(endsWithColon) < max(r.Filled(), 2) // or they are headings
	}
	return r.Cells[0].Form != Quoted && bytes.Contains(r.Cells[0].Bytes(), []byte(": "))
}

var hashNumber = regexp.MustCompile(`^# ?(\d\S*)$`)

// isNumbered reports whether a row starts with a number such as #1, which is no date.
func (r Row) isNumbered() bool {
	match := hashNumber.FindSubmatch(r.Cells[0].Bytes())
	if match == nil {
		return false
	}
	shape := spelling.Classify(match[1])
	return shape&spelling.Dates == 0 || shape&spelling.ShortYear != 0
}

// isRemark reports whether a row above the header is a comment or has labels, and is no row such as "#1,5,dry".
func (r Row) isRemark(below []Row) bool {
	switch {
	case !r.isComment() && !r.hasLabelCell():
		return false
	case r.isNumbered():
		return r.begins("# ") && r.isSpacedUnlike(below)
	case r.Filled() == 1, r.begins("# "), r.Filled() <= 2*r.count(endsWithColon):
		return true
	}
	return len(below) > 0 && !slices.ContainsFunc(below, r.resembles)
}

// resembles reports whether two rows have their figures in the same columns, and their spaces after separators, from the second on.
func (r Row) resembles(other Row) bool {
	for i := 1; i < min(len(r.Cells), len(other.Cells)); i++ {
		a, b := &r.Cells[i], &other.Cells[i]
		if isWord(a) && isWord(b) && (isFigure(a) != isFigure(b) || isSpaced(a) != isSpaced(b)) {
			return false
		}
	}
	return true
}

// isSpacedUnlike reports whether one of a row's cells, from the second on, is spaced unlike all the values below it.
func (r Row) isSpacedUnlike(below []Row) bool {
	for i := 1; i < len(r.Cells); i++ {
		seen := map[bool]bool{}
		for _, other := range below {
			if i < len(other.Cells) && isWord(&other.Cells[i]) {
				seen[isSpaced(&other.Cells[i])] = true
			}
		}
		if isWord(&r.Cells[i]) && len(seen) > 0 && !seen[isSpaced(&r.Cells[i])] {
			return true
		}
	}
	return false
}

func isSpaced(c *Cell) bool { return bytes.HasPrefix(c.Bytes(), []byte(" ")) }

// heads reports whether a row has only words, and has one above a column that is all numbers or dates.
func (r Row) heads(below []Row) bool {
	if r.HasFigure() || len(below) == 0 {
		return false
	}
	for i := range r.Cells {
		isOther := func(row Row) bool { return i >= len(row.Cells) || !isFigure(&row.Cells[i]) }
		if isWord(&r.Cells[i]) && !slices.ContainsFunc(below[:min(len(below), 3)], isOther) {
			return true
		}
	}
	return false
}

func isWord(c *Cell) bool { return !c.Blank() && !LooksNull(c.Bytes()) }

// LooksNull reports whether text is a common way to write that there is no value.
func LooksNull(text []byte) bool {
	switch string(bytes.ToUpper(bytes.TrimSpace(text))) {
	case "NA", "N/A", "#N/A", "NAN", "NULL", "NONE", "-", ".", "?":
		return true
	}
	return false
}

// firstUnlabelled returns the position of the first row, from a position on, that is not labelled, or -1.
func firstUnlabelled(rows []Row, at int) int {
	for ; at < len(rows); at++ {
		if !rows[at].isLabelled() {
			return at
		}
	}
	return -1
}

// afterLabels passes over labelled rows, from a position on, provided that a header follows them.
func afterLabels(rows []Row, at int) int {
	next := firstUnlabelled(rows, at)
	if next > at && rows[next].heads(rows[next+1:]) {
		return next
	}
	return at
}

// checkBelow refuses a header that names no column of the table, if a row below it may be the real one.
func checkBelow(rows []Row, at int, unit string) error {
	other := laterHeader(rows, at)
	if other < 0 {
		return nil
	}
	return setting.Errorf("%s %d may be the header, or a remark above the header in %s %d: say which is the header with %v or %v",
		unit, rows[at].Line, unit, rows[other].Line, setting.HeaderLine.To(rows[at].Line), setting.HeaderLine.To(rows[other].Line))
}

func laterHeader(rows []Row, at int) int {
	const mostRemarks = 20
	if next := firstUnlabelled(rows, at); next > at && !rows[next].HasFigure() {
		return next
	}
	for i := at + 1; i < min(len(rows), at+mostRemarks); i++ {
		standsApart := rows[i].Line > rows[i-1].Line+1 && !slices.ContainsFunc(rows[i-1].Cells, hasLineBreak)
		followsWords := i > at+1 && !slices.ContainsFunc(rows[at+1:i], Row.HasFigure)
		if (standsApart || followsWords) && rows[i].Filled() > 1 && rows[i].heads(rows[i+1:]) {
			return i
		}
	}
	return -1
}

func hasLineBreak(c Cell) bool { return bytes.IndexByte(c.Bytes(), '\n') >= 0 }
