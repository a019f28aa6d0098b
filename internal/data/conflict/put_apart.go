package conflict

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// Rows that both sides add under one key are merged as one. TakeBoth, with a key as its value, says that they are two.
// Ours stays, and theirs gets that key. Each has its own ID again, and keeps the children that its side gave it.

// parts reports whether an answer gives their row of a conflict another key.
func (a Answer) parts(c *record.Conflict) bool {
	return table.Fold(a.Take) == TakeBoth && !a.Value.IsNull() && c.Kind == record.Cell && c.Sides[Base].Data == nil
}

// parseKey reads a key from a JSON array, as conflict rows show one.
func parseKey(l *table.Layout, v value.Value) (key []byte, err error) {
	var fields []json.RawMessage
	if json.Unmarshal(v.Bytes(), &fields) != nil || len(fields) != len(l.KeyColumns) || l.Keyless() {
		return nil, fmt.Errorf("their row's new key is a JSON array with a value for each of the %d columns of the key of %s", len(l.Key), l.Name)
	}
	values := make([]value.Value, len(l.Columns))
	for n, i := range l.KeyColumns {
		if values[i], err = parseField(l.Columns[i], fields[n]); err != nil {
			return nil, err
		}
	}
	return l.AppendKey(nil, values)
}

// requireFreeKey refuses a new key under which another answer may bring a row back.
func (o *Open) requireFreeKey(c *record.Conflict, answer Answer) error {
	key, err := parseKey(c.Table, answer.Value)
	if err != nil {
		return err
	}
	taken, err := o.keysInConflictsOf(c.Table)
	if taken[string(key)] {
		return fmt.Errorf("a conflict row is about the row of %s with that key, which an answer may bring back: choose another", c.Table.Name)
	}
	return err
}

// keysInConflictsOf returns the keys that a table's conflicts were about when the running statement first asked.
func (o *Open) keysInConflictsOf(l *table.Layout) (map[string]bool, error) {
	if keys := o.keysInConflicts[l.ID]; keys != nil {
		return keys, nil
	}
	keys := map[string]bool{}
	for c, err := range o.conflicts.All(record.TablePlace(l.Name)) {
		if err != nil {
			return nil, err
		}
		for _, key := range c.Keys() {
			keys[string(key)] = true
		}
	}
	if o.keysInConflicts == nil {
		o.keysInConflicts = map[table.ID]map[string]bool{}
	}
	o.keysInConflicts[l.ID] = keys
	return keys, nil
}

// A parting gathers the placements that make two rows of one.
type parting struct {
	*Open
	sides [3]*versionReader
	all   []*placement
}

func (o *Open) newParting(ctx context.Context) (p *parting, err error) {
	p = &parting{Open: o}
	for side := Base; side <= Theirs && err == nil; side++ {
		p.sides[side], err = o.side(ctx, side)
	}
	return p, err
}

// part carries out such an answer.
func (o *Open) part(ctx context.Context, stored *record.Conflict, newKey value.Value) error {
	c, ok := stored.In(o.toCurrent)
	if !ok {
		return nil
	}
	p, err := o.newParting(ctx)
	key, errKey := parseKey(c.Table, newKey)
	row, errRow := o.rowOf(ctx, c)
	if err := errors.Join(err, errKey, errRow); err != nil {
		return err
	}
	if err := p.split(ctx, c.Table, row, func(theirs rowops.Row) (rowops.Row, error) { return theirs.Under(key), nil }); err != nil {
		return err
	}
	_, err = o.place(ctx, p.all, o.typesOf(ctx, Theirs))
	return err
}

// split makes a row of the working set ours again, and adds theirs as move makes it.
func (p *parting) split(ctx context.Context, l *table.Layout, row rowops.Row, move func(rowops.Row) (rowops.Row, error)) error {
	ours, errOurs := p.versionOf(ctx, Ours, l, row)
	theirs, errTheirs := p.versionOf(ctx, Theirs, l, row)
	if err := errors.Join(errOurs, errTheirs); err != nil {
		return err
	}
	moved, err := move(theirs)
	if err != nil {
		return err
	}
	if moved.Is(ours.ID()) { // as rows from before format 5 are
		moved = asCopy(moved)
	}
	if moved, err = p.asOwnParent(l, theirs, moved); err != nil {
		return err
	}
	if err := p.settleRow(ctx, l, row, ours, moved); err != nil {
		return err
	}
	p.all = append(p.all, &placement{table: l, Change: rowops.Change{Was: row, Now: ours}, parted: true}, &placement{table: l, Change: rowops.Change{Now: moved}})
	return p.takeAllChildren(ctx, l, theirs, rowops.Change{Was: theirs, Now: moved})
}

// takeAllChildren is takeChildren for each link to a table.
func (p *parting) takeAllChildren(ctx context.Context, l *table.Layout, theirs rowops.Row, parent rowops.Change) error {
	for _, link := range p.editor.Catalog().Links() {
		if link.Target != l || link.Broken != nil {
			continue
		}
		if err := p.takeChildren(ctx, link, theirs, parent); err != nil {
			return err
		}
	}
	return nil
}

// versionOf returns a side's version of a row that both have added, in the terms of the working set.
func (p *parting) versionOf(ctx context.Context, side Side, l *table.Layout, row rowops.Row) (rowops.Row, error) {
	own, err := p.rowThen(ctx, p.sides[side], l, row)
	if err != nil {
		return own, err
	}
	if own.Data == nil {
		return own, fmt.Errorf("in %s, the row that both sides added has gone: %w", l.Name, errInTheWay)
	}
	if own, err = p.withParentsNow(ctx, p.sides[side], l, own, func(reference) bool { return false }); err != nil {
		return own, err
	}
	return own.Under(row.Key), nil
}

// asOwnParent returns their moved row, with its references to itself moved too.
func (p *parting) asOwnParent(l *table.Layout, theirs, moved rowops.Row) (rowops.Row, error) {
	return p.redirected(l, moved, func(r reference) ([]value.Value, error) {
		if r.link.Target != l {
			return nil, nil
		}
		was, now, err := rowops.TargetsOf(r.link, rowops.Change{Was: theirs, Now: moved})
		if !rowops.EqualValues(was, r.values) {
			return nil, err
		}
		return now, err
	})
}

// settleRow ends the conflicts over the cells of a row, with one resolution that shows both rows.
func (p *parting) settleRow(ctx context.Context, l *table.Layout, row, ours, theirs rowops.Row) error {
	place := record.RowPlace(l.Name, row.Key)
	decided, errDecided := p.hasResolutionAt(place)
	edited, errEdited := p.mayBeEdited(ctx, l, row.Key)
	if err := errors.Join(errDecided, errEdited); err != nil {
		return err
	}
	if decided || edited {
		return refuse("in %s, some cells of the row with %s have been decided as if it were one row: take that back before you keep both", l.Name, l.DescribeKey(row.Key))
	}
	for c, err := range p.conflicts.All(place) {
		if err == nil && c.Kind == record.Cell {
			err = p.conflicts.Remove(c)
		}
		if err != nil {
			return err
		}
	}
	both := &record.Conflict{Kind: record.Delete, Table: l, Key: row.Key, Column: -1, Sides: [3]rowops.Row{Ours: ours, Theirs: theirs}, Authors: p.answering.Authors}
	return p.logResolution(both, TakeBoth, theirs)
}

// hasResolutionAt reports whether an answer has been given at a place. An earlier turn's doesn't count, since that is another merge.
func (o *Open) hasResolutionAt(place []byte) (bool, error) {
	if err := o.writeLog(); err != nil {
		return false, err
	}
	cursor := o.log.Cursor().Within(place)
	for ok := cursor.Seek(place); ok && bytes.HasPrefix(cursor.Key(), place); ok = cursor.Next() {
		if key := cursor.Key(); int(binary.BigEndian.Uint32(key[len(key)-record.SerialSize:])) > o.loggedBefore {
			return true, nil
		}
	}
	return false, cursor.Err()
}

// takeChildren has the children that theirs gave its row follow that. The change leads from the parent that the merge gave
// them to the one that they get.
func (p *parting) takeChildren(ctx context.Context, link *table.Link, theirs rowops.Row, parent rowops.Change) error {
	was, now, errNow := rowops.TargetsOf(link, parent)
	_, own, err := rowops.TargetsOf(link, rowops.Change{Now: theirs})
	if err := errors.Join(errNow, err); err != nil || rowops.HasNull(was) || rowops.HasNull(own) || rowops.EqualValues(was, now) {
		return err
	}
	children, err := p.sides[Theirs].childrenOf(ctx, reference{link, own})
	for i := 0; i < len(children) && err == nil; i++ {
		var stays bool
		if stays, err = p.isLeftAsInBase(ctx, link, theirs, children[i]); !stays && err == nil {
			err = p.takeChild(ctx, reference{link, was}, now, children[i])
		}
	}
	return err
}

// isLeftAsInBase reports whether a child had their parent in the base already, and theirs has written nothing else in it.
// So is a row that is its own parent, which is put with that.
func (p *parting) isLeftAsInBase(ctx context.Context, link *table.Link, parent, child rowops.Row) (bool, error) {
	if link.Child == link.Target && child.Is(parent.ID()) {
		return true, nil
	}
	oldParent, errParent := p.rowThen(ctx, p.sides[Base], link.Target, parent)
	old, errOld := p.rowThen(ctx, p.sides[Base], link.Child, child)
	_, values, err := rowops.TargetsOf(link, rowops.Change{Now: oldParent})
	if err := errors.Join(errParent, errOld, err); err != nil || values == nil || !(reference{link, values}).isOf(old) {
		return false, err
	}
	written := slices.DeleteFunc(rowops.CellColumns(link.Child), func(i int) bool { return p.refers(link.Child, i) })
	edited, err := withColumnsOf(link.Child, rowops.Change{Was: old, Now: child}, written)
	return table.SameCells(old.Data, edited.Data), err
}

// takeChild is takeChildren for one. If both sides have added it, and its parent is part of its key, it is two rows too.
func (p *parting) takeChild(ctx context.Context, from reference, to []value.Value, theirs rowops.Row) error {
	l := from.link.Child
	follow := func(row rowops.Row) (rowops.Row, error) { return rowops.WithReference(from.link, row, to) }
	row, err := p.rowNow(ctx, p.sides[Theirs], l, theirs)
	if err != nil {
		return err
	}
	ours, errOurs := p.rowThen(ctx, p.sides[Ours], l, row)
	base, errBase := p.rowThen(ctx, p.sides[Base], l, row)
	clashes, errClashes := p.clashes(from, theirs, row)
	moved, errMoved := row, error(nil)
	if from.isOf(row) {
		moved, errMoved = follow(row)
	}
	switch err := errors.Join(errOurs, errBase, errClashes, errMoved); {
	case err != nil:
		return err
	case from.isOf(ours) && base.Data == nil && !bytes.Equal(moved.Key, row.Key):
		return p.split(ctx, l, row, follow)
	case clashes:
		return refuse("in %s, the row with %s hangs on this row, and clashes too: settle that first", l.Name, l.DescribeKey(theirs.Key))
	case !from.isOf(row):
		return nil
	}
	if isTheirs, err := isTheirsAlone(from, [3]rowops.Row{base, ours, theirs}, row); !isTheirs {
		return err
	}
	p.all = append(p.all, &placement{table: l, Change: rowops.Change{Was: row, Now: moved}})
	return nil
}

// clashes reports whether one of their children has a conflict row, under their key for it or the one that it has by now.
func (p *parting) clashes(parent reference, theirs, now rowops.Row) (bool, error) {
	name := parent.link.Child.Name
	merged, errMerged := rowops.WithReference(parent.link, theirs, parent.values)
	there, errThere := hasPrefix(p.conflicts.IDs(), record.RowPlace(name, theirs.Key))
	here, errHere := hasPrefix(p.conflicts.IDs(), record.RowPlace(name, firstOf(now, merged).Key))
	return there || here, errors.Join(errMerged, errThere, errHere)
}

// isTheirsAlone reports whether a child that theirs has under a parent is not ours too. If both added it, its answer has said whose it is.
func isTheirsAlone(parent reference, sides [3]rowops.Row, now rowops.Row) (bool, error) {
	if !parent.isOf(sides[Ours]) {
		return true, nil
	}
	asOurs, asTheirs := table.SameCells(now.Data, sides[Ours].Data), table.SameCells(now.Data, sides[Theirs].Data)
	if sides[Base].Data != nil || asOurs == asTheirs {
		l := parent.link.Child
		return false, refuse("both sides have the row of %s with %s on this row, so it isn't clear whose that is: settle this with SQL", l.Name, l.DescribeKey(now.Key))
	}
	return asTheirs, nil
}

// isOf reports whether a row is there, and has the reference.
func (r reference) isOf(child rowops.Row) bool {
	values, _ := rowops.Decode(r.link.Child, child.Key, child.Data) // one that can't be read is refused when it is put
	return values != nil && r.link.AsParent(rowops.Pick(values, r.link.ChildColumns)) == r.link.AsParent(r.values)
}
