package moves

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
)

// Tracked rows are held in memory. Their large values wait on a shelf instead, which spills to the store, and each has a
// stand-in that is equal for equal values.

const (
	// largeValue is the least size of a value that is shelved.
	largeValue = 1 << 10
	// standIn starts a stand-in. The hash of the value's cell follows.
	standIn = "\xfftabletrail: on the shelf\x00"
	// largestTangle is the most bytes that the rows of one tangle may have, in all three versions together.
	largestTangle = 128 << 20
	// mostDoubted is the most keys that a refill or an untraced rebuild may bring into one.
	mostDoubted = 50_000
)

// A place is where a value is on the shelf. The keys ascend, so that nothing is written twice.
type place struct {
	key  []byte
	size int
}

// shelve returns a copy of a row's cells, with stand-ins for the large values that no foreign key reads.
func (t *tracker) shelve(key, cells []byte) ([]byte, error) {
	if len(cells) < largeValue {
		return slices.Clone(cells), nil
	}
	row, err := rowops.Decode(t.Layout, key, cells)
	if err != nil {
		return nil, err
	}
	for _, i := range rowops.CellColumns(t.Layout) {
		cell := rowops.EncodeCell(row[i])
		if len(cell) < largeValue || t.isLinked(i) {
			continue
		}
		sum := chunk.Sum(cell)
		row[i] = value.Blob(append([]byte(standIn), sum[:]...))
		if m := t.merger; m.shelved[sum].key == nil {
			m.shelved[sum] = place{binary.BigEndian.AppendUint64(nil, uint64(len(m.shelved))), len(cell)}
			err = cmp.Or(err, m.shelf.Put(m.shelved[sum].key, cell))
		}
	}
	return t.Recode(cells, row), err
}

func (t *tracker) isLinked(column int) bool {
	return slices.ContainsFunc(t.links, func(l *link) bool { return slices.Contains(l.ChildColumns, column) }) ||
		slices.ContainsFunc(t.referred, func(l *link) bool { return slices.Contains(l.TargetColumns, column) })
}

// shelvedAs returns the hash for which a value stands in, and whether it is a stand-in.
func (m *merger) shelvedAs(v value.Value) (sum chunk.Hash, ok bool) {
	if v.Class() != value.ClassBlob || !bytes.HasPrefix(v.Bytes(), []byte(standIn)) {
		return sum, false
	}
	copy(sum[:], v.Bytes()[len(standIn):])
	_, ok = m.shelved[sum]
	return sum, ok
}

// unshelve returns a row with the values for its stand-ins.
func (t *tracker) unshelve(row rowops.Row) (rowops.Row, error) {
	if !bytes.Contains(row.Data, []byte(standIn)) {
		return row, nil
	}
	values, err := rowops.Decode(t.Layout, row.Key, row.Data)
	for i, v := range values {
		if sum, ok := t.merger.shelvedAs(v); ok && err == nil {
			var cell []byte
			cell, _, err = t.merger.shelf.Get(t.merger.shelved[sum].key)
			values[i] = rowops.DecodeCell(cell)
		}
	}
	if err != nil {
		return row, err
	}
	return rowops.Row{Key: row.Key, Data: t.Recode(row.Data, values)}, nil
}

// unshelveAll is unshelve for each version of a row.
func (t *tracker) unshelveAll(row Versions) (_ Versions, err error) {
	for side := 0; side < len(row) && err == nil; side++ {
		row[side], err = t.unshelve(row[side])
	}
	return row, err
}

// size returns the bytes that a row has in all its versions, shelved or not.
func (r *row) size() (size int) {
	for _, v := range r.sides {
		size += len(v.Data)
		for _, cell := range v.values {
			if sum, ok := r.table.merger.shelvedAs(cell); ok {
				size += r.table.merger.shelved[sum].size
			}
		}
	}
	return size
}

// refuseLarge returns an UnmatchedError if a tangle is too large to be held in memory. Its table then clashes whole.
func refuseLarge(rows []*row) error {
	size := 0
	for _, r := range rows {
		size += r.size()
		if size > largestTangle && r.table.canClashWhole() {
			return &UnmatchedError{r.table.Table}
		}
	}
	return nil
}

// canClashWhole reports whether the table is merged row by row, from a base.
func (t *tracker) canClashWhole() bool { return t.MergeCells != nil && t.Traced[Ours] && !t.New }
