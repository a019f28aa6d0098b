package linked

import (
	"context"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/files/sqlitefile"
	"tabletrail/internal/storage/tree"
)

// canAlter reports whether the file has a table as a refresh declared it, and its rows keep their keys.
func (j job) canAlter() bool {
	s := j.from
	return !j.mustRebuild() && s.name == s.Name && slices.Equal(s.names, s.layer.Columns)
}

// widens reports whether a table has only gained columns, which the file can be given in place.
func (j job) widens(whole sqlitefile.Whole) bool {
	s := j.from
	if !j.canAlter() || len(j.to.Columns) <= len(s.Columns) {
		return false
	}
	narrow := j.to.Schema
	narrow.Columns = narrow.Columns[:len(s.Columns)]
	isTaken := func(c table.Column) bool { return hasName(s.present, c.Name) }
	return sameInFile(s.Schema, narrow) && !slices.ContainsFunc(j.to.Columns[len(s.Columns):], isTaken) && whole.CanWiden(s.layer, j.at)
}

func (r *refresher) widen(ctx context.Context, whole sqlitefile.Whole, j job) error {
	if err := r.patch(ctx, j.from, tree.Diff(j.to.Rows, j.to.Rows)); err != nil {
		return err
	}
	if err := whole.Widen(r.conn, j.from.layer, j.at); err != nil {
		return err
	}
	return r.patchAltered(ctx, whole, j)
}

// patchAltered ends the job of a table whose columns have been changed in place.
func (r *refresher) patchAltered(ctx context.Context, whole sqlitefile.Whole, j job) error {
	for _, event := range events {
		if err := r.conn.Exec("DROP TRIGGER " + triggerName(j.to.Layout, event)); err != nil {
			return err
		}
	}
	layer, err := whole.Relabel(r.conn, j.at)
	if err != nil {
		return err
	}
	present, err := columnsOf(r.conn, j.from.name)
	if err != nil {
		return err
	}
	wide := &sheet{
		Table: j.to, place: j.from.place, file: r.File, layer: layer, key: keyColumns(j.to.Layout), speller: newSpeller(j.to, layer),
		names: layer.Columns, present: present,
	}
	if err := r.patch(ctx, wide, j.changes); err != nil {
		return err
	}
	return watch(r.conn, j.to.Layout, layer)
}
