package merge

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// One side deletes a parent and moves another row onto its key, while the other gives it a child. No constraint would
// notice that the child then belongs to that other row. So giving the parent a child counts as a change to it, which
// makes the keys a swap, and the child clashes as a row that the first side deleted. The same goes for a parent that moved
// away, unless its children follow it.

// A dependant is a row that one side made refer to a key under which the other side may have another row.
type dependant struct {
	link *table.Link
	tree.Change
	// contested says that the other side removed the row or wrote its reference, and so has its own say on it.
	contested bool
}

// mayStrandChildren reports whether ours may have given a key of this table to another row, while theirs changed its
// children. It must then be merged even if theirs left it alone.
func (s *step) mayStrandChildren(p *tablePlan) bool {
	return len(s.moves[Ours]) > 0 && slices.ContainsFunc(s.catalogs[Theirs].Links(), func(link *table.Link) bool {
		isChild := func(t table.TableDelta) bool { return t.To != nil && t.To.ID == link.Child.ID }
		return link.Broken == nil && p.Sides[Theirs] != nil && link.Target.ID == p.Sides[Theirs].ID && slices.ContainsFunc(s.deltas[Theirs].Tables, isChild)
	})
}

// groupTakenParents makes a move group around each key that has dependants.
func (r *rowMerger) groupTakenParents(ctx context.Context) error {
	links := slices.DeleteFunc(slices.Clone(r.merged.Catalog().Links()), func(link *table.Link) bool {
		return link.Broken != nil || link.Target.Name != r.rows.Name || !refersToKey(link)
	})
	if len(links) == 0 {
		return nil
	}
	for _, side := range [...]Side{Ours, Theirs} {
		atRisk, err := r.keysAtRisk(side)
		for i := 0; i < len(links) && atRisk != nil && err == nil; i++ {
			err = r.findDependants(ctx, links[i], side, atRisk)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// keysAtRisk returns a test of whether the other side may have another row under one of a side's keys. It returns nil
// if theirs surely has none, which spares reading our changes.
func (r *rowMerger) keysAtRisk(side Side) (func(key []byte) (bool, error), error) {
	groups := r.plan.groups
	others := groups.trails[side.Other()]
	if side == Theirs && others != nil {
		return func(key []byte) (bool, error) {
			if touched, err := others.touches(key); !touched {
				return groups.has(key), err
			}
			cells, err := r.rows.Get(key)
			return cells != nil || groups.has(key), err
		}, nil
	}
	retaken, err := r.retakenKeys(others)
	if len(retaken)+len(groups.keys) == 0 || err != nil {
		return nil, err
	}
	return func(key []byte) (bool, error) { return retaken[string(key)] || groups.has(key), nil }, nil
}

// retakenKeys returns the keys on their trail under which both sides have a row.
func (r *rowMerger) retakenKeys(theirs *moveTrail) (map[string]bool, error) {
	keys := map[string]bool{}
	err := theirs.eachKey(func(key []byte) error {
		cells, err := r.rows.Get(key)
		if cells != nil {
			keys[string(key)] = true
		}
		return err
	})
	if len(keys) == 0 || err != nil {
		return nil, err
	}
	for c, err := range r.changes {
		if err != nil {
			return nil, err
		}
		if c.New == nil {
			delete(keys, string(c.Key))
		}
	}
	return keys, nil
}

// findDependants notes a side's dependants by one link. A row that it only edited is one if the other side removed it.
func (r *rowMerger) findDependants(ctx context.Context, link *table.Link, side Side, atRisk func([]byte) (bool, error)) error {
	child := r.planOf(link.Child)
	if child.Sides[side] == nil || child.Clashes&record.OfWhole != 0 || child.Only == side.Other() {
		return nil
	}
	groups := r.plan.groups
	found, err := r.changesThat(ctx, child, side, func(c tree.Change) (bool, error) {
		key, err := parentIn(link, c.Key, c.New)
		if key == nil {
			return false, err
		}
		return atRisk(key)
	})
	if len(found) == 0 || err != nil {
		return err
	}
	var others map[string]tree.Change
	if child.Only == Base {
		others, err = r.changesThat(ctx, child, side.Other(), func(c tree.Change) (bool, error) { return found[string(c.Key)].New != nil, nil })
	}
	for _, key := range slices.Sorted(maps.Keys(found)) {
		if err == nil {
			err = groups.addDependant(link, side, found[key], others[key])
		}
	}
	return err
}

// addDependant notes a side's change to a child, given the other side's, which may be zero.
func (groups *moveGroups) addDependant(link *table.Link, side Side, own, other tree.Change) error {
	var parents [3][]byte
	for i, cells := range [...][]byte{own.Old, own.New, other.New} {
		var err error
		if parents[i], err = parentIn(link, own.Key, cells); err != nil {
			return err
		}
	}
	was, now := parents[0], parents[1]
	removed := other.Old != nil && other.New == nil
	if bytes.Equal(was, now) && !removed {
		return nil
	}
	if err := groups.addGroup(now); err != nil {
		return err
	}
	contested := removed || other.New != nil && (other.Old == nil || !bytes.Equal(was, parents[2]))
	at := groups.keys[string(now)]
	at.dependants[side] = append(at.dependants[side], dependant{link, own, contested})
	return nil
}

// changesThat returns copies of those of a side's changes to a table that pass a test, by key.
func (s *step) changesThat(ctx context.Context, p *tablePlan, side Side, test func(tree.Change) (bool, error)) (map[string]tree.Change, error) {
	changes, err := s.mergedChanges(ctx, p, side)
	if err != nil {
		return nil, err
	}
	found := map[string]tree.Change{}
	for c, err := range changes {
		var passes bool
		if err == nil {
			passes, err = test(c)
		}
		if err != nil {
			return nil, err
		}
		if passes {
			found[string(c.Key)] = tree.Change{Key: slices.Clone(c.Key), Old: slices.Clone(c.Old), New: slices.Clone(c.New)}
		}
	}
	return found, nil
}

// parentIn returns the key that a child refers to, or nil.
func parentIn(link *table.Link, key, cells []byte) ([]byte, error) {
	row, err := rowops.Decode(link.Child, key, cells)
	if row == nil {
		return nil, err
	}
	return rowops.ParentKey(link, rowops.Pick(row, link.ChildColumns)), nil
}

// displaces reports whether the other side lacks the row that a side has under a key, and has another there.
func (group *moveGroup) displaces(side Side, at *groupKey) bool {
	own, other := group.holders[side][string(at.key)], group.holders[side.Other()][string(at.key)]
	switch {
	case at.cells[side] == nil || at.cells[side.Other()] == nil:
		return false
	case own == nil:
		return other != nil || !bytes.Equal(at.cells[Ours], at.cells[Theirs])
	default:
		return own[side.Other()].Key == nil
	}
}

// strands reports whether the group's moves would give a dependant of one of the base's rows to another parent. A new
// parent that meets another row clashes by itself.
func (group *moveGroup) strands() bool {
	for _, at := range group.keys {
		for _, side := range [...]Side{Ours, Theirs} {
			if group.holders[side][string(at.key)] != nil && len(group.stranded(side, at)) > 0 {
				return true
			}
		}
	}
	return false
}

// stranded returns a side's dependants at a key whose parent the other side replaced, and that can't follow it.
func (group *moveGroup) stranded(side Side, at *groupKey) []dependant {
	if group.displaces(side, at) {
		return at.dependants[side]
	}
	own := group.holders[side][string(at.key)]
	if own == nil || at.cells[side.Other()] == nil || bytes.Equal(own[side.Other()].Key, at.key) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(at.dependants[side]), func(d dependant) bool { return rowops.Cascades(d.link) })
}

// parkDisplaced gives each of their rows that ours displaced the key at which its children wait. That is the one from
// which taking their side of the whole swap brings children to it.
func (p *tablePlan) parkDisplaced(group *moveGroup) {
	for _, at := range group.keys {
		if !group.displaces(Theirs, at) {
			continue
		}
		key := at.key
		for row := group.holders[Ours][string(key)]; row != nil && row[Theirs].Key != nil; row = group.holders[Ours][string(key)] {
			key = row[Theirs].Key
		}
		at.parked = true
		p.noteMergedKey(Theirs, at.key, key)
	}
}

// parkedTarget returns a link's columns of a key, whether or not a row has it.
func parkedTarget(link *table.Link, key []byte) ([]value.Value, error) {
	row, err := rowops.Decode(link.Target, key, []byte{})
	if err != nil {
		return nil, err
	}
	return rowops.Pick(row, link.TargetColumns), nil
}
