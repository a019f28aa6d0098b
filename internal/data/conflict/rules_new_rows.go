package conflict

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// A row that a branch has added and then deleted is in neither end of that branch. If it went in a deletion that is turned
// down, it may have gone by the same slip, or on purpose. So it gets a conflict row.

// askAboutNewRows does that for the commits that deleted some held rows, in the tables of those.
func (r *rescue) askAboutNewRows(ctx context.Context, held []*placement) error {
	done := map[table.ID][]history.Ending{}
	for _, p := range held {
		endings, err := r.deletionsOf(ctx, p.table, p.Was)
		for i := 0; i < len(endings) && err == nil; i++ {
			if e := endings[i]; !slices.ContainsFunc(done[p.table.ID], e.Is) {
				done[p.table.ID] = append(done[p.table.ID], e.Ending)
				err = r.askAboutNewRowsOf(ctx, e, r.currentTable(p.table))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *rescue) askAboutNewRowsOf(ctx context.Context, e ending, l *table.Layout) error {
	delta, err := r.graph.Delta(ctx, e.Before, e.After)
	for _, t := range delta.Tables {
		if t.From == nil || t.To == nil || r.currentTable(t.To) != l {
			continue
		}
		for change, err := range table.DiffByID(t.Rows) {
			var row rowops.Row
			if err == nil && change.New == nil {
				row, err = rowops.ConvertRow(r.toCurrent.From(t.To), rowops.Row{Key: slices.Clone(change.OldKey), Data: slices.Clone(change.Old)})
			}
			if err == nil && row.Data != nil {
				err = r.askIfNew(ctx, e, l, row)
			}
			if err != nil {
				return err
			}
		}
	}
	return err
}

// askIfNew asks about one row that a deletion took. One whose parent is gone too comes back with that parent.
func (r *rescue) askIfNew(ctx context.Context, e ending, l *table.Layout, row rowops.Row) error {
	if now, err := r.rowNow(ctx, e.before, l, row); now.Data != nil || err != nil {
		return err
	}
	shared, errShared := r.sharedRow(ctx, e, l, row)
	orphan, err := r.lacksAnotherParent(ctx, e.before, l, row)
	if err := errors.Join(errShared, err); shared.Data != nil || orphan || err != nil {
		return err
	}
	if asked, err := r.isAskedAbout(l, row.Key, -1); asked || err != nil {
		return err
	}
	_, err = r.askAboutCopy(ctx, e.before, &placement{table: l}, reference{}, row)
	return err
}
