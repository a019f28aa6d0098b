package moves

import (
	"bytes"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// One curator may make one row of two that were inserted under one key, and another may part them again. The one row has
// both births, so its ID is that of either part. Work on it can't be given to one of them, nor the other way round.
// So a side that has parted or joined rows has ended them, and its own are new rows of the same group.

// A whole is a row that has several births before or after a side's change. Its key is the base's.
type whole struct {
	key []byte
	id  table.RowID
}

// noteWhole enters a change that gives a row other births.
func (s *shifts) noteWhole(c table.RowChange) {
	if c.Old == nil || c.New == nil || rowops.SameMark(c.Old, c.New) {
		return
	}
	was, now := table.IDOf(c.OldKey, c.Old), c.ID()
	if now.IsPartOf(was) && !rowops.HasUnknown(c.Old) { // nobody has had a row that only the bases join
		s.tie(bytes.Clone(c.OldKey), bytes.Clone(c.NewKey))
	}
	for _, id := range [...]table.RowID{was, now} {
		if was != now && len(id.Births()) > 1 {
			s.wholes[id.First] = append(s.wholes[id.First], whole{bytes.Clone(c.OldKey), id})
		}
	}
}

// tieParts ties each whole to the rows that came or went with one of its births.
func (s *shifts) tieParts(changes tree.Changes) error {
	if len(s.wholes) == 0 || len(s.all)+len(s.ended)+len(s.strays) == 0 {
		return nil
	}
	for c, err := range table.DiffByID(changes) {
		if err != nil {
			return err
		}
		if c.Old != nil && c.New != nil {
			continue
		}
		id := c.ID()
		for _, w := range s.wholes[id.First] {
			if w.id.Is(id) {
				s.tie(w.key, slices.Concat(c.OldKey, c.NewKey)) // it has only one of them
			}
		}
	}
	return nil
}

func (s *shifts) tie(a, b []byte) {
	s.regrouped[string(a)] = append(s.regrouped[string(a)], b)
	s.regrouped[string(b)] = append(s.regrouped[string(b)], a)
}

// regroups reports whether the row under a key was parted or joined. The shifts may be nil, if they were never read.
func (s *shifts) regroups(key []byte) bool { return s != nil && s.regrouped[string(key)] != nil }
