package store

import (
	"cmp"
	"slices"

	"tabletrail/internal/base/disk"
)

const (
	// stretchSize is the most that a sweep reads at once, unless one record is larger.
	stretchSize = 256 << 10
	// stretchGap is how many unwanted bytes are quicker to read than to step over.
	stretchGap = 8 << 10
)

// inFileOrder returns a source's entries as they lie on disk, which keeps a tree's neighbours together in a copy.
func inFileOrder(src source) []entry { return slices.SortedFunc(src.entries(), byOffset) }

func byOffset(a, b entry) int { return cmp.Compare(a.off, b.off) }

// sweep visits the records of the entries that want accepts, hidden or not, in file order and with few reads.
// A record is unchecked, and valid only during the visit.
func (p *pack) sweep(want func(number int, e entry) bool, visit func(e entry, record []byte) error) error {
	entries := make([]entry, 0, p.shown())
	for i, e := range p.numbered {
		if !want(i, e) {
			continue
		}
		if err := p.checkExtent(e.extent); err != nil {
			return err
		}
		entries = append(entries, e)
	}
	slices.SortFunc(entries, byOffset)
	var buf []byte
	for len(entries) > 0 {
		n, stretch := firstStretch(entries)
		data, err := readSpan(p, p.opened[0], stretch, &buf)
		if disk.IsUnreadable(err) { // the bad sector may lie between the records
			n, stretch = 1, entries[0].extent
			data, err = readSpan(p, p.opened[0], stretch, &buf)
		}
		for i := 0; i < n && err == nil; i++ {
			e := entries[i]
			err = visit(e, data[e.off-stretch.off:][:e.size])
		}
		if err != nil {
			return err
		}
		entries = entries[n:]
	}
	return nil
}

// firstStretch returns how many of some entries, which are in file order, to read at once, and where they lie.
func firstStretch(entries []entry) (n int, stretch extent) {
	start := entries[0].off
	end := entries[0].end()
	for n = 1; n < len(entries) && entries[n].off-end <= stretchGap && entries[n].end()-start <= stretchSize; n++ {
		end = max(end, entries[n].end())
	}
	return n, extent{off: start, size: uint32(end - start)}
}
