package repo

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// An Import is one that the working set or its history records.
type Import struct {
	history.Import
	// Commit is nil if it is uncommitted.
	Commit *history.Commit
	// Undone says that a revert or a restore has taken it back since, or that a curator has turned it down, whole or in part.
	Undone bool
}

// Imports returns the imports into any table, oldest first. It reads only the history that since lacks, or all of it if
// since is nil.
func (w *Work) Imports(since *history.Commit) ([]Import, error) {
	commits, err := w.taggedSince(since, history.TagImport, history.TagFileAct, history.TagImportUndone)
	if err != nil {
		return nil, err
	}
	var all []Import
	seen, undone := map[string]bool{}, map[string]bool{}
	for _, c := range append(commits, nil) {
		fields := w.Facts
		if c != nil {
			fields = c.Fields
		}
		imports, err := fields.Imports()
		if err != nil {
			return nil, err
		}
		for _, i := range imports {
			if !seen[string(i.Table)+i.ID] { // the commit that writes held rows again repeats their records
				all = append(all, Import{Import: i, Commit: c})
			}
			seen[string(i.Table)+i.ID] = true
		}
		for _, f := range fields.Tagged(history.TagImportUndone) {
			undone[string(f.Bytes)] = true
		}
	}
	if len(all) > 0 {
		if err := w.noteRejectedImports(since, undone); err != nil {
			return nil, err
		}
	}
	for at := range all {
		all[at].Undone = undone[all[at].ID]
	}
	return all, nil
}

// noteRejectedImports adds the IDs of the imports in the work that has been turned down since a commit, which may be nil.
func (w *Work) noteRejectedImports(since *history.Commit, ids map[string]bool) error {
	rejections, err := w.taggedSince(since, history.TagTurnsDown, history.TagVerdict)
	if err != nil {
		return err
	}
	for _, rejection := range rejections {
		work, err := w.Repo.Graph.Rejected(rejection)
		if err != nil {
			return err
		}
		for _, c := range work {
			imports, err := c.Fields.Imports()
			if err != nil {
				return err
			}
			for _, i := range imports {
				ids[i.ID] = true
			}
		}
	}
	return nil
}

// taggedSince returns the commits with any of some tags that the head has and since, which may be nil, lacks.
func (w *Work) taggedSince(since *history.Commit, tags ...history.Tag) ([]*history.Commit, error) {
	known := w.Repo.Graph.Ancestry()
	if since != nil {
		known.Add(since)
	}
	return known.MissingOf(history.Tagged(tags...), w.Head)
}

// ImportsInto is Imports for one table of the working set. That may have been made again since, under the same name.
func (w *Work) ImportsInto(l *table.Layout, since *history.Commit) ([]Import, error) {
	imports, err := w.Imports(since)
	return slices.DeleteFunc(imports, func(i Import) bool {
		if i.Table == l.ID || i.Commit == nil || err != nil {
			return i.Table != l.ID
		}
		var catalog *table.Catalog
		if catalog, err = w.Repo.Graph.Catalog(i.Commit); err != nil {
			return true
		}
		then := catalog.Table(l.Name)
		return then == nil || then.ID != i.Table
	}), err
}

// ChangesBeside returns, in the layout l, all that was changed in an import's table by the commit that holds it, or else by
// the working set. Reading them gives an error that wraps table.ErrRekey if they don't fit its key.
func (w *Work) ChangesBeside(ctx context.Context, i Import, l *table.Layout) (tree.Changes, error) {
	delta, err := w.deltaOf(ctx, i.Commit)
	for _, t := range delta.Tables {
		if t.To != nil && t.To.ID == i.Table {
			converter := table.NewLenientConverter(t.To, l)
			return rowops.ConvertChanges(converter, t.Rows), nil
		}
	}
	return func(func(tree.Change, error) bool) {}, err
}

// deltaOf returns what a commit changed, or with nil what is uncommitted.
func (w *Work) deltaOf(ctx context.Context, c *history.Commit) (table.Delta, error) {
	if c != nil {
		return w.Repo.Graph.OwnDelta(ctx, c)
	}
	committed, err := w.Repo.Graph.Snapshot(ctx, w.Head)
	if err != nil {
		return table.Delta{}, err
	}
	return table.Diff(ctx, committed, w.Data)
}

// takeBackImports records that the working set has lost the imports which from has and to lacks, so that their files
// can be imported again. If tables are named, it is only about those.
func (w *Work) takeBackImports(from, to *history.Commit, tables ...table.ID) error {
	commits, err := w.Repo.Graph.Ancestry(to).MissingOf(history.Tagged(history.TagImport, history.TagFileAct), from)
	if err != nil {
		return err
	}
	for _, c := range commits {
		imports, err := c.Fields.Imports()
		if err != nil {
			return err
		}
		for _, i := range imports {
			if len(tables) == 0 || slices.Contains(tables, i.Table) {
				w.Facts = w.Facts.With(i.Undone())
			}
		}
	}
	return nil
}

// Recorded returns the fields with a tag that the history and the working set have, oldest first.
func (w *Work) Recorded(tag history.Tag) (fields history.Fields, err error) {
	commits, err := w.taggedSince(nil, tag)
	for _, c := range commits {
		fields = append(fields, c.Fields.Tagged(tag)...)
	}
	return fields.With(w.Facts.Tagged(tag)...), err
}
