package conflict

import (
	"fmt"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
)

// requireNoCopiesLost refuses a side of a tangle that would delete shared rows because they may be copies. Nothing says
// which of those are, and which are new work.
func (o *Open) requireNoCopiesLost(c *record.Conflict, taken Side) error {
	shared, aspect := Ours, record.OfOurCopies
	if o.isPull() {
		shared, aspect = Theirs, record.OfTheirCopies
	}
	if taken == shared || c.Aspects&aspect == 0 || len(o.Parents) == 0 || o.Mode == Plain && !o.isPull() {
		return nil
	}
	return fmt.Errorf("%s has landed rows that a query or a file made, which may be copies or new work, and %w: take %s and make "+
		"the other side's changes with SQL, or abort this merge, revert the commit that made those rows, and merge again", c, ErrFinal, shared)
}

func (o *Open) isPull() bool { return len(o.additions.Tagged(history.TagPulled)) > 0 }
