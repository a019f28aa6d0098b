package history

import (
	"context"
	"errors"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// Write builds each changed leaf a second time, in its replay. A merge that lists its contested rows can be recorded
// before they are built at all. The replay is then their only build, and its edits are compared with the editor's.

var errNeedsTables = errors.New("the commit can't be recorded before its tables are built")

// WriteMerge is Write for a merge whose tables are still in an editor, and not in the draft. It gives the same commit.
func (g *Graph) WriteMerge(ctx context.Context, d Draft, merged *table.Editor) (*Commit, error) {
	c, err := g.newCommit(d, merged.Catalog().Hash())
	if err != nil {
		return nil, err
	}
	recorded, data, err := g.recordUnbuilt(ctx, *c, d, merged)
	if errors.Is(err, errNeedsTables) || errors.Is(err, chunk.ErrCorrupt) {
		if d.Data, err = merged.Snapshot(ctx); err != nil {
			return nil, err
		}
		return g.writeBuilt(ctx, c, d)
	}
	if err != nil {
		return nil, err
	}
	d.Data = data
	return g.putSigned(recorded, d)
}

// recordUnbuilt returns c with its edits, and the tables that those give.
func (g *Graph) recordUnbuilt(ctx context.Context, c Commit, d Draft, merged *table.Editor) (_ *Commit, data table.Snapshot, err error) {
	if c.against != 0 || d.Parents[0].Catalog != c.Catalog {
		return nil, data, errNeedsTables
	}
	from, err := g.startOf(ctx, &c)
	if err != nil {
		return nil, data, err
	}
	if err := d.buildUnlisted(ctx, from, merged); err != nil {
		return nil, data, err
	}
	read, err := g.recordAndRead(ctx, &c, from, d)
	if err == nil {
		data, err = g.travel(ctx, from, route{redo: []*Commit{read}})
	}
	if err == nil {
		err = g.requireDraftsRows(ctx, read, data, d)
	}
	if err == nil {
		c.Snapshot, err = data.Save()
	}
	return &c, data, err
}

// buildUnlisted sets the draft's tables. It leaves unbuilt each one that has a list of contested rows, and all its edits in memory.
func (d *Draft) buildUnlisted(ctx context.Context, from table.Snapshot, merged *table.Editor) error {
	catalog := merged.Catalog()
	built := make([]tree.Tree, len(catalog.Tables))
	d.unbuilt = map[int]*tree.Editor{}
	for i, l := range catalog.Tables {
		rows, err := merged.Table(l.Name)
		if err != nil {
			return err
		}
		edits, err := rows.Entries(ctx, l.Paths[0])
		if err != nil {
			return err
		}
		built[i] = from.At(i).Rows
		stored, waiting := edits.Stored()
		if _, listed := d.Contested[l.ID]; listed && waiting > 0 && stored.Base == built[i] {
			d.unbuilt[i] = edits
		}
	}
	if len(d.unbuilt) == 0 {
		return errNeedsTables
	}
	err := table.Each(ctx, len(built), func(ctx context.Context, i int) error {
		rows, err := merged.Table(catalog.Tables[i].Name)
		if d.unbuilt[i] == nil && err == nil {
			built[i], err = rows.Tree(ctx)
		}
		return err
	})
	d.Data = merged.Env().NewSnapshot(catalog, built)
	return err
}

// requireDraftsRows returns an error unless the tables that a commit's edits gave have just the rows of its draft.
func (g *Graph) requireDraftsRows(ctx context.Context, c *Commit, replayed table.Snapshot, d Draft) error {
	list, err := g.sourcesAlong(route{redo: []*Commit{c}}, replayed.Catalog)
	if err != nil {
		return err
	}
	return table.Each(ctx, len(list.tables), func(_ context.Context, i int) (err error) {
		same := replayed.At(i).Rows == d.Data.At(i).Rows
		if edits := d.unbuilt[i]; edits != nil {
			same = false
			if changes := list.changes(i); changes != nil {
				same, err = edits.AmountTo(changes)
			}
		}
		if !same && err == nil {
			return errNeedsTables
		}
		return err
	})
}

// unbuiltEdits is editsOf for a table whose merged rows are in an editor.
func (g *Graph) unbuiltEdits(ctx context.Context, start tree.Tree, now *tree.Editor, borrowed loan) (tableRecord, error) {
	var t tableRecord
	own := overridesAmong(borrowed.contested, start, now, g.steps(borrowed.sources), &t.shifts)
	edits, weight, err := g.recordEdits(ctx, t.shifts.noting(counted(own, &t.rows)), Bulk)
	if errors.Is(err, errLargeCell) || errors.Is(err, errMostRows) {
		err = errNeedsTables
	}
	t.Root = edits.Root()
	t.weight = weight
	return t, err
}
