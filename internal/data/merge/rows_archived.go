package merge

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A side that copies a row to another table and deletes it has moved it. If the other side has deleted or edited the row,
// it would live on as it was in the copy. So the row and its copy are a tangle. The same goes for a cell that the copying
// side has reset, and to which the other side has given that very value.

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
	columns, err := r.tellingColumns(ctx, archive, mover)
	if len(columns) == 0 || err != nil {
		return err
	}
	others, errOthers := r.copiesAmong(ctx, archive, mover.Other(), rows, columns)
	copies, err := r.copiesAmong(ctx, archive, mover, rows, columns)
	err = errors.Join(errOthers, err)
	for n := 0; n < len(rows) && err == nil; n++ {
		if copies[n].Data == nil || others[n].Data != nil { // a row that both have moved is no clash
			continue
		}
		members := []record.Member{{Table: r.plan.Layout}, {Table: archive.Layout}}
		members[0].Sides[Base] = rows[n]
		members[1].Sides[mover] = copies[n]
		if len(cells[n]) > 0 {
			err = r.editCopy(&members[0], &members[1], cells[n], mover)
		}
		if err == nil && !tree.SameValue(members[1].Sides[Ours].Data, members[1].Sides[Theirs].Data) {
			err = r.clashCopy(members, archive, mover)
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
		if at < 0 || copied.Table.InKey(at) || !slices.Contains(columns, i) {
			continue
		}
		fitted, _ := copied.Table.Columns[at].Type.Coerce(values[i]) // what doesn't fit is shown as NULL
		if edited.Data, err = rowops.WithCell(copied.Table, *edited, at, fitted); err != nil {
			return err
		}
	}
	return nil
}

// positionsIn returns where an archive has each column of a table, or -1. If it has as many, one with another name is in its old place.
func positionsIn(archive, l *table.Layout) []int {
	positions := table.MatchColumns(archive, l)
	for i := range positions {
		if positions[i] < 0 && len(archive.Columns) == len(l.Columns) && !slices.Contains(positions, i) {
			positions[i] = i
		}
	}
	return positions
}

// tellingColumns returns the columns by which to look for a row's copy: its key or, if the copies have other keys, the rest.
// There are none if the archive lacks most of the columns.
func (r *rowMerger) tellingColumns(ctx context.Context, archive *tablePlan, mover Side) ([]int, error) {
	l := r.plan.Layout
	positions := positionsIn(archive.Layout, l)
	isMissing := func(i int) bool { return positions[i] < 0 }
	key := slices.DeleteFunc(slices.Clone(l.KeyColumns), isMissing)
	rest := slices.DeleteFunc(rowops.CellColumns(l), isMissing)
	switch {
	case 2*(len(key)+len(rest)) < len(l.Columns):
		return nil, nil
	case len(key) == 0 || len(key) < len(l.KeyColumns):
		return append(key, rest...), nil
	case !rowops.HasMadeUpKey(l):
		return key, nil
	}
	if kept, err := r.keptKeys(ctx, archive, mover); kept || err != nil {
		return key, err
	}
	return rest, nil
}

// keptKeys reports whether any of the mover's new rows in an archive has the key of a row that it has changed here.
func (r *rowMerger) keptKeys(ctx context.Context, archive *tablePlan, mover Side) (bool, error) {
	changes, err := r.mergedChanges(ctx, r.plan, mover)
	if err != nil {
		return false, err
	}
	var keys []rowops.Row
	for c, err := range changes {
		if err != nil {
			return false, err
		}
		keys = append(keys, rowops.Row{Key: bytes.Clone(c.Key), Data: []byte{}})
	}
	copies, err := r.copiesAmong(ctx, archive, mover, keys, r.plan.Layout.KeyColumns)
	return slices.ContainsFunc(copies, func(row rowops.Row) bool { return row.Data != nil }), err
}

// copiesAmong returns, for each of some rows, a side's new row in an archive that has its values in some columns, or none.
func (r *rowMerger) copiesAmong(ctx context.Context, archive *tablePlan, side Side, rows []rowops.Row, columns []int) ([]rowops.Row, error) {
	copies := make([]rowops.Row, len(rows))
	sought := map[string][]int{}
	for n, row := range rows {
		text, err := textOf(r.plan.Layout, row, columns)
		if err != nil {
			return nil, err
		}
		sought[text] = append(sought[text], n)
	}
	changes, err := r.mergedChanges(ctx, archive, side)
	if err != nil {
		return nil, err
	}
	positions := rowops.Pick(positionsIn(archive.Layout, r.plan.Layout), columns)
	for c, err := range table.DiffByID(changes) {
		var text string
		if err == nil && c.Old == nil {
			text, err = textOf(archive.Layout, rowops.Row{Key: c.NewKey, Data: c.New}, positions)
		}
		if err != nil {
			return nil, err
		}
		if waiting := sought[text]; len(waiting) > 0 {
			copies[waiting[0]] = rowops.Row{Key: bytes.Clone(c.NewKey), Data: slices.Clone(c.New)}
			sought[text] = waiting[1:]
		}
	}
	return copies, nil
}

// textOf returns some of a row's values in a form that leaves their types out.
func textOf(l *table.Layout, row rowops.Row, columns []int) (string, error) {
	values, err := rowops.Decode(l, row.Key, row.Data)
	if err != nil {
		return "", err
	}
	var text []byte
	for _, v := range rowops.Pick(values, columns) {
		text = append(v.AppendText(text), 0)
	}
	return string(text), nil
}

// clashCopy makes a tangle of a row and its copy, in place of the row's delete conflict. Any other conflict of theirs stands instead.
func (r *rowMerger) clashCopy(members []record.Member, archive *tablePlan, mover Side) error {
	key, copyKey := members[0].Sides[Base].Key, members[1].Sides[mover].Key
	for _, err := range r.found.All(record.RowPlace(archive.Layout.Name, copyKey)) {
		return err
	}
	for c, err := range r.found.All(record.RowPlace(r.rows.Name, key)) {
		if err != nil || c.Kind != record.Delete || c.Source != len(r.sources) || c.Sides[mover].Data != nil {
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
