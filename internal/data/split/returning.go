package split

import (
	"bytes"

	"tabletrail/internal/data/history"
	"tabletrail/internal/storage/tree"
)

// A table that is imported again under new keys has its old rows deleted and the same ones inserted. If a rule held only
// the deletions, the shared branch would have each row twice.

// holdReturning picks the new rows that equal deleted ones but for their keys, if more than half of those come back in
// that way. Where too many were deleted to compare them, it goes by their numbers and picks the table.
func (s *selection) holdReturning(p *part, reason string) error {
	deleted := map[uint64]int{}
	var deletions, insertions int
	for c, err := range p.rowsThatCameOrWent() {
		switch {
		case err != nil:
			return err
		case c.Old == nil:
			insertions++
		case deletions < history.Bulk:
			deleted[history.CellsDigest(c.Old)]++
			fallthrough
		default:
			deletions++
		}
	}
	if deletions == 0 || 2*insertions <= deletions {
		return nil
	}
	if deletions > history.Bulk {
		p.returns = true
		s.holdTables([]*part{p}, reason)
		return nil
	}
	returning, err := p.newRowsLike(deleted)
	p.returns = 2*len(returning) > deletions
	for i := 0; i < len(returning) && p.returns; i++ {
		s.holdRow(p, returning[i], reason)
	}
	return err
}

// newRowsLike returns the keys of new rows whose cells have certain digests, each as often as it is counted.
func (p *part) newRowsLike(digests map[uint64]int) (keys [][]byte, err error) {
	for c, err := range p.rowsThatCameOrWent() {
		if err != nil {
			return nil, err
		}
		if cells := history.CellsDigest(c.New); len(c.New) > 0 && digests[cells] > 0 {
			digests[cells]--
			keys = append(keys, bytes.Clone(c.Key))
		}
	}
	return keys, nil
}

// rowsThatCameOrWent yields the insertions and deletions that are no part of a move.
func (p *part) rowsThatCameOrWent() tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		for c, err := range p.Rows {
			if (err != nil || (c.Old == nil || c.New == nil) && !p.moved[string(c.Key)]) && !yield(c, err) {
				return
			}
		}
	}
}
