package files

import (
	"context"
	"errors"
	"maps"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/tree"
)

// standingEdits returns the rows after and before an import, in the layout l, without those that were turned down.
func standingEdits(ctx context.Context, w *repo.Work, i repo.Import, l *table.Layout, after, before tree.Tree) (_, _ tree.Tree, _ error) {
	if len(i.Declined) == 0 {
		return after, before, nil
	}
	declined, err := declinedKeys(l, i.Declined)
	if err != nil {
		return after, before, err
	}
	former, err := formerKeys(ctx, w, i, l, tree.Diff(before, after), declined)
	if err != nil {
		return after, before, err
	}
	maps.Copy(declined, former)
	after, afterErr := withoutKeys(ctx, after, declined)
	before, beforeErr := withoutKeys(ctx, before, declined)
	return after, before, errors.Join(afterErr, beforeErr)
}

func declinedKeys(l *table.Layout, declined []table.TableDelta) (map[string]bool, error) {
	keys := map[string]bool{}
	for _, t := range declined {
		for c, err := range rowops.ConvertChanges(table.NewLenientConverter(t.To, l), t.Rows) {
			if err != nil {
				return nil, err
			}
			keys[string(c.Key)] = true
			if c.Old == nil && c.New != nil { // the file has a new row under its first key
				keys[table.IDOf(c.Key, c.New).First] = true
			}
		}
	}
	return keys, nil
}

// formerKeys is for new rows whose keys were corrected before the import's commit, which leaves no trace. The commit then
// lacks some keys that the import added, and adds others. If all of those were turned down, it returns the ones that it lacks.
func formerKeys(ctx context.Context, w *repo.Work, i repo.Import, l *table.Layout, edits tree.Changes, declined map[string]bool) (map[string]bool, error) {
	if i.Commit == nil {
		return nil, nil
	}
	added := map[string]bool{}
	for c, err := range edits {
		if err != nil {
			return nil, err
		}
		if c.Old == nil {
			added[string(c.Key)] = true
		}
	}
	committed, err := w.ChangesBeside(ctx, i, l)
	if err != nil {
		return nil, err
	}
	addsOthers := false
	for c, err := range committed {
		if err != nil {
			return nil, err
		}
		if c.Old == nil && !added[string(c.Key)] {
			if !declined[string(c.Key)] {
				return nil, nil
			}
			addsOthers = true
		}
	}
	if !addsOthers {
		return nil, nil
	}
	return lackedBy(ctx, w, i, added)
}

// lackedBy returns those of some keys that an import's table lacks in its commit.
func lackedBy(ctx context.Context, w *repo.Work, i repo.Import, keys map[string]bool) (map[string]bool, error) {
	data, err := w.Repo.Graph.Snapshot(ctx, i.Commit)
	if err != nil {
		return nil, err
	}
	rows := data.At(data.Catalog.PositionOf(i.Table)).Rows
	lacked := map[string]bool{}
	for key := range keys {
		if _, isThere, err := rows.Get([]byte(key)); err != nil {
			return nil, err
		} else if !isThere {
			lacked[key] = true
		}
	}
	return lacked, nil
}

func withoutKeys(ctx context.Context, rows tree.Tree, keys map[string]bool) (tree.Tree, error) {
	kept := rows.Edit()
	for key := range keys {
		if err := kept.Delete([]byte(key)); err != nil {
			return rows, err
		}
	}
	return kept.Flush(ctx)
}
