package files

import (
	"cmp"
	"errors"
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
	gaps   map[int]*gap
	inStep map[*gap]bool
	// shifted has the places in the base of the rows of any shift, and ends the added rows in which those end.
	shifted map[int]bool
	ends    map[*addedRow]bool
}

const unmatched = -1

// A standing says where an added row is, beside a lacked one.
type standing struct {
	// isInGap says that it is between that row's neighbours, and isInPlace that it is at its very place in a gap that has as
	// many rows as it had.
	isInGap, isInPlace bool
	// isShifted says that either row is in a shift, so that their places prove nothing.
	isShifted bool
}

// A gap is a run of the base's rows that the file lacks, between two places in the file.
type gap struct {
	first, count  int
	after, before int
}

// newOrder is for a draft whose equal and respelled rows have been matched, and no others.
func newOrder(d *draft) (*order, error) {
	o := &order{draft: d, addedAt: map[int64]*addedRow{}, gaps: map[int]*gap{}, inStep: map[*gap]bool{}, shifted: map[int]bool{}, ends: map[*addedRow]bool{}}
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

func (o *order) standingOf(l *lackedRow, a *addedRow) (standing, error) {
	rank, err := o.base.Rank(l.key)
	if err != nil {
		return standing{}, err
	}
	at := int(rank)
	g := o.gaps[at]
	place, _ := slices.BinarySearch(o.lines, a.line)
	isBesideShift := o.shifted[g.first-1] || o.shifted[g.first+g.count]
	s := standing{
		isInGap:   g.after < place && place < g.before,
		isInPlace: g.before-g.after-1 == g.count && place-g.after-1 == at-g.first && !isBesideShift,
		isShifted: o.shifted[at] || o.ends[a],
	}
	if s.isInPlace && l.isDisputed() {
		s.isInPlace, err = o.isInStep(g)
	}
	return s, err
}

// isInStep reports whether every row of a gap may have been edited in its place. If not, one row may have been added
// and another deleted, and the places agree by chance.
func (o *order) isInStep(g *gap) (bool, error) {
	if isInStep, isKnown := o.inStep[g]; isKnown {
		return isInStep, nil
	}
	o.inStep[g] = false
	for n := range g.count {
		if edited, err := o.editedColumns(g.first+n, g.after+1+n); edited == nil || err != nil {
			return false, err
		}
	}
	o.inStep[g] = true
	return true, nil
}

// findShifts fills in the rows that have been shifted. When 21, 31 and 41 become 31, 41 and 51, two rows look untouched, but
// each of the three may as well be an edit of the row that stood in its place.
func (o *order) findShifts() error {
	for start, g := range o.gaps {
		for _, offset := range o.offsets(g) {
			rows, end, err := o.shiftFrom(start, offset)
			if err != nil {
				return err
			}
			for _, at := range rows {
				o.shifted[at] = true
			}
			if end != nil {
				o.ends[end] = true
			}
		}
	}
	return nil
}

// offsets returns by how much the places around a gap may differ between the file and the base. Its neighbours may
// have been shifted themselves, so it allows for a few rows more or less.
func (o *order) offsets(g *gap) (offsets []int) {
	const slack = 3
	for _, offset := range [...]int{0, len(o.inBase) - len(o.inFile), g.after + 1 - g.first, g.before - g.first - g.count} {
		for near := offset - slack; near <= offset+slack; near++ {
			offsets = append(offsets, near)
		}
	}
	slices.Sort(offsets)
	return slices.Compact(offsets)
}

// shiftFrom starts at a lacked row. The row in its place may be an edit of it, which leaves that row's own match without
// one, and so on. If that ends at an added row, it returns the rows of the base that it passed, and that one.
// A shift is one correction, so each of its rows differs in the same few columns. Only the last may have other edits too.
func (o *order) shiftFrom(at, offset int) (rows []int, end *addedRow, err error) {
	const mostCorrected = 2
	var corrected []int
	for {
		place := at + offset
		if place < 0 || place >= len(o.inBase) || rows == nil && o.inBase[place] == unmatched {
			return nil, nil, nil
		}
		edited, err := o.editedColumns(at, place)
		if len(edited) == 0 || err != nil {
			return nil, nil, err
		}
		rows = append(rows, at)
		at = int(o.inBase[place])
		switch {
		case at == unmatched && !slices.ContainsFunc(corrected, func(i int) bool { return !slices.Contains(edited, i) }):
			return rows, o.addedAt[o.lines[place]], nil
		case at == unmatched, len(edited) > mostCorrected, corrected != nil && !slices.Equal(edited, corrected):
			return nil, nil, nil
		}
		corrected = edited
	}
}

// editedColumns returns the columns in which a row of the file differs from one of the base, or nil if most do.
func (o *order) editedColumns(at, place int) (edited []int, err error) {
	was, wasErr := o.baseRow(at)
	is, marks, isErr := o.fileRow(place)
	if err := errors.Join(wasErr, isErr); err != nil || is == nil {
		return nil, err
	}
	columns := o.contentColumns()
	var r resemblance
	for _, i := range columns {
		if !o.shows(was[i], is[i], i, marks) {
			edited = append(edited, i)
			continue
		}
		r.agree++
		if !was[i].IsNull() {
			r.filled++
		}
	}
	if !r.isClose(len(columns)) {
		return nil, nil
	}
	return edited, nil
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
