package conflict

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// A decision puts rows, not keys. So each keeps its ID, and takes its children along.

// A placement puts one row of the working set.
type placement struct {
	table *table.Layout
	// Was has the row's key and, unless it is to be brought back, its cells. Its key may be nil.
	rowops.Change
	// follows says that the row was not chosen, and only follows a parent.
	follows bool
	// orphaned says that its parent goes.
	orphaned bool
	// lacking has the sides that a conflict shows without the row. An ID from before format 5 may be another row's there.
	lacking [3]bool
	// parted says that Was is two rows, of which Now is only one.
	parted bool
	// restores says what the row gets back, if a side has deleted it.
	restores restoring
}

// A restoring says how much of the work that a deletion removed is merged into a row: see kept_row.go.
type restoring int

const (
	nothing restoring = iota
	onlyCells
	cellsAndKey
)

// ifGone is for a placement that changes only some cells of a row that is there.
func (r restoring) ifGone(row rowops.Row) restoring {
	if row.Data != nil {
		return nothing
	}
	return r
}

// A placer carries out placements all at once, so that rows can take each other's keys.
type placer struct {
	*Open
	all   []*placement
	byRow map[rowName]*placement
	// orphans are the references to the rows that go.
	orphans []reference
}

// errInTheWay refuses an answer that would replace a row, or give a child to another parent.
var errInTheWay = refuse("take another answer, or change that row first")

// A typeSource returns the version whose types a row needs, or nil.
type typeSource func(*table.Layout, []value.Value) (*versionReader, error)

func typesFrom(from *versionReader) typeSource {
	return func(*table.Layout, []value.Value) (*versionReader, error) { return from, nil }
}

// place is placeAlone, and then brings back what went with the chosen rows.
func (o *Open) place(ctx context.Context, chosen []*placement, types typeSource) ([]*placement, error) {
	all, err := o.placeAlone(ctx, chosen, types)
	all = slices.Clip(all)
	for i := 0; i < len(chosen) && err == nil; i++ {
		var rescued []*placement
		rescued, err = o.giveBack(ctx, chosen[i])
		all = append(all, rescued...)
	}
	if err != nil {
		return nil, err
	}
	return all, nil
}

// placeAlone puts the chosen rows, and returns their placements with those of the children that followed.
func (o *Open) placeAlone(ctx context.Context, chosen []*placement, types typeSource) ([]*placement, error) {
	p := &placer{Open: o, all: chosen, byRow: map[rowName]*placement{}}
	for _, row := range chosen {
		if row.Was.Data != nil {
			p.byRow[rowName{row.table.ID, string(row.Was.Key)}] = row
		}
	}
	for queue := slices.Clone(chosen); len(queue) > 0; queue = queue[1:] {
		changed, err := p.addChildren(ctx, queue[0])
		if err != nil {
			return nil, err
		}
		queue = append(queue, changed...)
	}
	if err := p.vacate(); err != nil {
		return nil, err
	}
	for _, row := range p.all {
		if err := p.put(ctx, row, types); err != nil {
			return nil, err
		}
	}
	for _, r := range p.orphans {
		if err := o.requireNoParent(ctx, r); err != nil {
			return nil, err
		}
	}
	return p.all, nil
}

// addChildren makes the children of a row follow it, and returns those that this changed.
func (p *placer) addChildren(ctx context.Context, parent *placement) (changed []*placement, err error) {
	for _, link := range p.editor.Catalog().Links() {
		if link.Target != parent.table || link.Broken != nil {
			continue
		}
		was, now, err := rowops.TargetsOf(link, parent.Change)
		if err != nil {
			return nil, err
		}
		if was == nil || rowops.HasNull(was) || rowops.EqualValues(was, now) {
			continue
		}
		for key, err := range p.editor.Children(ctx, link, was) {
			if err == nil {
				changed, err = p.redirect(changed, reference{link, was}, key, now)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return changed, nil
}

// redirect makes the child with a key refer to other values, unless it was chosen itself, and appends it to changed.
func (p *placer) redirect(changed []*placement, from reference, key []byte, to []value.Value) ([]*placement, error) {
	name := rowName{from.link.Child.ID, string(key)}
	child := p.byRow[name]
	if child == nil {
		row, err := p.rowAt(from.link.Child, bytes.Clone(key))
		if err != nil {
			return nil, err
		}
		child = &placement{table: from.link.Child, Change: rowops.Change{Was: row, Now: row}, follows: true}
		p.byRow[name] = child
		p.all = append(p.all, child)
	}
	child.orphaned = child.orphaned || to == nil && child.follows
	if !child.follows {
		return changed, nil
	}
	if to == nil {
		p.orphans = append(p.orphans, from)
		return changed, nil
	}
	now, err := rowops.WithReference(from.link, child.Now, to)
	if now.Equal(child.Now) || err != nil {
		return changed, err
	}
	child.Now = now
	return append(changed, child), nil
}

// vacate takes the rows out of their tables.
func (p *placer) vacate() error {
	for _, row := range p.all {
		p.moved.enter(row.table, row.Was)
		p.moved.enter(row.table, row.Now)
		rows, err := p.editor.Table(row.table.Name)
		if err == nil && row.Was.Data != nil {
			err = rows.Set(row.Was.Key, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// put writes one row.
func (p *placer) put(ctx context.Context, row *placement, types typeSource) error {
	l := p.toCurrent.From(row.table).To // an earlier row may have changed a type
	values, err := rowops.Decode(l, row.Now.Key, row.Now.Data)
	if values == nil {
		return err
	}
	if err := p.requireRoom(ctx, l, row.Now.Key, values); err != nil {
		return err
	}
	var from *versionReader
	if !row.follows {
		if from, err = types(l, values); err != nil {
			return err
		}
	}
	now := row.Now
	if id := now.ID(); row.Was.Is(id) && !row.parted { // a side may lack some of the row's births
		now.Data = table.WithID(now.Key, now.Data, rowops.JoinIDs(id, row.Was.ID()))
	}
	return p.write(ctx, l, now, values, from)
}

// requireRoom refuses a row whose key another has, or any values by which children refer to it.
func (o *Open) requireRoom(ctx context.Context, l *table.Layout, key []byte, values []value.Value) error {
	other, err := o.rowAt(l, key)
	if other.Data != nil {
		return fmt.Errorf("in %s, another row has %s by now: %w", l.Name, l.DescribeKey(key), errInTheWay)
	}
	for _, link := range o.editor.Catalog().Links() {
		if err == nil && link.Target == l && link.Broken == nil {
			err = o.requireNoParent(ctx, reference{link, rowops.Pick(values, link.TargetColumns)})
		}
	}
	return err
}

// requireNoParent is for a reference whose parent is gone. It may be left for a constraint to find, as long as no
// other row has those values.
func (o *Open) requireNoParent(ctx context.Context, r reference) error {
	parents, err := o.editor.Table(r.link.Target.Name)
	if err != nil {
		return err
	}
	for key, err := range parents.Find(ctx, r.link.TargetColumns, r.values) {
		if err != nil {
			return err
		}
		return fmt.Errorf("in %s, the row with %s has the same %s by now, and would get another's rows of %s: %w",
			parents.Name, parents.DescribeKey(key), strings.Join(parents.Names(r.link.TargetColumns), ", "), r.link.Child.Name, errInTheWay)
	}
	return nil
}
