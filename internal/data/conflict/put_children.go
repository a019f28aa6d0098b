package conflict

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// A side that deletes a parent may take its children along, or empty their references. Nobody else need have changed
// those, so that merges. But it is one deletion, and it gets one answer: a parent that stays or comes back keeps the
// children that it has on the other side.

// A rescue brings back what went with some parents.
type rescue struct {
	*Open
	// keeper is the side that has the parent, and deleter the one that has deleted it.
	keeper, deleter Side
	sides           [3]*versionReader
	opened          *versionReader
}

// rescueChildren is for a row that an answer has put or left in the working set. It returns the rows that this has placed.
func (o *Open) rescueChildren(ctx context.Context, l *table.Layout, parent rowops.Row, lacking [3]bool) (placed []*placement, err error) {
	if o.InTurn || parent.Data == nil || !takesChildrenAlong(o.editor.Catalog(), l) {
		return nil, nil
	}
	r := &rescue{Open: o}
	if r.opened, err = o.openedReader(ctx); err != nil {
		return nil, err
	}
	var versions [3]rowops.Row
	for side := range r.sides {
		if r.sides[side], err = o.side(ctx, Side(side)); err == nil && !lacking[side] {
			versions[side], err = o.rowThen(ctx, r.sides[side], l, parent)
		}
		if err != nil {
			return nil, err
		}
	}
	if !r.chooseSides(versions) {
		return nil, nil
	}
	for _, link := range o.editor.Catalog().Links() {
		if link.Target != l || !rowops.ActsOnDelete(link) {
			continue
		}
		children, err := r.childrenOf(ctx, link, rowops.Change{Was: versions[r.keeper], Now: parent})
		if err != nil {
			return nil, err
		}
		placed = append(placed, children...)
	}
	return placed, nil
}

// takesChildrenAlong reports whether deleting a row of a table may change other rows.
func takesChildrenAlong(catalog *table.Catalog, l *table.Layout) bool {
	return slices.ContainsFunc(catalog.Links(), func(link *table.Link) bool { return rowops.ActsOnDelete(link) && link.Target.ID == l.ID })
}

// chooseSides reports whether a side has deleted a parent, given its versions. If both have, the base keeps it.
func (r *rescue) chooseSides(parent [3]rowops.Row) bool {
	switch has := func(side Side) bool { return parent[side].Data != nil }; {
	case !has(Base) || has(Ours) && has(Theirs):
		return false
	case has(Ours):
		r.keeper, r.deleter = Ours, Theirs
	case has(Theirs):
		r.keeper, r.deleter = Theirs, Ours
	default:
		r.keeper, r.deleter = Base, Ours
	}
	return true
}

// childrenOf rescues a parent's children through one link. The parent is given as the keeper has it, and as it is now.
func (r *rescue) childrenOf(ctx context.Context, link *table.Link, parent rowops.Change) (placed []*placement, err error) {
	then, now, err := rowops.TargetsOf(link, parent)
	if err != nil || rowops.HasNull(then) || rowops.HasNull(now) {
		return nil, err
	}
	children, err := r.sides[r.keeper].childrenOf(ctx, reference{link, then})
	for i := 0; i < len(children) && err == nil; i++ {
		var p *placement
		if p, err = r.placementOf(ctx, reference{link, now}, children[i]); p != nil && err == nil {
			var more []*placement
			more, err = r.put(ctx, p, children[i])
			placed = append(placed, more...)
		}
	}
	return placed, err
}

// placementOf returns what gives one of the keeper's children back to its parent, or nil if that is not needed. A child
// that has a conflict row of its own, or has had one, is left to that. So is one that is new, or has come or gone in
// this merge.
func (r *rescue) placementOf(ctx context.Context, parent reference, child rowops.Row) (*placement, error) {
	l := parent.link.Child
	now, errNow := r.rowNow(ctx, r.sides[r.keeper], l, child)
	opened, errOpened := r.rowThen(ctx, r.opened, l, child)
	lost, errLost := r.rowThen(ctx, r.sides[r.deleter], l, child)
	old, errOld := r.rowThen(ctx, r.sides[Base], l, child)
	if err := errors.Join(errNow, errOpened, errLost, errOld); err != nil || old.Data == nil || (now.Data == nil) != (opened.Data == nil) {
		return nil, err
	}
	if now.Data != nil {
		return r.relinked(parent, now, lost)
	}
	if asked, err := r.isAskedAbout(l, child.Key, -1); asked || lost.Data != nil || err != nil {
		return nil, err
	}
	if orphan, err := r.lacksAnotherParent(ctx, l, child); orphan || err != nil {
		return nil, err
	}
	return &placement{table: l, Change: rowops.Change{Now: child}}, nil
}

// relinked is placementOf for a child that is still there. Its reference goes back if the deletion has emptied it.
func (r *rescue) relinked(parent reference, now, lost rowops.Row) (*placement, error) {
	link := parent.link
	own, errOwn := rowops.Decode(link.Child, now.Key, now.Data)
	left, errLeft := rowops.Decode(link.Child, lost.Key, lost.Data)
	if err := errors.Join(errOwn, errLeft); err != nil || left == nil || link.OnDelete == "CASCADE" {
		return nil, err
	}
	for _, i := range link.ChildColumns {
		var emptied value.Value
		if link.OnDelete == "SET DEFAULT" {
			emptied = rowops.DecodeCell(link.Child.Columns[i].Fill)
		}
		if asked, err := r.isAskedAbout(link.Child, now.Key, i); asked || err != nil || !own[i].Equal(emptied) || !left[i].Equal(emptied) {
			return nil, err
		}
	}
	row, err := rowops.WithReference(link, now, parent.values)
	return &placement{table: link.Child, Change: rowops.Change{Was: now, Now: row}}, err
}

// isAskedAbout reports whether a cell or, for -1, the deletion of a row has a conflict row, or has had an answer.
func (o *Open) isAskedAbout(l *table.Layout, key []byte, column int) (bool, error) {
	c := &record.Conflict{Kind: record.Cell, Table: l, Key: key, Column: column}
	if column < 0 {
		c.Kind = record.Delete
	}
	open, errOpen := hasPrefix(o.conflicts.IDs(), c.Place())
	answered, err := o.hasResolutionAt(c.Place())
	return open || answered, errors.Join(errOpen, err)
}

func hasPrefix(keys *tree.Cursor, prefix []byte) (bool, error) {
	return keys.Seek(prefix) && bytes.HasPrefix(keys.Key(), prefix), keys.Err()
}

// lacksAnotherParent reports whether one of the keeper's children has gone with another parent too, which stays deleted.
func (r *rescue) lacksAnotherParent(ctx context.Context, l *table.Layout, child rowops.Row) (lacks bool, err error) {
	from := r.sides[r.keeper]
	_, err = r.redirected(l, child, func(to reference) ([]value.Value, error) {
		key, err := from.parentOf(ctx, to)
		if key == nil || to.link.OnDelete != "CASCADE" || to.link.Target == l && bytes.Equal(key, child.Key) {
			return nil, err
		}
		parent, err := r.keyNow(ctx, from, to.link.Target, key)
		lacks = lacks || parent.Data == nil
		return nil, err
	})
	return lacks, err
}

// put places a child, and its own children. If another row is in its way, it gets a conflict row instead.
func (r *rescue) put(ctx context.Context, p *placement, child rowops.Row) (placed []*placement, err error) {
	from := r.sides[r.keeper]
	before := r.editor.Clone()
	if p.Was.Data == nil {
		p.Now, err = r.withParentsNow(ctx, from, p.table, p.Now, func(reference) bool { return false })
	}
	if err == nil {
		placed, err = r.place(ctx, []*placement{p}, func(*table.Layout, []value.Value) (*versionReader, error) { return from, nil })
	}
	if !errors.Is(err, errInTheWay) {
		return placed, err
	}
	r.use(before)
	m := record.Member{Table: p.table, Sides: [3]rowops.Row{Base: child}}
	m.Sides[r.keeper] = child
	c := record.ForTrackedRow(m, child.Key)
	c.Revision = 1
	c.Authors = r.answering.Authors
	return nil, r.conflicts.Add(c)
}
