package lineage

import (
	"context"
	"errors"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A merge's own edits start from one parent. If it changes a row that another parent has added, that reads as an insertion.
// But the row is the work of whoever added it, and the merge has only changed it.

// A branch is the table in such another parent, and in that one's base with the parent from which the merge starts.
type branch struct{ head, base table.Table }

// rowBefore returns the row that a stage found before one of its own changes. branches is branchesOf for that stage.
func (l *Lineage) rowBefore(s *stage, c tree.Change, branches func() ([]branch, error)) ([]value.Value, error) {
	if c.Old != nil || c.New == nil || len(s.Parents) < 2 {
		return l.present(s.era, c.Key, c.Old)
	}
	all, err := branches()
	for _, b := range all {
		cells, _, errHead := b.head.Rows.Get(c.Key)
		older, _, errBase := b.base.Rows.Get(c.Key)
		if err := errors.Join(errHead, errBase); err != nil {
			return nil, err
		}
		if !table.SameID(cells, c.New) || table.SameID(cells, older) {
			continue
		}
		if _, cells, err = table.NewLenientConverter(b.head.Layout, s.layout).Row(c.Key, cells); err != nil {
			return nil, err
		}
		return l.present(s.era, c.Key, cells)
	}
	return nil, err
}

// branchesOf returns those of a merge that encode keys as it does. It builds snapshots.
func (l *Lineage) branchesOf(ctx context.Context, s *stage) (all []branch, _ error) {
	start, errStart := l.graph.Load(s.Against())
	parents, err := l.graph.LoadAll(s.Parents)
	if err := errors.Join(errStart, err); err != nil {
		return nil, err
	}
	for _, parent := range parents {
		if parent.Hash == start.Hash {
			continue
		}
		fork, errFork := l.graph.Ancestry(start).FirstBase(parent)
		base, errBase := l.tableIn(ctx, fork, s.layout)
		head, err := l.tableIn(ctx, parent, s.layout)
		if err := errors.Join(errFork, errBase, err); err != nil {
			return nil, err
		}
		if head.Layout != nil && table.NewConverter(head.Layout, s.layout).SameKeys() {
			all = append(all, branch{head, base})
		}
	}
	return all, nil
}

// tableIn returns a table as a commit has it. It has no rows and no layout if the commit lacks it, or is nil.
func (l *Lineage) tableIn(ctx context.Context, c *history.Commit, of *table.Layout) (table.Table, error) {
	none := table.Table{Rows: l.graph.Env.Trees.Open(chunk.Hash{})}
	if c == nil {
		return none, nil
	}
	data, err := l.graph.Snapshot(ctx, c)
	if err != nil {
		return none, err
	}
	if there := history.RefTo(of).In(data.Catalog); there != nil {
		return data.Table(there.Name)
	}
	return none, nil
}
