package moves

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// A reference means the parent that had those values on the side that wrote it. A child is tracked if the other side
// disturbed those values, or if that parent is tracked.

// A link is a foreign key between two tables of the merge.
type link struct {
	*table.Link
	child, parent *tracker
	// byKey says that the values of a reference spell the parent's key.
	byKey bool
	// Otherwise passed has the values that each side gave to a parent or took from one, once they are needed, and
	// holders the tracked parents. Both are by Link.AsParent.
	passed  [3]map[string]*passedValue
	holders [3]map[string]*row
	// hasUnknown says that the base doesn't know the values of one of those.
	hasUnknown bool
	// scanned is one more than the number of the parent's tracked keys when their children were last gone through.
	scanned int
	// spared has the tracked values for whose sake none of their children was tracked (see followers.go).
	spared map[string][]value.Value
	// hasReadOurs says that our changes to the children have been gone through.
	hasReadOurs bool
	// searched has the values whose children have been looked up.
	searched map[string]bool
	// references are those of the changed children, and targets the values of the changed parents, once a line is followed.
	references, targets valuesByKey
}

// A passedValue is what a link refers to, and the keys of the parents that lost or gained it.
type passedValue struct {
	values []value.Value
	keys   [][]byte
}

func newLink(l *table.Link, child, parent *tracker) *link {
	collated := slices.ContainsFunc(l.TargetColumns, func(i int) bool { return l.Target.Columns[i].Collate != table.Binary })
	isKey := len(l.TargetColumns) == len(l.Target.KeyColumns) && !slices.ContainsFunc(l.TargetColumns, func(i int) bool { return !l.Target.InKey(i) })
	made := &link{Link: l, child: child, parent: parent, byKey: isKey && !collated, spared: map[string][]value.Value{}}
	child.links = append(child.links, made)
	parent.referred = append(parent.referred, made)
	return made
}

// isRespelling reports whether a parent's collation takes its new values for the old ones. No cascade follows such a change.
func (l *link) isRespelling(was, now []value.Value) bool {
	return !l.byKey && !slices.ContainsFunc(was, rowops.IsUnknown) && l.AsParent(was) == l.AsParent(now)
}

// passedBy returns the values of a link to other columns than the key that a side disturbs.
func (l *link) passedBy(ctx context.Context, side Side) (map[string]*passedValue, error) {
	if l.passed[side] != nil {
		return l.passed[side], nil
	}
	l.passed[side] = map[string]*passedValue{}
	for c, err := range l.parent.changesOf(side) {
		if err == nil {
			err = l.notePassed(ctx, side, c)
		}
		if err != nil {
			return nil, err
		}
	}
	return l.passed[side], nil
}

func (l *link) notePassed(ctx context.Context, side Side, c tree.Change) error {
	was, now, err := rowops.TargetsOf(l.Link, changeOf(c))
	if err != nil {
		return err
	}
	if rowops.EqualValues(was, now) {
		if disturbed, err := l.parent.disturbs(ctx, side, c.Key); !disturbed {
			return err
		}
	}
	for _, values := range [...][]value.Value{was, now} {
		if values == nil || rowops.HasNull(values) {
			continue
		}
		text := l.AsParent(values)
		if l.passed[side][text] == nil {
			l.passed[side][text] = &passedValue{values: cloneValues(values)}
		}
		l.passed[side][text].keys = append(l.passed[side][text].keys, bytes.Clone(c.Key))
	}
	return nil
}

func cloneValues(values []value.Value) (clones []value.Value) {
	for _, v := range values {
		clones = append(clones, v.Clone())
	}
	return clones
}

// isCalm reports whether a side surely disturbs nothing that the link refers to.
func (l *link) isCalm(ctx context.Context, side Side) (bool, error) {
	if !l.byKey {
		passed, err := l.passedBy(ctx, side)
		return len(passed) == 0, err
	}
	may, err := l.parent.mayDisturb(ctx, side)
	return !may, err
}

// trackParents tracks the parents with these values, if one of the sides disturbs those. It reports whether some side has a
// tracked parent for them.
func (l *link) trackParents(ctx context.Context, values []value.Value, sides ...Side) (bool, error) {
	if rowops.HasNull(values) {
		return false, nil
	}
	if l.byKey {
		key := rowops.ParentKey(l.Link, values)
		err := l.parent.trackIfDisturbed(ctx, key, sides...)
		return l.parent.Tracks(key), err
	}
	text := l.AsParent(values)
	tracked := l.holders[Base][text] != nil || l.holders[Theirs][text] != nil
	for _, side := range sides {
		passed, err := l.passedBy(ctx, side)
		for i := 0; err == nil && passed[text] != nil && i < len(passed[text].keys); i++ {
			tracked = true
			err = l.parent.track(ctx, passed[text].keys[i])
		}
		if err != nil {
			return false, err
		}
	}
	return tracked, nil
}

// trackIfGone tracks and returns the key of a reference's parent, if the merged table lacks that. Any other values that
// are gone count as disturbed.
func (l *link) trackIfGone(ctx context.Context, values []value.Value) ([]byte, error) {
	if !l.byKey || rowops.HasNull(values) {
		return nil, nil
	}
	parents, err := l.parent.merger.Merged.Table(l.Target.Name)
	key := rowops.ParentKey(l.Link, values)
	if err != nil || key == nil {
		return nil, err
	}
	if cells, err := parents.Get(key); cells != nil || err != nil {
		return nil, err
	}
	return key, l.parent.track(ctx, key)
}

// parentOf returns the tracked row that a side has for the values of a reference, or nil. One that the base doesn't know
// names no row, not even one whose own values are unknown.
func (l *link) parentOf(side Side, values []value.Value) *row {
	if slices.ContainsFunc(values, rowops.IsUnknown) {
		return nil
	}
	if !l.byKey {
		return l.holders[side][l.AsParent(values)]
	}
	if at := l.parent.slots[string(rowops.ParentKey(l.Link, values))]; at != nil {
		return at.holders[side]
	}
	return nil
}

// trackChildren tracks the children whose references may not mean in the merged tables what they did on their side.
func (m *merger) trackChildren(ctx context.Context) error {
	for _, l := range m.links {
		if err := cmp.Or(l.trackPassedValues(ctx), l.trackTheirChildren(ctx)); err != nil {
			return err
		}
		if err := cmp.Or(l.trackOurFormerChildren(ctx), l.trackOurChildren(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// trackPassedValues tracks the parents that had a value which one side disturbed, if the other changed one of them.
func (l *link) trackPassedValues(ctx context.Context) error {
	if l.byKey || l.searched != nil {
		return nil
	}
	for c, err := range l.parent.changesOf(Theirs) {
		if err != nil {
			return err
		}
		was, now, errTheirs := rowops.TargetsOf(l.Link, changeOf(c))
		ours, err := l.contestedTarget(c.Key)
		err = cmp.Or(errTheirs, err)
		for _, values := range [...][]value.Value{was, now, ours} {
			if err == nil && values != nil {
				err = l.trackRivals(ctx, c.Key, values)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// contestedTarget returns the values that ours has for a parent, if both sides changed that.
func (l *link) contestedTarget(key []byte) ([]value.Value, error) {
	if !l.parent.IsContested(key) {
		return nil, nil
	}
	cells, err := l.parent.Ours(key)
	if err != nil {
		return nil, err
	}
	_, values, err := rowops.TargetsOf(l.Link, changeOf(tree.Change{Key: key, New: cells}))
	return values, err
}

// trackRivals tracks a parent that theirs changed, if another row had or gained its values.
func (l *link) trackRivals(ctx context.Context, key []byte, values []value.Value) error {
	for _, side := range l.parent.sidesThatMatter(key) {
		passed, err := l.passedBy(ctx, side)
		if err != nil {
			return err
		}
		isOther := func(other []byte) bool { return !bytes.Equal(other, key) }
		if rivals := passed[l.AsParent(values)]; rivals != nil && slices.ContainsFunc(rivals.keys, isOther) {
			_, err := l.trackParents(ctx, values, Ours, Theirs)
			return cmp.Or(err, l.parent.track(ctx, key))
		}
	}
	return nil
}

// sidesThatMatter returns the sides whose moves bear on one of their changes. Their own do if ours changed the row too.
func (t *tracker) sidesThatMatter(key []byte) []Side {
	if t.IsContested(key) {
		return bothSides[:]
	}
	return bothSides[:1]
}

func changeOf(c tree.Change) rowops.Change {
	return rowops.Change{Was: rowops.Row{Key: c.Key, Data: c.Old}, Now: rowops.Row{Key: c.Key, Data: c.New}}
}

// trackTheirChildren goes through their changes to the child table.
func (l *link) trackTheirChildren(ctx context.Context) error {
	changes, err := l.child.Changes(Theirs)
	if changes == nil || err != nil || l.scanned > len(l.parent.tracked) && l.sparesStill() {
		return err
	}
	l.scanned = 1 + len(l.parent.tracked)
	clear(l.spared)
	calm, err := l.isCalm(ctx, Ours)
	if calm && err == nil && len(l.child.Contested) > 0 {
		calm, err = l.isCalm(ctx, Theirs)
	}
	if calm && len(l.parent.tracked) == 0 || err != nil {
		return err
	}
	return l.trackChanged(ctx, Theirs, changes)
}

// trackOurFormerChildren goes through our changes to the child table, if theirs passed a value from one parent to another.
// A child that has that value on their side then has another parent, though no cell shows it.
func (l *link) trackOurFormerChildren(ctx context.Context) (err error) {
	if l.hasReadOurs {
		return nil
	}
	if l.hasReadOurs, err = l.wasHandedOnByThem(ctx); !l.hasReadOurs {
		return err
	}
	return l.trackChanged(ctx, Ours, l.child.changesOf(Ours))
}

// wasHandedOnByThem reports whether theirs did so. A parent whose key names a replaced row is another one too, which
// shows in none of their changes, but only once it is tracked.
func (l *link) wasHandedOnByThem(ctx context.Context) (bool, error) {
	if calm, err := l.isCalm(ctx, Theirs); calm || err != nil {
		return false, err
	}
	hasHeir := slices.ContainsFunc(l.parent.tracked, func(at *slot) bool {
		return at.holders[Base] != nil && at.holders[Theirs] != nil && at.holders[Base] != at.holders[Theirs]
	})
	if hasHeir || l.searched != nil {
		return hasHeir, nil
	}
	passed, err := l.passedBy(ctx, Theirs)
	for _, v := range passed {
		if len(v.keys) > 1 {
			return true, nil
		}
	}
	return false, err
}

// trackChanged tracks each child that a side changed, if it has or had a reference that may mean something else by now.
func (l *link) trackChanged(ctx context.Context, side Side, changes tree.Changes) error {
	reader := rowops.NewChangeReader(l.Child)
	for c, err := range changes {
		was, now, err := reader.Read(c, err)
		if err == nil {
			err = l.trackChild(ctx, side, c.Key, was, now)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// trackChild is for one change.
func (l *link) trackChild(ctx context.Context, side Side, key []byte, versions ...*table.Row) error {
	sides := []Side{Theirs}
	if side == Theirs {
		sides = l.child.sidesThatMatter(key)
	}
	values := make([]value.Value, len(l.ChildColumns))
	for _, version := range versions {
		if version == nil {
			continue
		}
		for n, i := range l.ChildColumns {
			values[n] = version.Column(i)
		}
		tracked, err := l.trackParents(ctx, values, sides...)
		spared := false
		if err == nil && tracked && side == Theirs && !l.child.IsContested(key) {
			spared, err = l.spare(ctx, values)
		}
		if err != nil {
			return err
		}
		if tracked && !spared {
			return l.child.track(ctx, key)
		}
	}
	return nil
}

// trackOurChildren looks up the children that still refer to what theirs disturbed, or to a parent that won't stay as
// ours has it. So it reads none of our changes, which may be many.
func (l *link) trackOurChildren(ctx context.Context) (err error) {
	var sought [][]value.Value
	if l.searched == nil {
		l.searched = map[string]bool{}
		if sought, err = l.disturbedByThem(ctx); err != nil {
			return err
		}
	}
	for _, p := range l.parent.rows {
		if p.has(Ours) && !p.staysForOurChildren(l) {
			sought = append(sought, rowops.Pick(p.sides[Ours].values, l.TargetColumns))
		}
	}
	for _, values := range sought {
		text := l.AsParent(values)
		if l.searched[text] || rowops.HasNull(values) {
			continue
		}
		l.searched[text] = true
		for key, err := range l.child.merger.Merged.Children(ctx, l.Link, values) {
			if err == nil {
				err = l.trackUnlessFollower(ctx, key, values)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// disturbedByThem returns the values that theirs disturbs, and that a parent of ours may have.
func (l *link) disturbedByThem(ctx context.Context) (all [][]value.Value, err error) {
	if !l.byKey {
		passed, err := l.passedBy(ctx, Theirs)
		for _, text := range slices.Sorted(maps.Keys(passed)) {
			all = append(all, passed[text].values)
		}
		return all, err
	}
	keys, err := l.parent.disturbedKeys(ctx, Theirs)
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		cells, err := l.parent.Ours(key)
		var row []value.Value
		if err == nil {
			row, err = rowops.Decode(l.Target, key, cells)
		}
		if err != nil {
			return nil, err
		}
		if row != nil {
			all = append(all, rowops.Pick(row, l.TargetColumns))
		}
	}
	return all, nil
}
