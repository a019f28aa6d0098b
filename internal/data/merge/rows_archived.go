package merge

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

// A side that copies a row to another table and deletes it has moved it. If the other side has deleted or edited the row,
// it would live on as it was in the copy. So the row and its copy are a tangle. The same goes for a cell that the copying
// side has emptied, and to which the other side has given that very value.

// clashArchived finds the rows of this table that one side has moved so, and the other has changed.
func (r *rowMerger) clashArchived(ctx context.Context, mover Side) error {
	if len(r.seen.Contested) == 0 || r.joining || r.plan.Sides[Base] == nil {
		return nil
	}
	copies, err := r.copiesOf(r.plan.Sides[Base].ID, mover)
	if len(copies) == 0 || err != nil {
		return err
	}
	for _, archive := range r.plans {
		l := archive.Sides[mover]
		if l == nil || !slices.Contains(copies, l.ID) || archive.Unmatched || archive == r.plan {
			continue
		}
		if err := r.clashCopiesIn(ctx, archive, mover); err != nil {
			return err
		}
	}
	return nil
}

// clashCopiesIn pairs the rows that both sides have changed with the mover's new rows in one table.
func (r *rowMerger) clashCopiesIn(ctx context.Context, archive *tablePlan, mover Side) error {
	rows, cells, err := r.changedByBoth(ctx, mover)
	if len(rows) == 0 || err != nil {
		return err
	}
	isChild := r.isChildTable(archive.Layout)
	copies, err := r.findCopies(ctx, archive, mover, rows)
	for n := 0; n < len(copies) && err == nil; n++ {
		if isChild && len(cells[n]) == 0 {
			copies[n] = copies[n].amongChildren()
		}
		if len(copies[n].rows) > 0 {
			err = r.clashMove(rows[n], cells[n], copies[n], archive, mover)
		}
	}
	return err
}

// amongChildren returns those that count in a child table, whose rows may resemble a deleted parent by chance.
func (c rowCopies) amongChildren() rowCopies {
	if !c.isCertain || !c.isWhole {
		return rowCopies{}
	}
	c.isCertain = c.isAtOnce
	return c
}

// isChildTable reports whether another table refers to this one, other than by a column that it has copied.
func (r *rowMerger) isChildTable(other *table.Layout) bool {
	isOwn := func(i int) bool {
		at := r.plan.Layout.Position(other.Columns[i].Name)
		return at < 0 || r.plan.Layout.InKey(at)
	}
	return slices.ContainsFunc(r.merged.Catalog().Links(), func(link *table.Link) bool {
		isToThis := link.Broken == nil && link.Child.ID == other.ID && link.Target.ID == r.plan.Layout.ID
		return isToThis && slices.ContainsFunc(link.ChildColumns, isOwn)
	})
}

// clashMove makes the tangle of one row. An answer changes the archive only if the copy is certain.
func (r *rowMerger) clashMove(row rowops.Row, emptied []int, copies rowCopies, archive *tablePlan, mover Side) error {
	members := []record.Member{{Table: r.plan.Layout}}
	members[0].Sides[Base] = row
	for _, copied := range copies.rows {
		m := record.Member{Table: archive.Layout}
		m.Sides[mover] = copied
		if len(emptied) > 0 {
			if err := r.editCopy(&members[0], &m, emptied, mover); err != nil {
				return err
			}
		}
		if tree.SameValue(m.Sides[Ours].Data, m.Sides[Theirs].Data) {
			continue
		}
		if !copies.isCertain {
			m.Sides[mover.Other()] = copied
		}
		members = append(members, m)
	}
	if len(members) == 1 {
		return nil
	}
	return r.clashCopy(members, copies.isCertain && copies.isMove, archive, mover)
}

// changedByBoth returns the base's rows that the other side has changed, and the mover has deleted or edited alike. For the
// latter it has the columns in which they agree.
func (r *rowMerger) changedByBoth(ctx context.Context, mover Side) (rows []rowops.Row, cells [][]int, err error) {
	others := map[string][]byte{}
	for _, side := range [...]Side{mover.Other(), mover} {
		changes, err := r.mergedChanges(ctx, r.plan, side)
		if err != nil {
			return nil, nil, err
		}
		for c, err := range table.DiffByID(changes) {
			other, isShared := others[string(c.OldKey)]
			var columns []int
			if isShared && err == nil {
				columns, err = r.editedAlike(c, other)
			}
			switch {
			case err != nil:
				return nil, nil, err
			case side != mover && c.Old != nil:
				others[string(c.OldKey)] = slices.Clone(c.New)
			case len(columns) > 0 || isShared && c.New == nil:
				rows = append(rows, rowops.Row{Key: bytes.Clone(c.OldKey), Data: slices.Clone(c.Old)})
				cells = append(cells, columns)
			}
		}
	}
	return rows, cells, nil
}

// editedAlike returns the columns to which a change gives the values that some other cells have.
func (r *rowMerger) editedAlike(c table.RowChange, other []byte) ([]int, error) {
	was, errWas := rowops.Decode(r.plan.Layout, c.OldKey, c.Old)
	now, errNow := rowops.Decode(r.plan.Layout, c.OldKey, c.New)
	theirs, err := rowops.Decode(r.plan.Layout, c.OldKey, other)
	if err := errors.Join(errWas, errNow, err); now == nil || theirs == nil || err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(r.cells), func(i int) bool {
		return now[i].Equal(was[i]) || rowops.IsUnknown(was[i]) || !now[i].Equal(theirs[i])
	}), nil
}

// editCopy fills in the sides of a row that stays, and of its copy. The side that is not the mover has the copy with its edits.
func (r *rowMerger) editCopy(original, copied *record.Member, columns []int, mover Side) (err error) {
	merged := rowops.Row{Key: original.Sides[Base].Key}
	if merged.Data, err = r.rows.Get(merged.Key); err != nil {
		return err
	}
	original.Sides[Ours] = merged
	original.Sides[Theirs] = merged
	edited := &copied.Sides[mover.Other()]
	*edited = copied.Sides[mover]
	values, err := rowops.Decode(original.Table, merged.Key, merged.Data)
	if !table.SameID(original.Sides[Base].Data, merged.Data) || err != nil {
		return err
	}
	for i, at := range positionsIn(copied.Table, original.Table) {
		if at < 0 || copied.Table.InKey(at) || !slices.Contains(columns, i) || !isEmptied(&original.Table.Columns[i], values[i]) {
			continue
		}
		fitted, _ := copied.Table.Columns[at].Type.Coerce(values[i]) // what doesn't fit is shown as NULL
		if edited.Data, err = rowops.WithCell(copied.Table, *edited, at, fitted); err != nil {
			return err
		}
	}
	return nil
}

// isEmptied reports whether a value is NULL, zero or its column's default.
func isEmptied(c *table.Column, v value.Value) bool {
	zero, _ := c.Type.Coerce(value.Int(0)) // NULL, if the type has none
	return v.IsNull() || v.Equal(zero) || v.Equal(rowops.DecodeCell(c.Fill))
}

// clashCopy makes a tangle of a row and its copies. Any conflict that they have stands instead, except the delete conflict
// of a row that has surely moved.
func (r *rowMerger) clashCopy(members []record.Member, hasMoved bool, archive *tablePlan, mover Side) error {
	key, copyKey := members[0].Sides[Base].Key, members[1].Sides[mover].Key
	for _, m := range members[1:] {
		for _, err := range r.found.All(record.RowPlace(archive.Layout.Name, m.Sides[mover].Key)) {
			return err
		}
	}
	for c, err := range r.found.All(record.RowPlace(r.rows.Name, key)) {
		if err != nil || !hasMoved || c.Kind != record.Delete || c.Source != len(r.sources) || c.Sides[mover].Data != nil {
			return err
		}
		members[0].Sides = c.Sides
		if err := r.found.Remove(c); err != nil {
			return err
		}
		break
	}
	rows, errRows := r.merged.Table(archive.Layout.Name)
	c, err := record.ForTangle(r.plan.Layout, key, members)
	if err := errors.Join(errRows, err); err != nil {
		return err
	}
	if err := r.clash(c); mover == Ours || err != nil {
		return err
	}
	archive.rewritten = true
	return rows.Carry(copyKey, members[1].Sides[Ours].Data) // the tables hold ours meanwhile
}
