package merge

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// A side that copies a row to another table and deletes it has moved it. If the other side has deleted the row, the two
// don't agree: it would live on in the copy. So the row and its copy are a tangle.

// clashArchived finds the rows of this table that one side has moved so, and the other has deleted.
func (r *rowMerger) clashArchived(ctx context.Context, mover Side) error {
	if !r.seen.Removals || r.joining || r.plan.Sides[Base] == nil {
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

// clashCopiesIn pairs the rows that both sides have deleted with the mover's new rows in one table.
func (r *rowMerger) clashCopiesIn(ctx context.Context, archive *tablePlan, mover Side) error {
	deleted, err := r.deletedByBoth(ctx, mover)
	if len(deleted) == 0 || err != nil {
		return err
	}
	columns, err := r.tellingColumns(ctx, archive, mover)
	if len(columns) == 0 || err != nil {
		return err
	}
	others, errOthers := r.copiesAmong(ctx, archive, mover.Other(), deleted, columns)
	copies, err := r.copiesAmong(ctx, archive, mover, deleted, columns)
	err = errors.Join(errOthers, err)
	for n := 0; n < len(deleted) && err == nil; n++ {
		if copies[n].Data != nil && others[n].Data == nil { // a row that both have moved is no clash
			err = r.clashCopy(deleted[n], archive, copies[n], mover)
		}
	}
	return err
}

// deletedByBoth returns the base's rows that neither side has.
func (r *rowMerger) deletedByBoth(ctx context.Context, mover Side) (rows []rowops.Row, err error) {
	deleted := map[string]bool{}
	for _, side := range [...]Side{mover.Other(), mover} {
		changes, err := r.mergedChanges(ctx, r.plan, side)
		if err != nil {
			return nil, err
		}
		for c, err := range table.DiffByID(changes) {
			switch {
			case err != nil:
				return nil, err
			case c.New != nil:
			case side != mover:
				deleted[string(c.OldKey)] = true
			case deleted[string(c.OldKey)]:
				rows = append(rows, rowops.Row{Key: bytes.Clone(c.OldKey), Data: slices.Clone(c.Old)})
			}
		}
	}
	return rows, nil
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

// clashCopy makes a tangle of a deleted row and its copy, unless either has a conflict already.
func (r *rowMerger) clashCopy(row rowops.Row, archive *tablePlan, copied rowops.Row, mover Side) error {
	for _, place := range [][]byte{record.RowPlace(r.rows.Name, row.Key), record.RowPlace(archive.Layout.Name, copied.Key)} {
		for _, err := range r.found.All(place) {
			return err
		}
	}
	rows, err := r.merged.Table(archive.Layout.Name)
	if err != nil {
		return err
	}
	members := []record.Member{{Table: r.rows.Layout}, {Table: rows.Layout}}
	members[0].Sides[Base] = row
	members[1].Sides[mover] = copied
	c, err := record.ForTangle(r.rows.Layout, row.Key, members)
	if err == nil {
		err = r.clash(c)
	}
	if mover == Ours || err != nil {
		return err
	}
	archive.rewritten = true
	return rows.Carry(copied.Key, nil) // the tables hold ours meanwhile
}
