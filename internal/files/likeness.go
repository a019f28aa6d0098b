package files

import (
	"cmp"
	"hash/maphash"
	"slices"

	"tabletrail/internal/data/value"
)

// A rowIndex finds, among the rows that a file adds, the one that is most like another row.
type rowIndex struct {
	columns []int
	blur    func(dst []byte, row []value.Value, columns []int) []byte
	seed    maphash.Seed
	rows    []*addedRow
	// cells has a hash for each column of each row, and sorted the rows' places in the order of one column's hashes.
	cells  [][]uint32
	sorted [][]int32
	buffer []byte
	// respell, if it is set, gives a row's hashes as they are beside the one that is sought.
	respell func(at int) []uint32
}

// noValue is the hash of an empty cell.
const noValue = 0

// indexAdded returns an index of the wanted rows among those that the file adds.
func (d *draft) indexAdded(wanted func(*addedRow) bool) *rowIndex {
	x := &rowIndex{columns: d.contentColumns(), blur: d.blur, seed: d.seed}
	row := d.layout.NewRow()
	var values []value.Value
	for _, a := range d.added {
		if !wanted(a) || row.Reset(a.key, a.cells) != nil {
			continue
		}
		values = row.AppendValues(values[:0])
		x.rows = append(x.rows, a)
		x.cells = append(x.cells, x.hash(values))
	}
	x.sorted = make([][]int32, len(x.columns))
	return x
}

func (x *rowIndex) hash(row []value.Value) []uint32 {
	cells := make([]uint32, len(x.columns))
	for c := range x.columns {
		if x.buffer = x.blur(x.buffer[:0], row, x.columns[c:c+1]); string(x.buffer) != value.NullCell {
			cells[c] = uint32(maphash.Bytes(x.seed, x.buffer)) | 1
		}
	}
	return cells
}

// A resemblance is how much one of the index's rows is like another.
type resemblance struct {
	// row is the one at this position in the index.
	row *addedRow
	at  int
	// agree counts the columns in which they agree, and filled those of them that have a value.
	agree, filled int
	// distance is how far apart they are in their orders, and tied says that another row agrees as well.
	distance int
	tied     bool
}

// isClose reports whether one row is likely to be an edit of the other.
func (r resemblance) isClose(columns int) bool {
	return r.filled > 0 && (2*r.agree > columns || r.agree == columns-1)
}

// consider takes the other's place if that is free and more alike.
func (r *resemblance) consider(other resemblance) {
	switch {
	case other.row.taken || other.row == r.row:
	case r.row == nil || other.agree > r.agree:
		*r = other
	case other.agree == r.agree:
		if other.distance < r.distance {
			*r = other
		}
		r.tied = true
	}
}

// nearest returns the free row that is most like some cells, which have this place among their own rows. It looks at
// the row in the same place, and at a few around it that share one of the rarest values.
func (x *rowIndex) nearest(cells []uint32, place int) (best resemblance) {
	const mostColumns, mostRows = 4, 16
	consider := func(at int) {
		r := x.compare(cells, at)
		r.distance = max(at-place, place-at)
		best.consider(r)
	}
	if place < len(x.rows) {
		consider(place)
	}
	if len(x.rows) > mostRows && best.row != nil && best.agree >= len(cells)-1 && best.filled > 1 {
		return best // as when a column has been worked out again in every row
	}
	var lists [][]int32
	for c := range cells {
		if list := x.sharing(c, cells[c]); len(list) > 0 {
			lists = append(lists, list)
		}
	}
	slices.SortStableFunc(lists, func(a, b []int32) int { return cmp.Compare(len(a), len(b)) })
	for _, list := range lists[:min(len(lists), mostColumns)] {
		middle, _ := slices.BinarySearch(list, int32(place))
		start := max(0, min(middle-mostRows/2, len(list)-mostRows))
		for _, at := range list[start:min(start+mostRows, len(list))] {
			consider(int(at))
		}
	}
	return best
}

func (x *rowIndex) compare(cells []uint32, at int) resemblance {
	r := resemblance{row: x.rows[at], at: at}
	hashes := x.cells[at]
	if x.respell != nil {
		hashes = x.respell(at)
	}
	for c, cell := range hashes {
		if cell != cells[c] {
			continue
		}
		r.agree++
		if cell != noValue {
			r.filled++
		}
	}
	return r
}

// sharing returns, in order, the places of the rows that have this hash in a column.
func (x *rowIndex) sharing(column int, cell uint32) []int32 {
	if x.sorted[column] == nil {
		places := make([]int32, len(x.rows))
		for at := range places {
			places[at] = int32(at)
		}
		slices.SortFunc(places, func(a, b int32) int {
			return cmp.Or(cmp.Compare(x.cells[a][column], x.cells[b][column]), cmp.Compare(a, b))
		})
		x.sorted[column] = places
	}
	first := func(cell uint64) int {
		at, _ := slices.BinarySearchFunc(x.sorted[column], cell, func(at int32, cell uint64) int { return cmp.Compare(uint64(x.cells[at][column]), cell) })
		return at
	}
	return x.sorted[column][first(uint64(cell)):first(uint64(cell)+1)]
}
