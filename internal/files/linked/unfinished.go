package linked

import (
	"errors"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A program may be killed while it writes a table back, or fail between deleting the rows and adding them again. A row
// that such a table lacks was not deleted on purpose, so its deletion is a conflict row.

// handful is how many rows a person may drop from a table without making it look unfinished.
const handful = 5

// doubtDeletions adds to unknown the rows that an unfinished table lacks.
func (s *sheet) doubtDeletions() error {
	var lacking [][]byte
	for c, err := range table.DiffByID(tree.Diff(s.taken, s.held)) {
		if err != nil {
			return err
		}
		if c.New != nil {
			continue
		}
		_, isFilled, err := s.held.Get(c.OldKey)
		if err != nil {
			return err
		}
		if !isFilled {
			lacking = append(lacking, slices.Clone(c.OldKey))
		}
	}
	isUnfinished, err := s.looksUnfinished(len(lacking))
	if isUnfinished {
		s.unknown = append(s.unknown, lacking...)
		s.lacking += len(lacking)
	}
	return err
}

// looksUnfinished reports whether the table has lost half of its rows, or more than a handful by being written again.
// It is also true if a new row waits, since that may be an old one which can't be read.
func (s *sheet) looksUnfinished(lacking int) (bool, error) {
	before, beforeErr := s.taken.Count()
	after, afterErr := s.held.Count()
	isRewritten := s.watcher == nil || s.deletions >= before
	isHalved := before > handful && 2*after <= before
	hasUnread := slices.ContainsFunc(s.waiting(), func(r *row) bool { return r.from == nil })
	return isHalved || isRewritten && lacking > handful || hasUnread, errors.Join(beforeErr, afterErr)
}
