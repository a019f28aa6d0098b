package files

import (
	"bytes"
	"strings"

	"tabletrail/internal/files/grid"
)

const marksInDates = "/.-"

// dateMarks has what the dates with each mark show. 5/31/2026 says nothing of 03.04.2026, which another hand wrote.
type dateMarks [len(marksInDates)]struct {
	showsOrder bool
	doubtful   witness
}

func (d *dateMarks) add(line int64, text []byte, showsOrder bool) {
	at := bytes.IndexAny(text, marksInDates)
	if at < 0 {
		return
	}
	switch m := &d[strings.IndexByte(marksInDates, text[at])]; {
	case showsOrder:
		m.showsOrder = true
	case !m.doubtful.found():
		m.doubtful = witness{line: line, text: grid.Show(text)}
	}
}

func (d *dateMarks) join(other *dateMarks) {
	for i, m := range other {
		d[i].showsOrder = d[i].showsOrder || m.showsOrder
		d[i].doubtful = earlier(d[i].doubtful, m.doubtful)
	}
}

// unsettled returns the first date whose order no date with its mark shows. Points need none if others have the day first.
func (d *dateMarks) unsettled(hasDayFirst bool) (first witness) {
	for i, m := range d {
		if !m.showsOrder && (marksInDates[i] != '.' || !hasDayFirst) {
			first = earlier(first, m.doubtful)
		}
	}
	return first
}
