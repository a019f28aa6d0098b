package origin

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// mostVersions bounds the commits in which a file's rows are looked for. They are nearly always in the next.
const mostVersions = 8

// IsHeld reports whether the database has every row that the record's file stood for: in the commit that it was written
// on, in one of the next, or in the working set.
func (r *Record) IsHeld(ctx context.Context, w *repo.Work) (bool, error) {
	c, err := w.Repo.Graph.Load(r.Commit)
	if err != nil {
		return false, err
	}
	if isKept, err := w.Repo.Graph.Ancestry(w.Head).Contains(c); !isKept || err != nil { // it may have been undone
		return false, err
	}
	catalog, parts := r.Catalog, r.Parts
	switch {
	case r.Edits != "" && r.HeldIn.IsZero():
		return false, nil
	case r.Edits != "":
		catalog, parts = r.HeldIn, []Part{{Table: r.Table, Rows: r.Held}}
	case parts == nil:
		parts = []Part{{Table: r.Table, Rows: r.Rows, Committed: r.Committed}}
	}
	for _, part := range parts {
		if part.Committed {
			continue
		}
		if isHeld, err := holdsPart(ctx, w, c, catalog, part); !isHeld || err != nil {
			return false, err
		}
	}
	return true, nil
}

// holdsPart is IsHeld for one table's rows, which were written on top of a commit.
func holdsPart(ctx context.Context, w *repo.Work, c *history.Commit, catalog chunk.Hash, part Part) (bool, error) {
	tables, err := w.Repo.Env.LoadCatalog(catalog)
	if err != nil {
		return false, err
	}
	now, err := w.Data.Table(part.Table)
	then := tables.Table(part.Table)
	if err != nil || then == nil || slices.Contains(table.MatchColumns(now.Layout, then), -1) { // it or a column has gone
		return false, nil
	}
	h := &holding{work: w, now: now}
	rows, err := LoadIn(ctx, w, catalog, part.Rows, now.Layout)
	isHeld := false
	if err == nil {
		isHeld, err = h.holdsAll(ctx, c, rows)
	}
	if errors.Is(err, table.ErrRekey) {
		return false, nil
	}
	return isHeld, err
}

// A holding looks for rows among the versions of a table.
type holding struct {
	work *repo.Work
	now  table.Table
	// versions have been loaded, and unread are the commits that have not.
	versions []tree.Tree
	unread   []*history.Commit
}

func (h *holding) holdsAll(ctx context.Context, c *history.Commit, rows tree.Tree) (bool, error) {
	if rows.Root() == h.now.Rows.Root() {
		return true, nil
	}
	committed, err := h.rowsAt(ctx, c)
	if err != nil {
		return false, err
	}
	later, err := h.work.Repo.Graph.Ancestry(c).MissingOf(history.Editing(history.RefTo(h.now.Layout)), h.work.Head)
	if err != nil {
		return false, err
	}
	h.versions = []tree.Tree{h.now.Rows}
	h.unread = later[:min(len(later), mostVersions)]
	for change, err := range tree.Diff(committed, rows) {
		isHeld := change.New == nil
		if err == nil && !isHeld {
			isHeld, err = h.holds(ctx, change)
		}
		if !isHeld || err != nil {
			return false, err
		}
	}
	return true, nil
}

// holds reports whether some version has the cells that a change wrote.
func (h *holding) holds(ctx context.Context, change tree.Change) (bool, error) {
	was, wasErr := Decode(h.now.Layout, change.Key, change.Old)
	is, isErr := Decode(h.now.Layout, change.Key, change.New)
	if err := errors.Join(wasErr, isErr); err != nil {
		return false, err
	}
	for at := 0; at < len(h.versions) || len(h.unread) > 0; at++ {
		if at == len(h.versions) {
			rows, err := h.rowsAt(ctx, h.unread[0])
			if err != nil {
				return false, err
			}
			h.versions = append(h.versions, rows)
			h.unread = h.unread[1:]
		}
		row, err := Row(h.now.Layout, h.versions[at], change.Key)
		if err != nil || row != nil && hasWritten(row, was, is) {
			return err == nil, err
		}
	}
	return false, nil
}

func hasWritten(row, was, is []value.Value) bool {
	for i := range is {
		if !is[i].Equal(row[i]) && (was == nil || !is[i].Equal(was[i])) {
			return false
		}
	}
	return true
}

func (h *holding) rowsAt(ctx context.Context, c *history.Commit) (tree.Tree, error) {
	r, err := At(ctx, h.work, c, h.now.Layout)
	if r == nil {
		return h.work.Repo.Env.Trees.Open(chunk.Hash{}), err
	}
	return r.Load(ctx, h.work, h.now)
}
