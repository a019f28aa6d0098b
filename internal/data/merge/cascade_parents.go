package merge

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// A parentLookup says what has become of the parents that one side's children refer to through one foreign key.
type parentLookup struct {
	link *table.Link
	// lookUp returns what the merged tables have in place of the values by which that side knows a parent, or nil
	// if they are the same.
	lookUp func(values []value.Value) ([]value.Value, error)
}

// parentLookups returns the lookups that may concern a side's rows of a table.
func (s *step) parentLookups(ctx context.Context, child *tablePlan, side Side) (lookups []parentLookup, err error) {
	if child.Sides[side] == nil || child.Clashes&record.OfWhole != 0 || child.Only == side.Other() {
		return nil, nil
	}
	for _, link := range s.cascadesTo(child) {
		parent := s.planOf(link.Target)
		if slices.Contains(parent.Sides[:], nil) || parent.Clashes&record.OfWhole != 0 {
			continue
		}
		r := parentLookup{link: link}
		if refersToKey(link) {
			r.lookUp, err = s.lookupByKey(parent, link, side)
		} else {
			r.lookUp, err = s.lookupByValue(ctx, parent, link, side)
		}
		if err != nil {
			return nil, err
		}
		if r.lookUp != nil {
			lookups = append(lookups, r)
		}
	}
	return lookups, nil
}

func refersToKey(link *table.Link) bool {
	return slices.Equal(slices.Sorted(slices.Values(link.TargetColumns)), slices.Sorted(slices.Values(link.Target.KeyColumns)))
}

// mergedKey returns the key, in the merged table, of the row that a side has under key. It may be nil.
func (s *step) mergedKey(p *tablePlan, side Side, key []byte) ([]byte, error) {
	if merged := p.mergedKeys[side][string(key)]; merged != nil {
		return merged, nil
	}
	others, err := s.trailOf(p, side.Other())
	if err != nil {
		return nil, err
	}
	return others.went(key)
}

// mergedTarget returns a link's columns of the merged table's row with a key, or nil.
func (s *step) mergedTarget(link *table.Link, key []byte) ([]value.Value, error) {
	parents, err := s.merged.Table(link.Target.Name)
	if err != nil || key == nil {
		return nil, err
	}
	row, err := rowops.Read(parents, key)
	if row == nil {
		return nil, err
	}
	return rowops.Pick(row, link.TargetColumns), nil
}

// lookupByKey is for a link to a parent's key, which changes only by a move.
func (s *step) lookupByKey(parent *tablePlan, link *table.Link, side Side) (func([]value.Value) ([]value.Value, error), error) {
	others, err := s.trailOf(parent, side.Other())
	if err != nil || others == nil && !parent.hasMovedKeys(side) {
		return nil, err
	}
	return func(values []value.Value) ([]value.Value, error) {
		key := rowops.ParentKey(link, values)
		if key == nil {
			return nil, nil
		}
		merged, err := s.mergedKey(parent, side, key)
		if err != nil || bytes.Equal(merged, key) {
			return nil, err
		}
		if side == Theirs && parent.groups.has(key) && parent.groups.keys[string(key)].parked {
			return parkedTarget(link, merged)
		}
		return s.mergedTarget(link, merged)
	}, nil
}

func (p *tablePlan) hasMovedKeys(side Side) bool {
	for key, merged := range p.mergedKeys[side] {
		if key != string(merged) {
			return true
		}
	}
	return false
}

// lookupByValue is for a link to other unique columns, whose changes are ordinary edits.
func (s *step) lookupByValue(ctx context.Context, parent *tablePlan, link *table.Link, side Side) (func([]value.Value) ([]value.Value, error), error) {
	if side == Theirs {
		if changes, err := s.changesOf(ctx, s.planOf(link.Child).Table, Theirs); changes.Rows == nil || err != nil {
			return nil, err // our changes, which may be many, need not be read
		}
	}
	newValues := map[string][]value.Value{}
	err := s.eachTargetChange(ctx, parent, link, side.Other(), func(key []byte, was, _ []value.Value) error {
		merged, err := s.mergedKey(parent, side, key)
		if err != nil || was == nil || rowops.HasNull(was) {
			return err
		}
		now, err := s.mergedTarget(link, merged)
		if now != nil && !rowops.EqualValues(now, was) {
			newValues[link.AsParent(was)] = now
		}
		return err
	})
	if err != nil || len(newValues) == 0 {
		return nil, err
	}
	// If this side gave the old values to a parent, that is the one which its children mean.
	err = s.eachTargetChange(ctx, parent, link, side, func(_ []byte, _, now []value.Value) error {
		if now != nil {
			delete(newValues, link.AsParent(now))
		}
		return nil
	})
	return func(values []value.Value) ([]value.Value, error) { return newValues[link.AsParent(values)], nil }, err
}

// eachTargetChange calls visit for each of a side's changes to the columns that a link refers to.
func (s *step) eachTargetChange(ctx context.Context, parent *tablePlan, link *table.Link, side Side, visit func(key []byte, was, now []value.Value) error) error {
	changes, err := s.mergedChanges(ctx, parent, side)
	if err != nil {
		return err
	}
	for c, err := range changes {
		if err != nil {
			return err
		}
		change := rowops.Change{Was: rowops.Row{Key: c.Key, Data: c.Old}, Now: rowops.Row{Key: c.Key, Data: c.New}}
		was, now, err := rowops.TargetsOf(link, change)
		if err == nil && !rowops.EqualValues(was, now) {
			err = visit(c.Key, was, now)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
