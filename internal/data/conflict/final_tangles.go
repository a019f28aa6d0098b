package conflict

import (
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
)

// requireAlone refuses to take a branch's side of a tangle or a whole table, while another branch has one in those tables.
// The order of the two would decide the outcome, and nobody has chosen it.
func (o *Open) requireAlone(c *record.Conflict, a Answer) error {
	own := rearrangedBy(c)
	if len(o.Sources) < 2 || a.takes(Ours) || own == nil {
		return nil
	}
	isOwn := func(id table.ID) bool { return slices.Contains(own, id) }
	for other, err := range o.conflicts.All(nil) {
		if err != nil {
			return err
		}
		if other.Source != c.Source && slices.ContainsFunc(rearrangedBy(other), isOwn) {
			why := o.Sources[other.Source].Name + " has rearranged that table too, the order of the two would decide which rows stay"
			return o.refuseAsFinal(c.String(), Ours, WayOn{Why: why, Alone: o.Sources[c.Source].Name})
		}
	}
	return nil
}

// rearrangedBy returns the tables of a tangle, or a table that clashes whole.
func rearrangedBy(c *record.Conflict) (ids []table.ID) {
	for _, m := range c.Members {
		ids = append(ids, m.Table.ID)
	}
	if c.Aspects&record.OfWhole != 0 {
		ids = append(ids, c.Table.ID)
	}
	return slices.Compact(ids)
}
