package merge

import (
	"bytes"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
)

// A decision or a revert can bring back a row that the base lacks. If both sides have done so, and have it under
// different keys, it would count as two new rows. Their moves still lead from the key that it once had.

// findRevivedRows gives the base an unknown row under each such key, so that the sides' rows clash.
func (r *rowMerger) findRevivedRows() error {
	groups := r.plan.groups
	var starts []*groupKey
	for _, keys := range groups.keysByGroup {
		for _, at := range keys {
			if at.cells[Base] == nil && groups.leadsToRow(at, Ours) && groups.leadsToRow(at, Theirs) && !bytes.Equal(at.went[Ours], at.went[Theirs]) {
				starts = append(starts, at)
			}
		}
	}
	if len(starts) == 0 || len(r.cells) == 0 {
		return nil
	}
	for _, side := range [...]Side{Ours, Theirs} {
		commits, err := r.commitsOf(side)
		if !slices.ContainsFunc(commits, (*history.Commit).MayRevive) {
			return err
		}
	}
	for _, at := range starts {
		at.cells[Base] = rowops.UnknownRow(r.rows.Layout)
	}
	return nil
}

// leadsToRow reports whether a side's moves lead from a key to one where that side has a row, and the base has none.
func (groups *moveGroups) leadsToRow(from *groupKey, side Side) bool {
	end := groups.keys[string(from.went[side])]
	return end != nil && end.cells[side] != nil && end.cells[Base] == nil
}
