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
	filled, err := r.copiesOf(r.plan.Sides[Base].ID, mover)
	archives := slices.DeleteFunc(slices.Clone(r.plans), func(p *tablePlan) bool {
		return p.Sides[mover] == nil || !slices.Contains(filled, p.Sides[mover].ID) || p.Unmatched || p == r.plan
	})
	if len(archives) == 0 || err != nil {
		return err
	}
	rows, cells, err := r.changedByBoth(ctx, mover)
	if len(rows) == 0 || err != nil {
		return err
	}
	places, err := r.copiesInAll(ctx, archives, mover, rows, cells)
	for n := 0; n < len(rows) && err == nil; n++ {
		err = r.clashCopies(rows[n], cells[n], places[n], mover)
	}
	return err
}

// copiesInAll returns the possible copies of each row that changedByBoth has found, for each table that has any.
func (r *rowMerger) copiesInAll(ctx context.Context, archives []*tablePlan, mover Side, rows []rowops.Row, cells [][]int) ([][]rowCopies, error) {
	places := make([][]rowCopies, len(rows))
	for _, archive := range archives {
		copies, err := r.findCopies(ctx, archive, mover, rows)
		if err != nil {
			return nil, err
		}
		isChild := r.isChildTable(archive.Layout)
		isOwned := hasParentInKey(r.merged.Catalog(), archive.Layout)
		for n, c := range copies {
			if isChild && len(cells[n]) == 0 {
				c = c.amongChildren(r.plan.Layout, isOwned)
			}
			if len(c.rows) > 0 {
				c.archive = archive
				places[n] = append(places[n], c)
			}
		}
	}
	return places, nil
}

// amongChildren returns those that count in a child table, whose rows may resemble a deleted parent by chance. They must
// have its key. Every table has the same numbers, so such a key says little. Nor does a name that is only unique under one
// parent, in a row that was made after the deletion. isOwned says that the child's key has its parent in it.
func (c rowCopies) amongChildren(parent *table.Layout, isOwned bool) rowCopies {
	isNumbered := len(parent.KeyColumns) == 1 && parent.Columns[parent.KeyColumns[0]].Type.Kind == value.KindInteger
	keySaysLittle := isNumbered || isOwned && c.isLate
	if !c.hasKey || keySaysLittle && !c.hadValues {
		return rowCopies{}
	}
	c.isDoubted = !c.isMove || isNumbered && !c.isAtOnce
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

// clashCopies makes the tangle of one row, with its copies in all tables. Any conflict that the row has stands instead,
// except the delete conflict of a row that has moved.
func (r *rowMerger) clashCopies(row rowops.Row, emptied []int, places []rowCopies, mover Side) error {
	original := record.Member{Table: r.plan.Layout}
	original.Sides[Base] = row
	var replaced *record.Conflict
	for c, err := range r.found.All(record.RowPlace(r.rows.Name, row.Key)) {
		if err != nil || c.Kind != record.Delete || c.Source != len(r.sources) || c.Sides[mover].Data != nil {
			return err
		}
		original.Sides = c.Sides
		places = movesAmong(places)
		replaced = c
		break
	}
	var copies []record.Member
	for _, place := range places {
		members, err := r.membersIn(place, &original, emptied, mover)
		if err == nil && mover == Theirs {
			err = r.putOurCopies(place.archive, members)
		}
		if err != nil {
			return err
		}
		copies = append(copies, members...)
	}
	if len(copies) == 0 {
		return nil
	}
	c, err := record.ForTangle(r.plan.Layout, row.Key, slices.Insert(copies, 0, original))
	if err == nil && replaced != nil {
		err = r.found.Remove(replaced)
	}
	if err != nil {
		return err
	}
	c.Subject = record.CopiedRow
	return r.clash(c)
}

// movesAmong returns the copies that may be the row itself, which has moved, or none if no such copy is exact. A whole one
// from the commit that deleted the row makes backups of the others, unless that commit may have made a backup itself.
// If several tables are left, all are doubted.
func movesAmong(places []rowCopies) []rowCopies {
	isWholeAtOnce := func(c rowCopies) bool { return c.isAtOnce && c.hasAllColumns }
	isKnown := slices.ContainsFunc(places, func(c rowCopies) bool { return isWholeAtOnce(c) && !c.isAmongMore })
	places = slices.DeleteFunc(places, func(c rowCopies) bool { return !c.isMove || isKnown && !isWholeAtOnce(c) })
	if !slices.ContainsFunc(places, func(c rowCopies) bool { return c.isExact }) {
		return nil
	}
	for n := range places {
		places[n].isDoubted = places[n].isDoubted || len(places) > 1
	}
	return places
}

// membersIn returns the sides of a row's copies in one table, or none if one of them has a conflict already. An answer
// changes only a copy that is exact and not doubted.
func (r *rowMerger) membersIn(copies rowCopies, original *record.Member, emptied []int, mover Side) (members []record.Member, _ error) {
	for _, copied := range copies.rows {
		m := record.Member{Table: copies.archive.Layout}
		m.Sides[mover] = copied
		if len(emptied) > 0 {
			if err := r.editCopy(original, &m, emptied, mover); err != nil {
				return nil, err
			}
		}
		if tree.SameValue(m.Sides[Ours].Data, m.Sides[Theirs].Data) {
			continue
		}
		for _, err := range r.found.All(record.RowPlace(m.Table.Name, copied.Key)) {
			return nil, err
		}
		if !copies.isExact || copies.isDoubted {
			m.Sides[mover.Other()] = copied
		}
		members = append(members, m)
	}
	return members, nil
}

// putOurCopies gives an archive our side of the copies that they have made, since the tables hold ours until an answer.
func (r *rowMerger) putOurCopies(archive *tablePlan, members []record.Member) error {
	rows, err := r.merged.Table(archive.Layout.Name)
	for _, m := range members {
		if err == nil && !tree.SameValue(m.Sides[Ours].Data, m.Sides[Theirs].Data) {
			archive.rewritten = true
			err = rows.Carry(m.Sides[Theirs].Key, m.Sides[Ours].Data)
		}
	}
	return err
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
