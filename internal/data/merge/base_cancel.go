package merge

import (
	"context"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// One patch of a plan may remove a row that another adds. For a count that comes to nothing, whatever the base has. But
// a row that isn't there can't be removed, so the base would gain it. Such pairs are therefore left out of both patches.

// A rowPlace is one key of one table.
type rowPlace struct {
	table table.ID
	key   string
}

// A patchedRow is what one patch does to a row.
type patchedRow struct {
	tree.Change
	patch int
	table string
	// plain says that the patch neither moves the row nor makes its table.
	plain bool
}

// cancelOpposites returns patches without the rows that one just adds and another just removes.
func (m *Merger) cancelOpposites(ctx context.Context, patches []patch) (_ []patch, err error) {
	if len(patches) < 2 {
		return patches, nil
	}
	rows := map[rowPlace][]patchedRow{}
	for i, p := range patches {
		if err := m.listPatchedRows(ctx, rows, p.from, p.to, i); err != nil {
			return nil, err
		}
	}
	cancelled := make([][]patchedRow, len(patches))
	for _, all := range rows {
		for _, r := range opposites(all) {
			cancelled[r.patch] = append(cancelled[r.patch], r)
		}
	}
	for i := 0; i < len(patches) && err == nil; i++ {
		patches[i].to, err = m.withOldRows(ctx, patches[i].to, cancelled[i])
	}
	return patches, err
}

// opposites returns as many additions of one row as removals, provided that the patches do nothing else to it.
func opposites(changes []patchedRow) []patchedRow {
	var added, removed []patchedRow
	for _, c := range changes {
		switch {
		case !c.plain || !rowops.Same(c.cells(), changes[0].cells()):
			return nil
		case c.Old == nil:
			added = append(added, c)
		case c.New == nil:
			removed = append(removed, c)
		default:
			return nil
		}
	}
	pairs := min(len(added), len(removed))
	return slices.Concat(added[:pairs], removed[:pairs])
}

// cells returns the row that is added or removed.
func (r patchedRow) cells() []byte {
	if r.New == nil {
		return r.Old
	}
	return r.New
}

// listPatchedRows adds the rows that one patch changes.
func (m *Merger) listPatchedRows(ctx context.Context, rows map[rowPlace][]patchedRow, from, to Version, patch int) error {
	changes, err := from.ChangesTo(ctx, m.graph, to)
	if err != nil {
		return err
	}
	records, err := recordsBetween(m.graph, from.Commit, to.Commit)
	if err != nil {
		return err
	}
	records = appendRecord(records, to.Moves(), false)
	for _, t := range changes.Tables {
		if t.To == nil {
			continue
		}
		trail, err := newMoveTrail(m.graph.Env, records, []table.KeySpace{t.To.KeySpace()})
		if err != nil {
			return err
		}
		for c, err := range t.Rows {
			moved := false
			if err == nil {
				moved, err = trail.touches(c.Key)
			}
			if err != nil {
				return err
			}
			at := rowPlace{t.To.ID, string(c.Key)}
			c = tree.Change{Key: slices.Clone(c.Key), Old: slices.Clone(c.Old), New: slices.Clone(c.New)}
			rows[at] = append(rows[at], patchedRow{c, patch, t.To.Name, !moved && table.SameSchema(t.From, t.To)})
		}
	}
	return nil
}

// withOldRows returns a version in which some changes are not made.
func (m *Merger) withOldRows(ctx context.Context, v Version, changes []patchedRow) (Version, error) {
	if len(changes) == 0 {
		return v, nil
	}
	data, err := v.Snapshot(ctx, m.graph)
	if err != nil {
		return Version{}, err
	}
	e := data.Edit()
	for _, c := range changes {
		rows, err := e.Table(c.table)
		if err == nil {
			err = rows.Carry(c.Key, c.Old)
		}
		if err != nil {
			return Version{}, err
		}
	}
	data, err = e.Snapshot(ctx)
	return v.With(data, nil), err
}
