package conflict

import (
	"fmt"
	"slices"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
)

// requireAlone refuses to take a branch's side of a tangle or a whole table, while another branch has one in those tables.
// The order of the two would decide the outcome, and nobody has chosen it.
func (o *Open) requireAlone(c *record.Conflict, a Answer) error {
	tablesOf := func(c *record.Conflict) (ids []table.ID) {
		for _, m := range c.Members {
			ids = append(ids, m.Table.ID)
		}
		if c.Aspects&record.OfWhole != 0 {
			ids = append(ids, c.Table.ID)
		}
		return ids
	}
	own := tablesOf(c)
	if len(o.Sources) < 2 || a.takes(Ours) || own == nil {
		return nil
	}
	for other, err := range o.conflicts.All(nil) {
		if err != nil {
			return err
		}
		if other.Source != c.Source && seq.Overlap(slices.Compact(own), slices.Compact(tablesOf(other))) {
			return fmt.Errorf("%s is in a table that %s has rearranged too: take ours, or abort this merge, and review one branch at a time",
				c, o.Sources[other.Source].Name)
		}
	}
	return nil
}
