package moves

import (
	"context"
	"slices"

	"tabletrail/internal/data/merge/rowops"
)

// A key that holds a reference says whose the row is. If another parent has taken that one's place, the same key names
// another row, though it may be just like the old one and so have its ID.

// keyLinks returns the foreign keys that are part of the table's key, and spell that of another table.
func (t *tracker) keyLinks() (links []*link) {
	for _, l := range t.links {
		if l.byKey && l.parent != t && !slices.ContainsFunc(l.ChildColumns, func(i int) bool { return !t.InKey(i) }) {
			links = append(links, l)
		}
	}
	return links
}

// hasNewOwner reports whether a side has ended a parent or an ancestor that a key names, and put another in its place.
func (t *tracker) hasNewOwner(ctx context.Context, side Side, key []byte) (bool, error) {
	if len(t.owners) == 0 || key == nil || t.visiting { // references can form a circle
		return false, nil
	}
	t.visiting = true
	defer func() { t.visiting = false }()
	values, err := rowops.Decode(t.Layout, key, []byte{})
	replaced := false
	for i := 0; i < len(t.owners) && !replaced && err == nil; i++ {
		l := t.owners[i]
		owner := rowops.ParentKey(l.Link, rowops.Pick(values, l.ChildColumns))
		var s *shifts
		if s, err = l.parent.shiftsAt(ctx, side, owner); err != nil || s.ended[string(owner)] {
			return err == nil, err
		}
		replaced, err = l.parent.hasNewOwner(ctx, side, owner)
	}
	return replaced, err
}

// mayHaveNewOwners reports whether hasNewOwner may be true of any key.
func (t *tracker) mayHaveNewOwners(ctx context.Context, side Side) (may bool, err error) {
	if t.visiting {
		return false, nil
	}
	t.visiting = true
	defer func() { t.visiting = false }()
	for i := 0; i < len(t.owners) && !may && err == nil; i++ {
		may, err = t.owners[i].parent.mayDisturb(ctx, side)
	}
	return may, err
}

// haveOtherOwners reports whether the sides' new rows under one key belong to two parents, one of which the base has.
func haveOtherOwners(ours, theirs *row) bool {
	for n, l := range ours.table.links {
		a, b := ours.sides[Ours].parents[n], theirs.sides[Theirs].parents[n]
		if slices.Contains(ours.table.owners, l) && a != nil && b != nil && a != b && (a.has(Base) || b.has(Base)) {
			return true
		}
	}
	return false
}
