package files

import (
	"cmp"
	"math"
	"slices"

	"tabletrail/internal/data/value"
)

// Rows without a key that differ in just one number are told apart only by that number and their places. If the number was
// corrected and the sheet was then sorted by it, neither says which row is which.

// A series is the rows that are alike in all but one column.
type series struct {
	// was has them as the base does, and is as the file does.
	was, is []point
}

// A point is one row of a series, with its place in the base or in the file.
type point struct {
	at     int
	number float64
}

// findResorted adds the rows of such series to the shifted ones. The lacked rows have their hashes.
func (o *order) findResorted(x *rowIndex, lacked []*lackedRow) error {
	byColumn := map[int]map[uint64]*series{}
	for c, i := range x.columns {
		if len(x.columns) == 1 || !isNumeric(o.layout.Columns[i].Type.Kind) {
			continue
		}
		if all := editedSeries(x, lacked, c); len(all) > 0 {
			byColumn[c] = all
		}
	}
	if len(byColumn) == 0 {
		return nil
	}
	if err := o.fillSeries(x, byColumn); err != nil {
		return err
	}
	for _, all := range byColumn {
		for _, s := range all {
			for _, p := range o.doubted(s) {
				o.shifted[p.at] = true
			}
		}
	}
	return nil
}

// editedSeries returns an empty series for each one in the index's column c that has both a lacked row and an added one.
func editedSeries(x *rowIndex, lacked []*lackedRow, c int) map[uint64]*series {
	isAdded := map[uint64]bool{}
	for _, hashes := range x.cells {
		isAdded[sumWithout(hashes, c)] = true
	}
	all := map[uint64]*series{}
	for _, l := range lacked {
		if sum := sumWithout(l.hashes, c); isAdded[sum] {
			all[sum] = &series{}
		}
	}
	return all
}

func sumWithout(hashes []uint32, left int) (sum uint64) {
	for c, hash := range hashes {
		if c != left {
			sum = sum*1_000_003 + uint64(hash)
		}
	}
	return sum
}

func (o *order) fillSeries(x *rowIndex, byColumn map[int]map[uint64]*series) error {
	each := func(row []value.Value, add func(s *series, n float64)) {
		hashes := x.hash(row)
		for c, all := range byColumn {
			n, isNumber := numberIn(row[x.columns[c]])
			if s := all[sumWithout(hashes, c)]; s != nil && isNumber {
				add(s, n)
			}
		}
	}
	for at := range o.inFile {
		row, err := o.baseRow(at)
		if err != nil {
			return err
		}
		each(row, func(s *series, n float64) { s.was = append(s.was, point{at, n}) })
	}
	for place := range o.inBase {
		row, _, err := o.fileRow(place)
		if err != nil {
			return err
		}
		if row != nil {
			each(row, func(s *series, n float64) { s.is = append(s.is, point{place, n}) })
		}
	}
	return nil
}

// doubted returns the rows of the base for which the file's order and numbers leave only a guess.
func (o *order) doubted(s *series) []point {
	rising := func(a, b point) int { return cmp.Compare(a.number, b.number) }
	falling := func(a, b point) int { return rising(b, a) }
	isSorted := func(by func(a, b point) int) bool {
		return slices.IsSortedFunc(s.is, by) && !slices.IsSortedFunc(s.was, by)
	}
	isResorted := len(s.is) > 1 && s.is[0].number != s.is[len(s.is)-1].number && (isSorted(rising) || isSorted(falling))
	lacked := slices.DeleteFunc(slices.Clone(s.was), func(p point) bool { return o.inFile[p.at] != unmatched })
	switch {
	case isResorted && areOneStepApart(slices.SortedFunc(slices.Values(s.was), rising), slices.SortedFunc(slices.Values(s.is), rising)):
		return s.was
	case len(lacked) < len(s.was) && areOneStepApart(s.was, s.is): // some look untouched
		return s.was
	case isResorted && len(lacked) > 1:
		return lacked
	}
	return nil
}

// areOneStepApart reports whether the same amount, which is not zero, has been added to each number.
func areOneStepApart(was, is []point) bool {
	if len(was) != len(is) || len(was) == 0 {
		return false
	}
	step := is[0].number - was[0].number
	for i := range was {
		if math.Abs(is[i].number-was[i].number-step) >= math.Abs(step)/1e6 {
			return false
		}
	}
	return true
}
