package files

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
)

// In a table without a key, only its cells and its place say which row of the file is which. Where the two disagree, the
// match is a guess, and the row counts as moved, so that anyone else's change to it clashes.

// An order lines up the rows of a file with those of its base. Each is named by its place, from zero.
type order struct {
	*draft
	// inFile has the file's place for each row of the base, and inBase the reverse. Both have unmatched for a row that
	// the other lacks.
	inFile, inBase []int32
	lines          []int64
	// addedAt has the rows that the file adds, by their lines.
	addedAt map[int64]*addedRow
	// gaps has the gap of each row that the file lacks.
	gaps map[int]*gap
}

const unmatched = -1

// A gap is a run of the base's rows that the file lacks, between two places in the file.
type gap struct {
	first, count  int
	after, before int
}

// newOrder is for a draft whose equal and respelled rows have been matched, and no others.
func newOrder(d *draft) (*order, error) {
	o := &order{draft: d, addedAt: map[int64]*addedRow{}, gaps: map[int]*gap{}}
	respelled := map[string]int64{}
	for _, a := range d.added {
		o.addedAt[a.line] = a
		if a.taken {
			respelled[string(d.rekeyed[string(a.key)])] = a.line
		}
	}
	var baseLines []int64
	for p, err := range d.pairs(d.base, true) {
		if err != nil {
			return nil, err
		}
		if p.line > 0 {
			o.lines = append(o.lines, p.line)
		}
		if p.old != nil {
			baseLines = append(baseLines, cmp.Or(p.line, respelled[string(p.key)]))
		}
	}
	slices.Sort(o.lines)
	o.inBase = slices.Repeat([]int32{unmatched}, len(o.lines))
	o.inFile = slices.Repeat([]int32{unmatched}, len(baseLines))
	for at, line := range baseLines {
		if place, found := slices.BinarySearch(o.lines, line); found {
			o.inFile[at] = int32(place)
			o.inBase[place] = int32(at)
		}
	}
	o.findGaps()
	return o, nil
}

func (o *order) findGaps() {
	open := gap{after: -1, before: len(o.lines)}
	var current *gap
	for at, place := range o.inFile {
		switch {
		case place != unmatched && current != nil:
			current.before = int(place)
			current = nil
			fallthrough
		case place != unmatched:
			open.first = at + 1
			open.after = int(place)
		default:
			if current == nil {
				current = new(open)
			}
			current.count++
			o.gaps[at] = current
		}
	}
}

// standing says whether an added row is in the gap of a lacked one, and whether it is at that row's very place in a gap
// that has as many rows as it had.
func (o *order) standing(l *lackedRow, a *addedRow) (isInGap, isInPlace bool, err error) {
	rank, err := o.base.Rank(l.key)
	if err != nil {
		return false, false, err
	}
	g := o.gaps[int(rank)]
	place, _ := slices.BinarySearch(o.lines, a.line)
	isInPlace = g.before-g.after-1 == g.count && place-g.after-1 == int(rank)-g.first
	return g.after < place && place < g.before, isInPlace, nil
}

// A shift is a run of rows of which each may be an edit of the one before. When 21, 31 and 41 become 31, 41 and 51, two rows
// look untouched, but each of the three may as well be an edit of the row that stood in its place.
type shift struct {
	// rows are places in the base. The file lacks the first, and has each of the others in the place of the one before.
	rows []int
	// end is the added row in the place of the last.
	end *addedRow
}

// shifts returns those that there are, with no row in two.
func (o *order) shifts() (shifts []shift, err error) {
	used := map[int32]bool{}
	for _, start := range slices.Sorted(maps.Keys(o.gaps)) {
		for _, offset := range o.offsets(o.gaps[start]) {
			s, err := o.shiftFrom(start, offset, used)
			if err != nil {
				return nil, err
			}
			if s.end == nil {
				continue
			}
			for _, at := range s.rows {
				used[int32(at+offset)] = true
			}
			shifts = append(shifts, s)
			break
		}
	}
	return shifts, nil
}

// offsets returns by how much the places around a gap may differ between the file and the base.
func (o *order) offsets(g *gap) []int {
	const mostAdded = 64
	byEarlier := g.after + 1 - g.first
	byLater := g.before - g.first - g.count
	return slices.Compact([]int{
		0, len(o.inBase) - len(o.inFile),
		byEarlier, byEarlier + o.addedRun(g.after, 1, mostAdded),
		byLater, byLater - o.addedRun(g.before, -1, mostAdded),
	})
}

// addedRun counts the added rows that are next to a place in the file, on one side.
func (o *order) addedRun(place, step, most int) (count int) {
	for place += step; count < most && 0 <= place && place < len(o.inBase) && o.inBase[place] == unmatched; place += step {
		count++
	}
	return count
}

// shiftFrom returns the shift that starts at a lacked row and avoids some places in the file. It has no end if there is none.
func (o *order) shiftFrom(at, offset int, used map[int32]bool) (shift, error) {
	var rows []int
	for {
		place := at + offset
		if place < 0 || place >= len(o.inBase) || used[int32(place)] || rows == nil && o.inBase[place] == unmatched {
			return shift{}, nil
		}
		if mayBeEdit, err := o.mayBeEdit(at, place); !mayBeEdit || err != nil {
			return shift{}, err
		}
		rows = append(rows, at)
		if at = int(o.inBase[place]); at == unmatched {
			return shift{rows, o.addedAt[o.lines[place]]}, nil
		}
	}
}

// mayBeEdit reports whether a row of the file has most of the cells of one of the base.
func (o *order) mayBeEdit(at, place int) (bool, error) {
	was, wasErr := o.baseRow(at)
	is, marks, isErr := o.fileRow(place)
	if err := errors.Join(wasErr, isErr); err != nil || is == nil {
		return false, err
	}
	columns := o.contentColumns()
	var r resemblance
	for _, i := range columns {
		if o.shows(was[i], is[i], i, marks) {
			r.agree++
			if !was[i].IsNull() {
				r.filled++
			}
		}
	}
	return r.isClose(len(columns)), nil
}

func (o *order) baseRow(at int) ([]value.Value, error) {
	key, err := o.base.KeyAt(int64(at))
	if err != nil {
		return nil, err
	}
	return origin.Row(o.layout, o.base, key)
}

// fileRow returns nil for an added row that is not held.
func (o *order) fileRow(place int) (row []value.Value, m marks, err error) {
	if at := o.inBase[place]; at != unmatched {
		row, err = o.baseRow(int(at))
	} else if a := o.addedAt[o.lines[place]]; a != nil {
		row, err = origin.Decode(o.layout, a.key, a.cells)
		m = a.marks
	}
	return row, m, err
}

// keyInFile returns the key under which the file has a row of the base.
func (o *order) keyInFile(at int, key []byte) []byte {
	if place := o.inFile[at]; place != unmatched && o.addedAt[o.lines[place]] != nil {
		return o.addedAt[o.lines[place]].key
	}
	return key
}
