package history

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
	"tabletrail/internal/storage/wire"
)

// Rows returns how many rows the commit added, changed and deleted. A merge has none of its own. A commit of format 1
// didn't record them, and gives its weight as changed rows.
func (c *Commit) Rows() table.Counts {
	if len(c.Parents) > 1 {
		return table.Counts{}
	}
	at := slices.IndexFunc(c.Fields, func(f Field) bool { return f.Tag == TagRows })
	if at < 0 {
		return table.Counts{Changed: int64(min(c.Weight, math.MaxInt64))}
	}
	r := wire.NewReader(c.Fields[at].Bytes)
	return table.Counts{Added: r.Int(), Changed: r.Int(), Deleted: r.Int()}
}

// KnowsRows reports whether Rows tells added, changed and deleted rows apart.
func (c *Commit) KnowsRows() bool { return !c.format1 || len(c.Parents) > 1 }

// MayAddOrDelete reports whether a commit may itself have added, deleted or moved a row. A merge counts only by its moves.
func (c *Commit) MayAddOrDelete() bool {
	rows := c.Rows()
	return rows.Added > 0 || rows.Deleted > 0 || c.format1 || c.MovesRows() || c.Shifts()
}

// MayDelete reports whether a commit that is no merge may have deleted a row. One of format 1 doesn't say.
func (c *Commit) MayDelete() bool { return c.Rows().Deleted > 0 || c.format1 && len(c.Parents) == 1 }

// OnlyAdds reports whether all of a commit's own edits are known to be of new rows.
func (c *Commit) OnlyAdds() bool {
	return len(c.Parents) == 1 && c.Weight <= Bulk && c.Rows() == table.Counts{Added: int64(c.Weight)}
}

// noteRows records what Rows is to return, unless it would do so anyway.
func (c *Commit) noteRows(n table.Counts) {
	if len(c.Parents) > 1 || c.Rows() == n {
		return
	}
	var w wire.Writer
	w.Int(n.Added)
	w.Int(n.Changed)
	w.Int(n.Deleted)
	c.Fields = c.Fields.With(Field{Tag: TagRows, Bytes: w})
}

// droppedRows counts the rows of the tables that are at none of these positions.
func droppedRows(from table.Snapshot, kept []int) (n table.Counts, err error) {
	for i := range from.Catalog.Tables {
		if slices.Contains(kept, i) {
			continue
		}
		rows, err := from.At(i).Rows.Count()
		if err != nil {
			return n, err
		}
		n.Deleted += rows
	}
	return n, nil
}

// replacedRows counts the rows of a table that now has some number of others, which can't be matched with them.
func replacedRows(was tree.Tree, now int64) (table.Counts, error) {
	before, err := was.Count()
	both := min(before, now)
	return table.Counts{Added: now - both, Changed: both, Deleted: before - both}, err
}

// fewLeft is the share of its rows below which a table's changes are counted from the rows that are left.
const fewLeft = 16

// countSmallRows counts some changes. It gives up at a large cell, which edits send for less than a
// whole table does, and returns no rows.
func countSmallRows(ctx context.Context, changes tree.Changes) (n table.Counts, err error) {
	for c, err := range changes {
		if err != nil || hasLargeCell(c) {
			return table.Counts{}, err
		}
		n.Note(c)
		if n.Total()%Bulk == 0 && ctx.Err() != nil {
			return table.Counts{}, context.Cause(ctx)
		}
	}
	return n, nil
}

// looksRewritten guesses whether more than most rows differ, from the sizes and from a few rows. Whoever reads the
// trees next reports any damage.
func looksRewritten(was, now tree.Tree, most int64) bool {
	const samples = 16
	if was.Root() == now.Root() {
		return false
	}
	before, _ := was.Count()
	after, _ := now.Count()
	switch {
	case after <= before/fewLeft || after <= Bulk:
		return false
	case before-after > most:
		return true
	}
	for i := range samples {
		_, share := math.Modf(float64(i) * math.Phi) // even steps would fall in with a change to every tenth row
		key, _ := now.KeyAt(int64(share * float64(after)))
		old, _, _ := was.Get(key)
		if cells, _, _ := now.Get(key); tree.SameValue(old, cells) {
			return false
		}
	}
	return true
}

// countRows counts the changes to a table that the commit holds whole, and notes their shifts if it reads them all.
func (c *Commit) countRows(ctx context.Context, was, now tree.Tree, shifted *shifts) (n table.Counts, err error) {
	*shifted = shifts{tooMany: true, moves: true}
	before, err := was.Count()
	if len(c.Parents) > 1 || err != nil {
		return n, err
	}
	left, err := now.Count()
	if err != nil {
		return n, err
	}
	if left > before/fewLeft {
		return table.CountChanges(ctx, shifted.noting(tree.Diff(was, now)))
	}
	old, rows := was.Sweeper(), now.Cursor() // so that the many rows that went are not read
	for rows.Next() {
		if !old.Seek(rows.Key()) || !bytes.Equal(old.Key(), rows.Key()) {
			n.Added++
		} else if !bytes.Equal(old.Value(), rows.Value()) {
			n.Changed++
		}
	}
	n.Deleted = before - left + n.Added
	return n, cmp.Or(old.Err(), rows.Err())
}

// counted returns the same changes, which leave their number in n each time that they are read.
func counted(changes tree.Changes, n *table.Counts) tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		*n = table.Counts{}
		for c, err := range changes {
			n.Note(c)
			if !yield(c, err) {
				return
			}
		}
	}
}
