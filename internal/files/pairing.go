package files

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/storage/tree"
)

// A pairing pairs the rows that a file adds with those that it lacks, by their cells.
type pairing struct {
	*draft
	editor *tree.Editor
	// isRelated says that the file is a version of the table. With exact, a row with a key has moved only if nothing
	// else differs.
	isRelated, exact bool
	// columns is how many are compared, and isSole says that there is only one pair to make.
	columns int
	isSole  bool
	// order is set for a table without a key.
	order *order
}

// pairAll pairs what rows it can, and refuses where to leave the rest would lose cells.
func (p *pairing) pairAll(lacked []*lackedRow) error {
	if len(lacked) == 0 || !p.isRelated && p.lacking > history.Bulk {
		return nil
	}
	// Where rows have keys, a merge sees for itself that a row may have moved.
	if p.layout.Keyless() && p.Added > 0 && p.lacking > int64(len(lacked)) {
		return fmt.Errorf("the file lacks %d rows and has %d others, which is too many to tell which are edits of which: "+
			"change the rows with SQL, or remove some and add the others in separate imports", p.lacking, p.Added)
	}
	x := p.indexAdded(func(a *addedRow) bool { return !a.taken })
	if len(x.rows) == 0 {
		return nil
	}
	p.columns = len(x.columns)
	p.isSole = len(lacked) == 1 && len(x.rows) == 1
	if err := p.hashLacked(x, lacked); err != nil {
		return err
	}
	if err := p.pairBest(x, slices.Clone(lacked)); err != nil {
		return err
	}
	p.respellPaired(x, lacked)
	if p.order != nil {
		p.doubtTwins(x, lacked)
		if err := p.order.addPairs(x, lacked); err != nil {
			return err
		}
	}
	return p.refuseUnpaired(x, lacked)
}

func (p *pairing) hashLacked(x *rowIndex, lacked []*lackedRow) error {
	for _, l := range lacked {
		old, err := origin.Decode(p.layout, l.key, l.cells)
		if err != nil {
			return err
		}
		l.hashes = x.hash(old)
	}
	return p.roundLacked(x, lacked)
}

// pairBest pairs the most alike first.
func (p *pairing) pairBest(x *rowIndex, lacked []*lackedRow) error {
	const rounds = 3
	for range rounds {
		p.findNearest(x, lacked)
		slices.SortStableFunc(lacked, func(a, b *lackedRow) int {
			return cmp.Or(cmp.Compare(b.best.agree, a.best.agree), cmp.Compare(a.best.distance, b.best.distance))
		})
		var rest []*lackedRow
		for _, l := range lacked {
			if l.best.row == nil || l.best.row.taken {
				rest = append(rest, l)
			} else if err := p.pairUp(l); err != nil {
				return err
			}
		}
		lacked = rest
	}
	return nil
}

// findNearest finds each lacked row's likeliest pair, and notes where another has as good a claim to that.
func (p *pairing) findNearest(x *rowIndex, lacked []*lackedRow) {
	likeliest := make(map[*addedRow]*lackedRow, len(lacked))
	for _, l := range lacked {
		x.respell = p.respeller(x, l)
		l.best = x.nearest(l.hashes, l.place)
		switch other := likeliest[l.best.row]; {
		case other == nil || other.best.agree < l.best.agree:
			likeliest[l.best.row] = l
		case other.best.agree == l.best.agree:
			other.contested = true
			l.contested = true
		}
	}
	x.respell = nil
}

// refuseUnpaired refuses to delete a row with cells that the file doesn't give, if a new key may be its correction.
func (p *pairing) refuseUnpaired(x *rowIndex, lacked []*lackedRow) error {
	at := slices.IndexFunc(x.rows, func(a *addedRow) bool { return !a.taken && !a.madeUp })
	if at < 0 || !p.deletes || len(p.overlay.columns) == len(p.layout.Columns) {
		return nil
	}
	for _, l := range lacked {
		old, err := origin.Decode(p.layout, l.key, l.cells)
		if err != nil {
			return err
		}
		for i := range old {
			if !l.paired && !old[i].IsNull() && !slices.Contains(p.overlay.columns, i) {
				return p.uncertainPair(x.rows[at], old, i)
			}
		}
	}
	return nil
}

func (p *pairing) uncertainPair(a *addedRow, old []value.Value, column int) error {
	return fmt.Errorf("%s %d may be a correction of %s, whose %s the file doesn't give: put that column back, "+
		"or remove the old row and add the new one in separate imports", p.Unit, a.line, origin.Describe(p.layout, old), p.layout.Columns[column].Name)
}

// pairUp decides what a lacked row has to do with the added one that is most like it.
func (p *pairing) pairUp(l *lackedRow) error {
	a := l.best.row
	isSame, err := p.isSameRow(l)
	if err != nil {
		return err
	}
	if isSame {
		l.paired = true
		l.hasPlace = true
		return p.rekey(p.editor, a, l.key, l.cells)
	}
	isAlike := l.best.filled > 0 && (2*l.best.agree >= p.columns || p.isSole)
	cells := a.cells
	if isAlike {
		if cells, err = p.movedCells(l); err != nil {
			return err
		}
	}
	isTwin := isAlike && len(cells) > 0 && bytes.Equal(l.cells, cells)
	if !p.hasMoved(isAlike, isTwin) {
		return p.refuseEditedMove(l, isAlike)
	}
	a.taken = true
	l.paired = true
	if isTwin && !a.madeUp && l.best.agree >= p.columns-1 {
		p.twins++
	}
	p.moves = append(p.moves, table.KeyChange{From: l.key, To: a.key})
	if !p.deletes || bytes.Equal(cells, a.cells) {
		return nil
	}
	return p.editor.Put(a.key, cells)
}

// overwritten returns the columns in which the added row has another value where the lacked one has a value.
func (p *pairing) overwritten(l *lackedRow) ([]int, error) {
	a := l.best.row
	old, oldErr := origin.Decode(p.layout, l.key, l.cells)
	row, rowErr := origin.Decode(p.layout, a.key, a.cells)
	if err := errors.Join(oldErr, rowErr); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(p.contentColumns(), func(i int) bool {
		return old[i].IsNull() || row[i].IsNull() || p.shows(old[i], row[i], i, a.marks)
	}), nil
}

func (p *pairing) hasText(columns []int) bool {
	return slices.ContainsFunc(columns, func(i int) bool { return p.layout.Columns[i].Type.Class() == value.ClassText })
}

// isSameRow reports whether the added row may take the lacked one's key.
func (p *pairing) isSameRow(l *lackedRow) (bool, error) {
	best := l.best
	if best.row.madeUp {
		if !p.mayTake(l.key) || !best.isClose(p.columns) || best.tied && best.distance > 0 {
			return false, nil
		}
		return p.keepsLabelsOrPlace(l)
	}
	old, err := origin.Decode(p.layout, l.key, l.cells)
	if err != nil {
		return false, err
	}
	found, err := p.withRespelledKey([]*addedRow{best.row}, old) // whose blurred form may differ
	return found != nil, err
}

// keepsLabelsOrPlace reports whether the added row has the lacked one's texts, or else it alone stands where that stood.
// A row with another name in another place may be another thing that has the same count. So may one whose key was made
// up, which matters once somebody else has changed it.
func (p *pairing) keepsLabelsOrPlace(l *lackedRow) (bool, error) {
	overwritten, err := p.overwritten(l)
	isRelabelled := p.hasText(overwritten)
	switch {
	case err != nil || isRelabelled && l.contested:
		return false, err
	case !isRelabelled && (p.layout.Keyless() || len(overwritten) <= 1):
		return true, nil
	case !p.layout.Keyless(): // only hidden keys are in the order of the file
		now, _, err := p.current.Get(l.key)
		return bytes.Equal(now, l.cells), err
	}
	return p.order.isInGap(l.key, l.best.row.line)
}

func (p *pairing) hasMoved(isAlike, isTwin bool) bool {
	return p.layout.Keyless() && p.isRelated || isAlike && (isTwin || !p.exact)
}

// refuseEditedMove refuses a row that may have got another key and other cells at once. Its children must not follow on a
// guess, and as a deletion and a new row it could be there twice while the deletion waits for review.
func (p *pairing) refuseEditedMove(l *lackedRow, isAlike bool) error {
	if !isAlike || !p.deletes || l.best.row.madeUp {
		return nil
	}
	return fmt.Errorf("%s %d may be the row %s with a corrected key and other edits, or another row, and other rows follow that key: "+
		"change the key with SQL and export again, or remove the old row and add the new one in separate imports",
		p.Unit, l.best.row.line, p.layout.DescribeKey(l.key))
}

// movedCells returns the cells that an added row has if it is the lacked one under another key. Those that the file
// doesn't give stay as they were. If the pair is uncertain and that would matter, it is an error.
func (p *pairing) movedCells(l *lackedRow) ([]byte, error) {
	a := l.best.row
	old, oldErr := origin.Decode(p.layout, l.key, l.cells)
	row, rowErr := origin.Decode(p.layout, a.key, a.cells)
	if err := errors.Join(oldErr, rowErr); err != nil {
		return nil, err
	}
	isCertain := l.best.isClose(p.columns) && !l.best.tied
	for i := range row {
		isGiven := slices.Contains(p.overlay.columns, i) && !a.marks.has(i, omitted)
		switch {
		case p.layout.InKey(i), row[i].Equal(old[i]):
		case isGiven && (isCertain || p.layout.Keyless()) && p.shows(old[i], row[i], i, a.marks), !isGiven && isCertain:
			row[i] = old[i]
		case !isGiven && p.deletes && !old[i].IsNull():
			return nil, p.uncertainPair(a, old, i)
		}
	}
	return p.layout.AppendCells(nil, row), nil
}
