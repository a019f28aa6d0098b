package files

import (
	"bytes"
	"context"
	"errors"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// A row without a key is known only by its values. So a row of the file is an old one for certain only if it has every value
// that the old one had, besides counters, or is a plain correction (see corrections.go), and if the order of the rows raises
// no doubt (see order.go). Any other pair is a guess. It is recorded as a new row in the old one's place, so that anyone
// else's change to the old row clashes.

// recordGuesses returns some tables with a record of the draft's guesses.
func (d *draft) recordGuesses(ctx context.Context, data table.Snapshot) (table.Snapshot, error) {
	if !d.layout.Keyless() || d.inserts {
		return data, nil
	}
	editor := data.Edit()
	was, is := d.layout.NewRow(), d.layout.NewRow()
	for change, err := range tree.Diff(d.base, d.rows) {
		if err == nil && change.Old != nil && change.New != nil && d.doubted[string(change.Key)] == nil {
			err = errors.Join(was.Reset(change.Key, change.Old), is.Reset(change.Key, change.New), ctx.Err())
			if err == nil && !d.corrected[string(change.Key)] && len(d.lostValues(was, is)) > 0 {
				err = editor.RecordMoves(d.layout, table.Replacement(change.Key))
			}
		}
		if err != nil {
			return data, err
		}
	}
	var changes []table.KeyChange
	for from, to := range d.doubted {
		changes = append(changes, table.KeyChange{From: []byte(from), To: to, Replaced: from == string(to)})
	}
	if err := editor.RecordMoves(d.layout, changes...); err != nil {
		return data, err
	}
	return editor.Snapshot(ctx)
}

// lostValues returns the columns in which an edit has done more than fill an empty cell or change a counter.
func (d *draft) lostValues(was, is *table.Row) (lost []int) {
	for i := range d.layout.Columns {
		if !d.isCounter(i) && !d.layout.InKey(i) && !was.Column(i).IsNull() && !bytes.Equal(was.Raw(i), is.Raw(i)) {
			lost = append(lost, i)
		}
	}
	return lost
}

func (d *draft) isCounter(i int) bool { return d.layout.Columns[i].Type.Kind == value.KindCounter }

// doubtTwins doubts the pairs for which another row would do as well, since it differs only in counters and in cells
// that the file fills.
func (p *pairing) doubtTwins(x *rowIndex, lacked []*lackedRow) {
	isFilled := filledColumns(x, lacked)
	label := func(hashes []uint32) (sum uint64) {
		for c, hash := range hashes {
			if !isFilled[c] && !p.isCounter(x.columns[c]) {
				sum += weigh(c, hash)
			}
		}
		return sum
	}
	counts := map[uint64]int{}
	for _, hashes := range x.cells {
		counts[label(hashes)]++
	}
	for _, l := range lacked {
		counts[label(l.hashes)]++
	}
	for _, l := range lacked {
		if l.hasPlace && (l.contested || l.best.tied) && counts[label(l.hashes)] > 2 {
			p.doubted[string(l.key)] = l.key
		}
	}
}

// filledColumns says in which of the index's columns some pair has filled an empty cell.
func filledColumns(x *rowIndex, lacked []*lackedRow) []bool {
	isFilled := make([]bool, len(x.columns))
	for _, l := range lacked {
		for c := 0; c < len(isFilled) && l.hasPlace; c++ {
			isFilled[c] = isFilled[c] || l.hashes[c] == noValue && x.cells[l.best.at][c] != noValue
		}
	}
	return isFilled
}
