package bases

import (
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
	"tabletrail/internal/storage/wire"
)

// The first commit of a split stands for the base of the rows that wait. No commit can hold a cell that equals nothing,
// so where that base had one, the commit only says so. As a base it then has those cells unknown, and as a side it has
// not changed them.

// UnknownCells are some cells of one row. If the commit lacks the row, all of it is unknown.
type UnknownCells struct {
	Table   string
	Key     []byte
	Columns []int
}

// SaveUnknownCells returns the root for history.Holding's Unknown.
func SaveUnknownCells(ctx context.Context, env *table.Env, rows []UnknownCells) (chunk.Hash, error) {
	entries := rowops.EmptyTree(env).Edit()
	for _, row := range rows {
		var w wire.Writer
		w.Text(row.Table)
		w.Text(string(row.Key))
		for _, i := range row.Columns {
			w.Count(i)
		}
		if err := entries.Put(record.RowPlace(row.Table, row.Key), w); err != nil {
			return chunk.Hash{}, err
		}
	}
	saved, err := entries.Flush(ctx)
	return saved.Root(), err
}

func hasUnknownCells(c *history.Commit) bool {
	h := c.Holding()
	return h != nil && !h.Waits && !h.Unknown.IsZero()
}

// eachUnknown visits the unknown cells that a commit records, with their table in an editor of the commit's own tables.
func eachUnknown(c *history.Commit, own *table.Editor, visit func(*table.Rows, UnknownCells) error) error {
	for entry, err := range tree.Diff(rowops.EmptyTree(own.Env()), own.Env().Trees.Open(c.Holding().Unknown)) {
		if err != nil {
			return err
		}
		r := wire.NewReader(entry.New)
		row := UnknownCells{Table: r.Text(), Key: []byte(r.Text())}
		rows, err := own.Table(row.Table)
		if err != nil {
			return err
		}
		for r.More() {
			row.Columns = append(row.Columns, r.Below(len(rows.Columns)))
		}
		if err := r.End("a list of unknown cells"); err != nil {
			return err
		}
		if err := visit(rows, row); err != nil {
			return err
		}
	}
	return nil
}

// Of returns a commit as the base of a merge.
func Of(ctx context.Context, g *history.Graph, c *history.Commit) (Version, error) {
	return withUnknownCellsOf(ctx, g, c, Version{Commit: c})
}

// withUnknownCellsOf returns a base in which the cells that a commit lists are unknown. The commit is the base, or one of
// those that were merged into it: another of them may have the backlog's value, which must not count as the old one.
func withUnknownCellsOf(ctx context.Context, g *history.Graph, c *history.Commit, base Version) (Version, error) {
	if !hasUnknownCells(c) {
		return base, nil
	}
	data, err := editUnknown(ctx, g, c, base, func(_, rows *table.Rows, sources []int, row UnknownCells) error {
		cells, err := rows.Get(row.Key)
		if cells == nil && err == nil {
			return rows.Set(row.Key, rowops.UnknownRow(rows.Layout))
		}
		unlisted := func(i int) bool { return !slices.Contains(row.Columns, sources[i]) }
		return cmp.Or(err, rowops.MarkUnknown(rows, row.Key, slices.DeleteFunc(rowops.CellColumns(rows.Layout), unlisted)))
	})
	base.HasUnknownCells = true
	base.Data = &data
	return base, err
}

// editUnknown returns a base's tables after an edit of each row in which a commit lists unknown cells. edit gets the
// table in the commit and in the base, and for each column of the latter its position in the former.
func editUnknown(ctx context.Context, g *history.Graph, c *history.Commit, base Version,
	edit func(own, rows *table.Rows, sources []int, row UnknownCells) error) (table.Snapshot, error) {
	own, err := g.Snapshot(ctx, c)
	if err != nil {
		return own, err
	}
	data, err := base.Snapshot(ctx, g)
	if err != nil {
		return data, err
	}
	e := data.Edit()
	toBase := rowops.NewConverters(e.Catalog())
	err = eachUnknown(c, own.Edit(), func(own *table.Rows, row UnknownCells) error {
		to := toBase.From(own.Layout)
		if to == nil || !to.SameKeys() {
			return nil
		}
		rows, err := e.Table(to.To.Name)
		if err != nil {
			return err
		}
		return edit(own, rows, to.Sources, row)
	})
	if err != nil {
		return data, err
	}
	return e.Snapshot(ctx)
}

// PassOver gives a base the cells of which theirs says nothing, as theirs has them.
func PassOver(ctx context.Context, g *history.Graph, base Version, theirs *history.Commit) (Version, error) {
	if !hasUnknownCells(theirs) {
		return base, nil
	}
	data, err := editUnknown(ctx, g, theirs, base, copyCells)
	base.Data = &data
	return base, err
}

// copyCells copies some cells of a row that another table has too, or removes the row there if the first lacks it.
// sources gives, for each column of the other, its position in the first.
func copyCells(from, to *table.Rows, sources []int, row UnknownCells) error {
	own, err := rowops.Read(from, row.Key)
	if err != nil {
		return err
	}
	if own == nil {
		return to.Carry(row.Key, nil)
	}
	values, err := rowops.Read(to, row.Key)
	if values == nil {
		return err
	}
	for i, source := range sources {
		if slices.Contains(row.Columns, source) {
			values[i] = own[source]
		}
	}
	return to.Carry(row.Key, to.AppendCells([]byte{}, values))
}
