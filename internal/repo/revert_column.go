package repo

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/schemaops"
	"tabletrail/internal/data/table"
)

// A day's work, or a whole review, may be in the commit that drops a column. So that drop can be reverted by itself. The
// new commit names no reverted one, since all else of the old one stands.

// A droppedColumn is one of a table that a commit's parent has.
type droppedColumn struct {
	table *table.Layout
	at    int
}

func (d droppedColumn) String() string { return d.table.Name + "." + d.table.Columns[d.at].Name }

// columnAmong returns the column that one of some names gives as TABLE.COLUMN, or nil. It must be the only name, and c must
// have dropped that column.
func (w *Work) columnAmong(names []string, c, parent *history.Commit) (*droppedColumn, error) {
	before, errBefore := w.Repo.Graph.Catalog(parent)
	after, err := w.Repo.Graph.Catalog(c)
	if err := errors.Join(errBefore, err); err != nil {
		return nil, err
	}
	for _, name := range names {
		d := columnCalled(name, before)
		if d == nil || before.Table(name) != nil || after.Table(name) != nil {
			continue
		}
		isIt := func(own table.Column) bool { return own.Making() == d.table.Columns[d.at].Making() }
		switch left := history.RefTo(d.table).In(after); {
		case len(names) > 1:
			return nil, fmt.Errorf("%s is a column: revert it by itself", d)
		case left == nil || d.table.InKey(d.at) || slices.ContainsFunc(left.Columns, isIt):
			return nil, fmt.Errorf("%s did not drop just the column %s: name its table", c.Hash.Short(), d)
		}
		return d, nil
	}
	return nil, nil
}

func columnCalled(name string, catalog *table.Catalog) *droppedColumn {
	for _, l := range catalog.Tables {
		for i := range l.Columns {
			if d := (droppedColumn{l, i}); table.Fold(d.String()) == table.Fold(name) {
				return &d
			}
		}
	}
	return nil
}

// revertDrop brings a column back as c's parent has it. It merges that parent, as though the column had just been added there.
func (w *Work) revertDrop(ctx context.Context, c, parent *history.Commit, d droppedColumn, who Authorship) (MergeOutcome, error) {
	before, err := w.Repo.Graph.Snapshot(ctx, parent)
	if err != nil {
		return MergeOutcome{}, err
	}
	without, err := d.takenFrom(ctx, before)
	if err != nil {
		return MergeOutcome{}, err
	}
	base, theirs := merge.Version{Commit: parent, Data: &without}, merge.Version{Commit: parent, Author: who.Author}
	result, err := conflict.Apply(ctx, w.Repo.Graph, base, merge.Version{Commit: w.Head}, theirs, "revert "+c.Hash.Short())
	if err != nil || result.Data.Hash() == w.Head.Snapshot && result.Conflicts == 0 {
		return MergeOutcome{Kind: UpToDate}, err
	}
	outcome, err := w.adopt(ctx, result)
	w.Facts = w.Facts.With(history.RevertingDrop(d.table.ID)...)
	if err != nil || outcome.Kind == Conflicted {
		return outcome, err
	}
	return outcome, w.Commit(ctx, who, fmt.Sprintf("Bring back %s\n\nThis undoes its drop in commit %s.", d, c.Hash))
}

// takenFrom returns a snapshot without the column, and without the constraints that read it.
func (d droppedColumn) takenFrom(ctx context.Context, data table.Snapshot) (table.Snapshot, error) {
	tables, views := data.Tables(), slices.Clone(data.Catalog.Views)
	drop := func(s *table.Schema) { s.Columns = slices.Delete(s.Columns, d.at, d.at+1) }
	if err := schemaops.Alter(ctx, data.Env, data.Catalog, tables, views, d.table, drop); err != nil {
		return data, err
	}
	return data.Env.Assemble(tables, views)
}
