package pack

import (
	"bytes"
	"slices"

	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/delta"
)

// leastKept is how many bytes of a text must stay for its edit to be written as a rewording.
const leastKept = 24

// A rewording makes a text from an old one, whose start and end it keeps.
type rewording struct {
	start, end int
	middle     []byte
}

// textOf returns the bytes of a whole cell that spells them out, or else nothing.
func textOf(cell []byte) []byte {
	if len(cell) == 0 || value.FormOf(cell) != value.FormOther {
		return nil
	}
	return value.DecodeCell(cell, nil).Bytes()
}

// reword reports whether a cell is mostly the text that it replaces.
func reword(was, cell []byte) (r rewording, ok bool) {
	old, text := textOf(was), textOf(cell)
	r.start = delta.CommonPrefix(old, text)
	for r.start+r.end < min(len(old), len(text)) && old[len(old)-1-r.end] == text[len(text)-1-r.end] {
		r.end++
	}
	r.middle = text[r.start : len(text)-r.end]
	return r, r.start+r.end >= max(leastKept, len(r.middle)) && bytes.Equal(r.appendCell(nil, old), cell)
}

func (r rewording) appendCell(dst, old []byte) []byte {
	return value.AppendCell(dst, value.TextBytes(slices.Concat(old[:r.start], r.middle, old[len(old)-r.end:])))
}
