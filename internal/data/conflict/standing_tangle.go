package conflict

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

func (o *Open) standingTangle(ctx context.Context, c *record.Conflict) (stands rowops.Row, overtaken bool, err error) {
	members := slices.Clone(c.Members)
	ours := idsOn(members, Ours)
	lostCopy := map[*table.Layout]bool{} // has each table that has lost a row of ours, and says if a query had made any
	for n, m := range members {
		if sharesID(m, Ours, ours) {
			continue
		}
		row, differs, err := o.standingRow(ctx, m)
		if err != nil {
			return stands, false, err
		}
		if differs && row.Data == nil {
			lostCopy[m.Table] = lostCopy[m.Table] || m.Sides[Ours].ID().ByQuery()
		}
		if differs {
			members[n].Sides[Ours] = row
			overtaken = true
		}
	}
	if !overtaken {
		return stands, false, nil
	}
	for l, wasCopy := range lostCopy {
		if members, err = o.withStandIns(ctx, members, l, wasCopy); err != nil {
			return stands, false, err
		}
	}
	now, err := record.ForTangle(c.Table, c.Key, members)
	if err != nil {
		return stands, false, err
	}
	return now.Sides[Ours], true, nil
}

// withStandIns adds to ours the new rows of a table that may stand for one that it has lost. Nothing says which row a
// query has copied. So they are all that a query made or, if the lost row was such a copy, all.
func (o *Open) withStandIns(ctx context.Context, members []record.Member, l *table.Layout, lostCopy bool) ([]record.Member, error) {
	rows, err := o.newcomersTo(ctx, l)
	known := idsOn(members, Ours)
	var added []record.Member
	for _, row := range rows {
		id := row.ID()
		if (lostCopy || id.ByQuery()) && !slices.ContainsFunc(known[rowName{l.ID, id.First}], id.Is) {
			added = append(added, record.Member{Table: l, Sides: [3]rowops.Row{Ours: row}})
		}
	}
	end := len(members)
	for members[end-1].Table != l {
		end--
	}
	return slices.Insert(members, end, added...), err
}

// newcomersTo returns the rows that a table has gained by edits, by answers, or in the turns.
func (o *Open) newcomersTo(ctx context.Context, l *table.Layout) ([]rowops.Row, error) {
	rows, isKnown := o.newcomers[l.ID]
	if isKnown {
		return rows, nil
	}
	start := o.openedVersion()
	if o.InTurn {
		start = o.Ours
	}
	from, err := o.reader(ctx, start)
	if err != nil {
		return nil, err
	}
	then, errThen := from.keyedLike(ctx, l)
	now, errNow := rowops.TreeOf(ctx, o.editor, l.Name)
	if err := errors.Join(errThen, errNow); err != nil {
		return nil, err
	}
	for c, err := range table.DiffByID(tree.Diff(then, now)) {
		if err != nil {
			return nil, err
		}
		if c.Old == nil {
			rows = append(rows, rowops.Row{Key: bytes.Clone(c.NewKey), Data: bytes.Clone(c.New)})
		}
	}
	o.newcomers[l.ID] = rows
	return rows, nil
}
