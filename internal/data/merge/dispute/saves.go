package dispute

import (
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/storage/tree"
)

// One export may come back on both sides. If the file that was imported later lacks an edit of the other, it may be a later
// save that took the edit back. One laptop would ask, so here that edit clashes.

// A save is one that a commit records.
type save struct {
	history.Save
	commit *history.Commit
}

// MarkSaves marks all that a commit wrote in a table, if the other side may have taken some of it back.
func (m Merge) MarkSaves(ctx context.Context) error {
	theirs, err := m.savesOf(record.Theirs)
	if len(theirs) == 0 || err != nil {
		return err
	}
	ours, err := m.savesOf(record.Ours)
	if err != nil {
		return err
	}
	return cmp.Or(m.markEarlierSaves(ctx, ours, theirs), m.markEarlierSaves(ctx, theirs, ours))
}

func (m Merge) savesOf(side record.Side) (all []save, err error) {
	commits, err := m.Own(side, history.Tagged(history.TagSave))
	for _, c := range commits {
		own, err := c.Fields.Saves()
		if err != nil {
			return nil, err
		}
		for _, s := range own {
			all = append(all, save{s, c})
		}
	}
	return all, err
}

func (m Merge) markEarlierSaves(ctx context.Context, own, others []save) error {
	for _, s := range own {
		at := slices.IndexFunc(others, func(other save) bool {
			return s.MayPrecede(other.Save) || other.HidesEdits && other.MayPrecede(s.Save)
		})
		if at < 0 {
			continue
		}
		if err := m.markSave(ctx, s, others[at]); err != nil {
			return err
		}
	}
	return nil
}

// markSave passes over a row that both sides have added, deleted or moved. Nobody has taken that back.
func (m Merge) markSave(ctx context.Context, s, other save) error {
	own, ownErr := m.rowsAfter(ctx, s)
	others, otherErr := m.rowsAfter(ctx, other)
	if err := cmp.Or(ownErr, otherErr); err != nil {
		return err
	}
	versions := append(own, others...)
	return m.eachWrite(ctx, s.commit, func(ctx context.Context, w write) error {
		if w.Keys == nil || w.Table.ID != s.Table {
			return nil
		}
		if w.Column < 0 {
			if agree, err := allHaveOrLack(versions, w.Keys[0]); agree || err != nil {
				return err
			}
		}
		return m.markAlways(ctx, w)
	})
}

// rowsAfter returns a save's table as it is at each tip that descends from its commit.
func (m Merge) rowsAfter(ctx context.Context, s save) (versions []tree.Tree, err error) {
	for _, tip := range slices.Concat(m.Tips[record.Ours], m.Tips[record.Theirs]) {
		descends, err := m.Graph.IsAncestor(s.commit, tip)
		if err != nil {
			return nil, err
		}
		if !descends {
			continue
		}
		data, err := m.Graph.Snapshot(ctx, tip)
		if err != nil {
			return nil, err
		}
		rows := rowops.EmptyTree(data.Env)
		if at := data.Catalog.PositionOf(s.Table); at >= 0 {
			rows = data.At(at).Rows
		}
		versions = append(versions, rows)
	}
	return versions, nil
}

func allHaveOrLack(versions []tree.Tree, key []byte) (bool, error) {
	having := 0
	for _, rows := range versions {
		_, found, err := rows.Get(key)
		if err != nil {
			return false, err
		}
		if found {
			having++
		}
	}
	return having == 0 || having == len(versions), nil
}
