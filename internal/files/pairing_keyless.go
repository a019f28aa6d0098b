package files

import (
	"errors"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// lineUp finds the order of a table without a key. A row that only looks untouched is deleted and added again, so that
// anyone else's change to it clashes. A move would not do, since a row that has only moved counts as untouched.
func (p *pairing) lineUp(x *rowIndex, lacked []*lackedRow) (err error) {
	if !p.layout.Keyless() {
		return nil
	}
	if p.order, err = newOrder(p.draft); err != nil || !p.deletes {
		return err
	}
	if err := errors.Join(p.order.findShifts(), p.order.findResorted(x, lacked)); err != nil {
		return err
	}
	for at := range p.order.shifted {
		if p.order.inFile[at] == unmatched {
			continue
		}
		key, err := p.base.KeyAt(int64(at))
		if err == nil {
			_, err = p.putBeside(p.order.keyInFile(at, key), key)
		}
		if err != nil {
			return err
		}
	}
	return nil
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
	key, err := p.putBeside(inFile, old)
	p.moves = append(p.moves, table.KeyChange{From: old, To: key})
	return err
}

// putBeside gives a row a new hidden key in the same place, and returns that.
func (p *pairing) putBeside(inFile, old []byte) ([]byte, error) {
	cells, _, err := p.editor.Get(old)
	if err != nil {
		return nil, err
	}
	key := table.HiddenKeyBeside(old)
	p.rekeyed[string(inFile)] = key
	return key, errors.Join(p.editor.Put(key, cells), p.editor.Delete(old))
}

// isSure reports whether an added row without a key is an edit of the lacked one beyond a guess. It must have the same
// texts, and the less its place says, the more of the other cells.
func (p *pairing) isSure(l *lackedRow) (bool, error) {
	overwritten, err := p.overwritten(l)
	if err != nil || p.hasText(overwritten) {
		return false, err
	}
	s, err := p.order.standingOf(l, l.best.row)
	switch {
	case err != nil || s.isShifted:
		return false, err
	case s.isInPlace: // where a new row may have replaced it
		return len(slices.DeleteFunc(overwritten, p.isCounter)) <= 1, nil
	case l.isDisputed(), len(overwritten) > 1:
		return false, nil
	}
	return s.isInGap || len(overwritten) == 0 || p.isCounter(overwritten[0]), nil
}

func (p *pairing) isCounter(i int) bool { return p.layout.Columns[i].Type.Kind == value.KindCounter }

// isDisputed reports whether another row with the same texts fits as well into the row's pair.
func (l *lackedRow) isDisputed() bool { return l.sharesLabels && (l.contested || l.best.tied) }
