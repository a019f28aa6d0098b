package files

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/storage/tree"
)

// A row without a key may look untouched and yet be an edit of a row like it. When the stakes 21, 31 and 41 become 31, 41
// and 51, two rows look so, and both do when two trade their stakes. Only the order of the rows can show that.

// An order lines up the rows of a file with those of its base. Each row of the base is named by its place, from zero.
type order struct {
	*draft
	// lines has the file's line for each row of the base, or zero if the file lacks it. gaps has the lines of the rows
	// around each of those.
	lines []int64
	gaps  map[int]*gap
	// pairs has the rows that have been paired with added ones.
	pairs map[int]*lackedRow
	// mixed has the groups of rows among which only a guess says which is which.
	mixed [][]int
}

// A gap is a run of rows that the file lacks. before is zero if no row follows it.
type gap struct{ after, before int64 }

// newOrder is for a draft whose equal and respelled rows have been matched, and no others.
func newOrder(d *draft) (*order, error) {
	o := &order{draft: d, gaps: map[int]*gap{}, pairs: map[int]*lackedRow{}}
	respelled := map[string]int64{}
	for _, a := range d.added {
		if a.taken {
			respelled[string(d.rekeyed[string(a.key)])] = a.line
		}
	}
	open := &gap{}
	for p, err := range d.pairs(d.base, true) {
		if err != nil {
			return nil, err
		}
		if p.old == nil {
			continue
		}
		line := cmp.Or(p.line, respelled[string(p.key)])
		if line == 0 {
			o.gaps[len(o.lines)] = open
		} else {
			open.before = line
			open = &gap{after: line}
		}
		o.lines = append(o.lines, line)
	}
	return o, o.doubtTrades()
}

// isInGap reports whether a line is between the neighbours of a row that the file lacks.
func (o *order) isInGap(key []byte, line int64) (bool, error) {
	at, err := o.base.Rank(key)
	if err != nil {
		return false, err
	}
	g := o.gaps[int(at)]
	return g.after < line && (g.before == 0 || line < g.before), nil
}

// addPairs lines up the rows that have been paired since, and looks again.
func (o *order) addPairs(x *rowIndex, lacked []*lackedRow) error {
	for _, l := range lacked {
		if !l.hasPlace {
			continue
		}
		at, err := o.base.Rank(l.key)
		if err != nil {
			return err
		}
		o.lines[at] = l.best.row.line
		o.pairs[int(at)] = l
	}
	return errors.Join(o.doubtTrades(), o.doubtSeries(x, lacked))
}

// doubtTrades doubts the rows that have taken each other's places, if each is like the row whose place it has. Rows
// that are unlike can only have been sorted.
func (o *order) doubtTrades() error {
	var held []int32
	for at, line := range o.lines {
		if line > 0 {
			held = append(held, int32(at))
		}
	}
	// inFile has the positions in held of the file's rows.
	inFile := make([]int32, len(held))
	for n := range inFile {
		inFile[n] = int32(n)
	}
	slices.SortFunc(inFile, func(a, b int32) int { return cmp.Compare(o.lines[held[a]], o.lines[held[b]]) })
	for first := range inFile {
		var ring []int
		for n := int32(first); inFile[n] != n; {
			ring = append(ring, int(held[n]))
			inFile[n], n = n, inFile[n]
		}
		isTrade, err := o.areAlike(ring)
		if err != nil {
			return err
		}
		if isTrade {
			o.doubt(ring)
		}
	}
	return nil
}

// areAlike reports whether each row of a ring could be made into the next by one correction.
func (o *order) areAlike(ring []int) (bool, error) {
	const mostCorrected = 2
	for n, at := range ring {
		row, rowErr := o.baseRow(at)
		next, nextErr := o.baseRow(ring[(n+1)%len(ring)])
		if err := errors.Join(rowErr, nextErr); err != nil {
			return false, err
		}
		columns := o.contentColumns()
		var r resemblance
		for _, i := range columns {
			if row[i].Equal(next[i]) {
				r.agree++
			}
			if row[i].Equal(next[i]) && !row[i].IsNull() {
				r.filled++
			}
		}
		if !r.isClose(len(columns)) || len(columns)-r.agree > mostCorrected {
			return false, nil
		}
	}
	return len(ring) > 0, nil
}

func (o *order) baseRow(at int) ([]value.Value, error) {
	key, err := o.base.KeyAt(int64(at))
	if err != nil {
		return nil, err
	}
	return origin.Row(o.layout, o.base, key)
}

// doubt doubts those of some rows that the file has.
func (o *order) doubt(places []int) {
	o.mixed = append(o.mixed, slices.DeleteFunc(places, func(at int) bool { return o.lines[at] == 0 }))
}

// arrange gives each group of mixed rows the file's order, so that the same file raises no doubt again.
func (o *order) arrange(ctx context.Context) (err error) {
	slices.SortFunc(o.mixed, slices.Compare) // equal files must give equal tables
	goesTo := map[int]int{}
	for _, rows := range o.mixed {
		var places []int
		for _, at := range rows {
			if _, isKnown := goesTo[at]; !isKnown {
				goesTo[at] = at
			}
			places = append(places, goesTo[at])
		}
		slices.Sort(places)
		slices.SortFunc(rows, o.compareLines)
		for n, at := range rows {
			goesTo[at] = places[n]
		}
	}
	editor := o.rows.Edit()
	for at, place := range goesTo {
		if err := o.move(editor, at, place); err != nil {
			return err
		}
	}
	o.rows, err = editor.Flush(ctx)
	return err
}

func (o *order) compareLines(a, b int) int { return cmp.Compare(o.lines[a], o.lines[b]) }

// move puts the draft's row at one place in another place, and counts that place again.
func (o *order) move(editor *tree.Editor, at, place int) error {
	from, fromErr := o.base.KeyAt(int64(at))
	to, toErr := o.base.KeyAt(int64(place))
	cells, _, cellsErr := o.rows.Get(from)
	counted, _, countedErr := o.rows.Get(to)
	old, _, oldErr := o.base.Get(to)
	if err := errors.Join(fromErr, toErr, cellsErr, countedErr, oldErr); err != nil {
		return err
	}
	if !bytes.Equal(old, counted) {
		o.Changed--
	}
	o.countChange(old, cells)
	o.doubted[string(from)] = slices.Clone(to)
	return editor.Put(to, cells)
}

// A series names the rows that are alike in all but one of an index's columns.
type series struct {
	column int
	sum    uint64
}

// doubtSeries is for a sheet that was corrected and then sorted. If a series has an edit in the cell that tells its rows
// apart, only their order says which is which. So it doubts them all, unless the file has them all in that order.
func (o *order) doubtSeries(x *rowIndex, lacked []*lackedRow) error {
	if len(x.columns) == 1 || !slices.Contains(o.lines, 0) && slices.IsSorted(o.lines) {
		return nil
	}
	members := o.editedSeries(x, lacked)
	if len(members) == 0 {
		return nil
	}
	cursor := o.base.Cursor()
	for at, ok := 0, cursor.Seek(nil); ok; at, ok = at+1, cursor.Next() {
		row, err := origin.Decode(o.layout, cursor.Key(), cursor.Value())
		if err != nil {
			return err
		}
		for _, s := range seriesOf(x.hash(row)) {
			if places, isEdited := members[s]; isEdited && o.mayTake(cursor.Key()) {
				members[s] = append(places, at)
			}
		}
	}
	for s, places := range members {
		hasLeft := func(at int) bool { return o.lines[at] == 0 || o.pairs[at] != nil && o.leaves(x, o.pairs[at], s.column) }
		if slices.ContainsFunc(places, hasLeft) || !slices.IsSortedFunc(places, o.compareLines) {
			o.doubt(places)
		}
	}
	return cursor.Err()
}

// editedSeries returns the series in which a number or a date may have been corrected, each without its rows.
func (o *order) editedSeries(x *rowIndex, lacked []*lackedRow) map[series][]int {
	edited := map[series][]int{}
	for c, i := range x.columns {
		if o.layout.Columns[i].Type.Kind == value.KindText {
			continue
		}
		isAdded := map[uint64]bool{}
		for _, hashes := range x.cells {
			isAdded[sumWithout(hashes, c)] = true
		}
		for _, l := range lacked {
			isCorrected := l.hasPlace && l.hashes[c] != noValue && l.hashes[c] != x.cells[l.best.at][c] && !o.leaves(x, l, c)
			if sum := sumWithout(l.hashes, c); isCorrected || isAdded[sum] && o.mayTake(l.key) {
				edited[series{c, sum}] = nil
			}
		}
	}
	return edited
}

// leaves reports whether a paired row is no longer in its series of one column, since another has been overwritten.
func (o *order) leaves(x *rowIndex, l *lackedRow, column int) bool {
	for c, hash := range l.hashes {
		if c != column && hash != noValue && hash != x.cells[l.best.at][c] && !o.isCounter(x.columns[c]) {
			return true
		}
	}
	return false
}

// seriesOf returns the series of a row, one for each column.
func seriesOf(hashes []uint32) []series {
	whole := sumWithout(hashes, -1)
	all := make([]series, len(hashes))
	for c, hash := range hashes {
		all[c] = series{c, whole - weigh(c, hash)}
	}
	return all
}

func sumWithout(hashes []uint32, left int) (sum uint64) {
	for c, hash := range hashes {
		if c != left {
			sum += weigh(c, hash)
		}
	}
	return sum
}

// weigh mixes a cell's hash with its column, so that the results can be added up.
func weigh(column int, hash uint32) uint64 {
	const mixer = 0x9e3779b97f4a7c15
	mixed := (uint64(column)<<32 | uint64(hash)) * mixer
	return (mixed ^ mixed>>32) * mixer
}
