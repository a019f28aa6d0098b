package files

import (
	"cmp"
	"errors"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// lineUp finds the order of a table without a key, and pairs the rows of its shifts. It returns the other lacked rows.
func (p *pairing) lineUp(lacked []*lackedRow) (rest []*lackedRow, err error) {
	if !p.layout.Keyless() {
		return lacked, nil
	}
	if p.order, err = newOrder(p.draft); err != nil || !p.deletes {
		return lacked, err
	}
	shifts, err := p.order.shifts()
	if err != nil {
		return nil, err
	}
	paired := map[string]bool{}
	for _, s := range shifts {
		start, err := p.takeShift(s)
		if err != nil {
			return nil, err
		}
		paired[string(start)] = true
	}
	return slices.DeleteFunc(lacked, func(l *lackedRow) bool { return paired[string(l.key)] }), nil
}

// takeShift makes each row of a shift an edit of the one in whose place it stands, as a guess. It returns the first's key.
func (p *pairing) takeShift(s shift) (key []byte, err error) {
	var inFile, cells []byte
	for _, at := range slices.Backward(s.rows) {
		if key, err = p.base.KeyAt(int64(at)); err != nil {
			return nil, err
		}
		key = slices.Clone(key)
		old, _, err := p.base.Get(key)
		if err != nil {
			return nil, err
		}
		if inFile == nil {
			inFile = s.end.key
			err = p.rekey(p.editor, s.end, key, old)
		} else {
			p.countChange(old, cells)
			err = p.editor.Put(key, cells)
		}
		if err := cmp.Or(err, p.moveInPlace(inFile, key)); err != nil {
			return nil, err
		}
		inFile = p.order.keyInFile(at, key)
		cells = slices.Clone(old)
	}
	return key, nil
}

// countLabels counts the lacked rows and the added ones by their texts.
func (p *pairing) countLabels(x *rowIndex, lacked []*lackedRow) {
	if !p.layout.Keyless() {
		return
	}
	sum := func(hashes []uint32) (sum uint64) {
		for c, hash := range hashes {
			if p.hasText(x.columns[c : c+1]) {
				sum = sum*1_000_003 + uint64(hash)
			}
		}
		return sum
	}
	counts := map[uint64]int{}
	for _, hashes := range x.cells {
		counts[sum(hashes)]++
	}
	for _, l := range lacked {
		counts[sum(l.hashes)]++
	}
	for _, l := range lacked {
		l.sharesLabels = counts[sum(l.hashes)] > 2
	}
}

// moveInPlace is for a row without a key that may as well be another thing. It stays where it is but counts as moved, so
// that anyone else's change to it clashes. inFile is the key that the file's row has.
func (p *pairing) moveInPlace(inFile, old []byte) error {
	cells, _, err := p.editor.Get(old)
	if err != nil {
		return err
	}
	key := table.HiddenKeyBeside(old)
	p.rekeyed[string(inFile)] = key
	p.moves = append(p.moves, table.KeyChange{From: slices.Clone(old), To: key})
	return errors.Join(p.editor.Put(key, cells), p.editor.Delete(old))
}

// isSure reports whether an added row without a key is an edit of the lacked one beyond a guess. It must have the same
// texts, and the less its place says, the more of the other cells.
func (p *pairing) isSure(l *lackedRow) (bool, error) {
	overwritten, err := p.overwritten(l)
	if err != nil || p.hasText(overwritten) {
		return false, err
	}
	isInGap, isInPlace, err := p.order.standing(l, l.best.row)
	switch {
	case isInPlace || err != nil:
		return isInPlace, err
	case l.sharesLabels && (l.contested || l.best.tied), len(overwritten) > 1:
		return false, nil
	}
	return isInGap || len(overwritten) == 0 || p.layout.Columns[overwritten[0]].Type.Kind == value.KindCounter, nil
}
