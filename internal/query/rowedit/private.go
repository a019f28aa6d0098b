package rowedit

import (
	"context"
	"maps"

	"tabletrail/internal/data/value"
	"tabletrail/internal/repo"
	"tabletrail/internal/repo/inspect"
)

// Sealing gives another cell each time, and to a merge another cell is an edit. So a reader who gives a private cell the
// value that it has in the last commit gets that very cell back.

// withCommittedSeals returns some cells of a row with the committed ones in place of equal private values. The row has
// a key in the working set, and id is that.
func withCommittedSeals(ctx context.Context, w *repo.Work, table string, id []byte, cells map[int]value.Value) (_ map[int]value.Value, replaced bool, err error) {
	l := w.Data.Catalog.Table(table)
	if l == nil || len(l.ColumnsOf(value.KindPrivate)) == 0 {
		return cells, false, nil
	}
	baseline, err := inspect.BaselineOf(ctx, w, table)
	if err != nil {
		return nil, false, err
	}
	committed, err := baseline.Committed(ctx, id)
	if committed == nil {
		return cells, false, err
	}
	cells = maps.Clone(cells)
	for _, i := range l.ColumnsOf(value.KindPrivate) {
		was, isRead := w.Repo.Env.Keys.Reveal(committed[i])
		if given, err := l.Columns[i].Type.CoercePlain(cells[i]); isRead && err == nil && !was.IsNull() && given.Equal(was) {
			cells[i] = committed[i]
			replaced = true
		}
	}
	return cells, replaced, nil
}

// restoreSeals gives a working row the committed cells in place of its equal private values.
func restoreSeals(ctx context.Context, w *repo.Work, table string, id []byte) error {
	l := w.Data.Catalog.Table(table)
	old, err := stored(w, table, id)
	if err != nil || len(l.ColumnsOf(value.KindPrivate)) == 0 {
		return err
	}
	row := l.NewRow()
	if err := row.Reset(old.Key, old.Cells); err != nil {
		return err
	}
	cells := map[int]value.Value{}
	for _, i := range l.ColumnsOf(value.KindPrivate) {
		if plain, isRead := w.Repo.Env.Keys.Reveal(row.Column(i)); isRead {
			cells[i] = plain
		}
	}
	sealed, replaced, err := withCommittedSeals(ctx, w, table, id, cells)
	if !replaced {
		return err
	}
	maps.DeleteFunc(sealed, func(i int, v value.Value) bool { return v.Equal(cells[i]) })
	_, err = update(ctx, w, table, old, sealed)
	return err
}
