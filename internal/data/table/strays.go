package table

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"tabletrail/internal/storage/extsort"
	"tabletrail/internal/storage/tree"
)

// strays pairs the halves of moves. It takes eight bytes for each move, and otherwise bounded memory.
type strays struct {
	// firsts has, in order, a digest of the first key of each row that may have moved.
	firsts []uint64
	// sorter has the halves by those keys. It is nil until one is kept.
	sorter  *extsort.Sorter
	scratch []byte
}

// straysIn finds the rows that may have moved. At least one end of a move is away from its row's first key.
func straysIn(changes tree.Changes) (*strays, error) {
	s := &strays{}
	for c, err := range changes {
		if err != nil {
			return nil, err
		}
		for _, cells := range [...][]byte{c.Old, c.New} {
			if first := FormerKey(cells); len(first) > 0 && !SameID(c.Old, c.New) {
				s.firsts = append(s.firsts, xxh3.Hash(first))
			}
		}
	}
	slices.Sort(s.firsts)
	return s, nil
}

// mayHave reports whether a change may be half of a move.
func (s *strays) mayHave(c RowChange) bool {
	if len(s.firsts) == 0 || c.Old != nil && c.New != nil {
		return false
	}
	_, found := slices.BinarySearch(s.firsts, xxh3.HashString(c.ID().First))
	return found
}

// keep stores a half as the length of its key, which is negative if the row has ended, and then its key and cells.
func (s *strays) keep(c RowChange) error {
	if s.sorter == nil {
		s.sorter = extsort.New("", sortMemory)
	}
	length := len(c.NewKey) - len(c.OldKey)
	s.scratch = binary.AppendVarint(s.scratch[:0], int64(length))
	for _, part := range [...][]byte{c.OldKey, c.Old, c.NewKey, c.New} {
		s.scratch = append(s.scratch, part...)
	}
	return s.sorter.Add([]byte(c.ID().First), s.scratch)
}

func decodeHalf(stored []byte) RowChange {
	length, n := binary.Varint(stored)
	row := bytes.Clone(stored[n:])
	if length < 0 {
		return RowChange{OldKey: slices.Clip(row[:-length]), Old: row[-length:]}
	}
	return RowChange{NewKey: slices.Clip(row[:length]), New: row[length:]}
}

// yieldPaired yields the changes that were kept, in the order of their rows' first keys.
func (s *strays) yieldPaired(yield func(RowChange, error) bool) {
	if s.sorter == nil {
		return
	}
	var first []byte
	var group []RowChange
	for e, err := range s.sorter.Sorted() {
		if err != nil {
			yield(RowChange{}, err)
			return
		}
		if !bytes.Equal(e.Key, first) {
			if !yieldEach(group, yield) {
				return
			}
			first = append(first[:0], e.Key...)
			group = group[:0]
		}
		group = withHalf(group, decodeHalf(e.Value))
	}
	yieldEach(group, yield)
}

func yieldEach(changes []RowChange, yield func(RowChange, error) bool) (more bool) {
	for _, c := range changes {
		if !yield(c, nil) {
			return false
		}
	}
	return true
}

// withHalf adds a half to the changes of the rows that have its first key, and joins it to its other half if that is there.
func withHalf(group []RowChange, c RowChange) []RowChange {
	at := slices.IndexFunc(group, func(half RowChange) bool {
		return (half.Old == nil && c.New == nil || half.New == nil && c.Old == nil) && half.ID().Is(c.ID())
	})
	switch {
	case at < 0:
		return append(group, c)
	case c.Old == nil:
		group[at].NewKey, group[at].New = c.NewKey, c.New
	default:
		group[at].OldKey, group[at].Old = c.OldKey, c.Old
	}
	return group
}

func (s *strays) close() {
	if s.sorter != nil {
		_ = s.sorter.Close() // it only removes a temporary file
	}
}
