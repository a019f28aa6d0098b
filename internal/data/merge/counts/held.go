package counts

import (
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
)

// A hold may take out additions that the base has, since the other side has merged them, as a carrier does. An addition
// that was made on top of those may be their correction, so the hold sets the count. But if the other side made all of its
// own without them, it is as if those had landed first, and the hold only takes its additions away.

// onlyHoldsAndAdds is for a side whose additions are not all of its change to a cell, while the other's are. It reports
// whether such holds are the rest.
func (c *Comparison) onlyHoldsAndAdds(cell Cell, s record.Side, changes [3]change) (bool, error) {
	own, other := c.sides[s], c.sides[s.Other()]
	if len(own.Undone)+len(other.Undone) > 0 || other.factsNumber >= 0 {
		return false, nil
	}
	held, err := own.heldFromBase(changes[s].omissions)
	if len(held) == 0 || err != nil {
		return false, err
	}
	taken, err := c.book.span(held)
	if err == nil {
		err = c.book.readOmissions()
	}
	if err != nil {
		return false, err
	}
	past, err := c.locate(cell)
	if err != nil {
		return false, err
	}
	if built, err := other.buildsOn(past, held); built || err != nil {
		return false, err
	}
	net, err := taken.added(past)
	net.sum = -net.sum
	net.add(changes[s].tally)
	return net.explains(cell.Values[record.Base], cell.Values[s]), err
}

// heldFromBase returns the commits that the holds among some omissions leave out, but for the side's own additions.
func (s *side) heldFromBase(omissions []omission) (held []*history.Commit, err error) {
	for _, o := range omissions {
		if o.by.Holding() == nil || o.by.WaitsForReview() {
			continue
		}
		left, err := o.left()
		if err != nil {
			return nil, err
		}
		held = append(held, left...)
	}
	return slices.DeleteFunc(held, s.gained.contains), nil
}

// buildsOn reports whether a side has added to a cell, left out or written again any work that has one of some commits.
func (s *side) buildsOn(cell cellHistory, others []*history.Commit) (has bool, err error) {
	book := s.gained.book
	adds := map[int]bool{}
	for _, list := range append([][]addition{cell.single}, cell.lists...) {
		for _, a := range list {
			adds[a.by] = true
		}
	}
	adders := slices.DeleteFunc(slices.Clone(s.Commits), func(c *history.Commit) bool {
		return !s.gained.contains(c) || !adds[book.numbers[c.Hash]]
	})
	known := book.graph.Ancestry(adders...)
	for _, o := range s.gained.omissionsIn(cell) {
		left, err := o.left()
		if err != nil {
			return false, err
		}
		for _, c := range slices.Concat(left, book.backlogs[o.by.Hash]) {
			known.Add(c)
		}
	}
	for i := 0; i < len(others) && !has && err == nil; i++ {
		has, err = known.Contains(others[i])
	}
	return has, err
}
