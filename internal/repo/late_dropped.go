package repo

import (
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// lateInDropped returns a commit's late values in the columns that a main, whose catalog is now, has made private and then dropped.
// The merge with that main asks the writer, and the replacement lacks what she gives up.
func (w *Work) lateInDropped(ctx context.Context, c *history.Commit, main Source, now *table.Catalog) (values []lateValue, _ error) {
	g := w.Repo.Graph
	own, err := g.Catalog(c)
	if err != nil {
		return nil, err
	}
	lacked := table.Lacked(now, own)
	if len(lacked) == 0 {
		return nil, nil
	}
	unheard, err := g.Ancestry(c).Missing(main.Commit)
	if err != nil {
		return nil, err
	}
	seen := map[chunk.Hash]bool{}
	for _, version := range slices.Backward(unheard) {
		if seen[version.Catalog] {
			continue
		}
		seen[version.Catalog] = true
		private, err := g.Catalog(version)
		if err != nil {
			return nil, err
		}
		for _, column := range table.MadePublic(private, own) {
			at := slices.Index(lacked, column)
			if at < 0 {
				continue
			}
			lacked = slices.Delete(lacked, at, at+1)
			if isLate, err := w.writesIn(ctx, c, column); err != nil {
				return nil, err
			} else if isLate {
				values = append(values, lateValue{commit: c, column: column, main: main, private: private, isDropped: true})
			}
		}
	}
	return values, nil
}

// writesIn reports whether a commit or its downloads have new plain values of a column, which is named as TABLE.COLUMN.
func (w *Work) writesIn(ctx context.Context, c *history.Commit, column string) (bool, error) {
	then, parents, err := w.asIfCommitting(ctx, c)
	if err != nil {
		return false, err
	}
	bared, err := baredBy(cmp.Or(then.requireNoPlainDownload(column), then.requireNoNewValue(ctx, column, parents)))
	return bared != "", err
}

// requireDroppedGone refuses while the working set has kept, as a plain one, a private column that a main has dropped.
func (w *Work) requireDroppedGone(late []lateValue) error {
	for _, v := range late {
		if !v.isDropped {
			continue
		}
		now, err := w.Repo.Graph.Catalog(v.main.Commit)
		if err != nil {
			return err
		}
		lacked := table.Lacked(now, w.Data.Catalog)
		for _, column := range table.MadePublic(v.private, w.Data.Catalog) {
			if slices.Contains(lacked, column) {
				return v.refusal(". %s has dropped that column since, and this branch has kept it. Make %s private here, or drop it, and sync again", v.main.Name, column)
			}
		}
	}
	return nil
}
