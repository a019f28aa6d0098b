package files

import (
	"hash/maphash"

	"tabletrail/internal/data/value"
)

// A column that is mostly one value can be sorted alone with few of its cells changed, and so can a stretch of any column be
// shifted. The edited cells then have little but each other's values.

// mostTraded bounds the values that are followed in a column. The first ones speak for the rest.
const mostTraded = 1 << 12

var tradeSeed = maphash.MakeSeed()

// A trade counts the cells that have lost one value, those that have gained it, and those that held it in the export.
type trade struct{ lost, gained, held int }

// trades has those of a column's edited cells, by a hash of the value.
type trades map[uint64]*trade

func hashOf(v value.Value) uint64 {
	var room [64]byte
	return maphash.Bytes(tradeSeed, v.AppendText(room[:0]))
}

// of returns a value's trade. That of an empty value, or of one too many, is not kept.
func (all trades) of(v value.Value) *trade {
	hash := hashOf(v)
	t := all[hash]
	if t == nil {
		t = &trade{}
		if len(all) < mostTraded && !isEmpty(v) {
			all[hash] = t
		}
	}
	return t
}

// haveMoved reports whether more than a few lost values, and three in four, have turned up in other edited cells.
func (all trades) haveMoved() bool {
	lost, moved := 0, 0
	for _, t := range all {
		lost += t.lost
		moved += min(t.lost, t.gained)
	}
	return moved > fewEdits && 4*moved >= 3*lost
}

// noteHeld counts a cell of the export.
func (all trades) noteHeld(v value.Value) {
	if t := all[hashOf(v)]; t != nil {
		t.held++
	}
}

// areMost reports whether the edited cells outnumber half of those that held their values, apart from the commonest.
// A few edits of a column with few values trade those too.
func (all trades) areMost() bool {
	var lost, held, commonest int
	for _, t := range all {
		lost += t.lost
		held += t.held
		commonest = max(commonest, t.held)
	}
	return held-commonest < 2*lost
}
