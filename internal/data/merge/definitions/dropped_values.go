package definitions

import (
	"context"
	"errors"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A Drop is a table just before a commit dropped one of its columns, and as far as the other side has heard of that.
type Drop struct {
	Last, Shared table.Table
	// Echoes are the same for each line of work that lost the column by a merge.
	Echoes []Drop
}

// undrop gives a side's rows their values again in the columns that it dropped: the base's, and what was written there since.
func (in Input) undrop(ctx context.Context, p *Table, side Side, rows tree.Tree, dropped []int) (tree.Tree, error) {
	moves, err := in.Moves(ctx, p, side)
	if err != nil {
		return rows, err
	}
	base, err := rowops.Rearranged(ctx, p.Materialized[Base], moves)
	if err == nil {
		rows, err = rowops.CopyColumns(ctx, table.Table{Layout: p.Layout, Rows: rows}, base, dropped, nil)
	}
	if err != nil {
		return rows, err
	}
	for _, i := range dropped {
		drops, err := in.Drops(ctx, p, side, p.Columns[i].Sides[Base])
		for n := 0; n < len(drops) && err == nil; n++ {
			rows, err = in.withDroppedValues(ctx, p, rows, i, drops[n], nil)
		}
		for n := 0; n < len(drops) && err == nil; n++ {
			rows, err = in.withoutUndoneValues(ctx, p, rows, i, drops[n])
		}
		if err != nil {
			return rows, err
		}
	}
	return rows, nil
}

// withDroppedValues returns some rows with what only the dropping side had in column i. A test, unless it is nil, picks the changes.
func (in Input) withDroppedValues(ctx context.Context, p *Table, rows tree.Tree, i int, drop Drop, test func(was, now *table.Row) (bool, error)) (tree.Tree, error) {
	shared, errShared := in.linedUp(ctx, p, drop.Shared, rows)
	last, err := in.linedUp(ctx, p, drop.Last, rows)
	if err := errors.Join(errShared, err); err != nil {
		return rows, err
	}
	edited := rows.Edit()
	reader := rowops.NewChangeReader(p.Layout)
	for change, err := range tree.Diff(shared, last) {
		was, now, err := reader.Read(change, err)
		passes := true
		if test != nil && err == nil {
			passes, err = test(was, now)
		}
		if err != nil {
			return rows, err
		}
		if !passes || !rowops.Wrote(was, now, i) && (now == nil || was.ID().Is(now.ID())) {
			continue
		}
		row := rowops.Row{Key: change.Key}
		if row.Data, _, err = rows.Get(row.Key); row.Data != nil {
			row.Data, err = rowops.WithCell(p.Layout, row, i, now.Column(i))
		}
		if row.Data != nil && err == nil {
			err = edited.Put(row.Key, row.Data)
		}
		if err != nil {
			return rows, err
		}
	}
	return edited.Flush(ctx)
}

// withoutUndoneValues returns some rows without the edits of column i that a drop had not heard of, and that an echo had
// taken back. Such a cell was as the drop found it, so the two merged.
func (in Input) withoutUndoneValues(ctx context.Context, p *Table, rows tree.Tree, i int, drop Drop) (tree.Tree, error) {
	if len(drop.Echoes) == 0 {
		return rows, nil
	}
	found, err := in.linedUp(ctx, p, drop.Last, rows)
	for n := 0; n < len(drop.Echoes) && err == nil; n++ {
		rows, err = in.withDroppedValues(ctx, p, rows, i, drop.Echoes[n], func(was, now *table.Row) (bool, error) {
			isStale, errStale := hasCell(p.Layout, rows, was, i)
			isAsFound, err := hasCell(p.Layout, found, now, i)
			return isStale && isAsFound, errors.Join(errStale, err)
		})
	}
	return rows, err
}

// hasCell reports whether some rows have a row, which may be nil, with the same cell in column i.
func hasCell(l *table.Layout, rows tree.Tree, row *table.Row, i int) (bool, error) {
	if row == nil {
		return false, nil
	}
	data, _, err := rows.Get(row.Key())
	if data == nil || err != nil {
		return false, err
	}
	own := l.NewRow()
	if err := own.Reset(row.Key(), data); err != nil {
		return false, err
	}
	return own.ID().Is(row.ID()) && own.Column(i).Equal(row.Column(i)), nil
}

// linedUp returns an earlier version's rows in the merged layout, under the keys that they have among some later ones.
// It returns none if they can't have such keys.
func (in Input) linedUp(ctx context.Context, p *Table, earlier table.Table, later tree.Tree) (tree.Tree, error) {
	if earlier.Layout == nil {
		return rowops.EmptyTree(in.Env), nil
	}
	rows, err := in.Env.Convert(ctx, in.Env.NewMergeConverter(earlier.Layout, p.Layout), earlier.Rows)
	if errors.Is(err, table.ErrRekey) {
		return rowops.EmptyTree(in.Env), nil
	} else if err != nil {
		return rows, err
	}
	moves, err := table.KeyChangesIn(tree.Diff(rows, later))
	if err != nil {
		return rows, err
	}
	return rowops.Rearranged(ctx, rows, moves)
}
