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
	// Undone says that a revert or a restore has taken it back since, or that a curator has turned it down.
	// Some of its rows may be in the table all the same.
	Undone bool
	// Declined are the changes to its table that were held, and then turned down or withdrawn.
	Declined []table.TableDelta
}

// Imports returns the imports into any table, oldest first. It reads only the history that since lacks, or all of it if
// since is nil.
func (w *Work) Imports(ctx context.Context, since *history.Commit) ([]Import, error) {
	commits, err := w.taggedSince(since, history.TagImport, history.TagFileAct, history.TagImportUndone)
	if err != nil {
		return nil, err
	}
	var all []Import
	seen := map[string]bool{}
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
	}
	if err := w.noteRejections(ctx, all, since); err != nil {
		return nil, err
	}
	back, err := w.takenBackIn(ctx, commits, since)
	for at := range all {
		i := &all[at]
		i.Declined = slices.DeleteFunc(slices.Concat(i.Declined, back.Withdrawn[i.ID]), func(t table.TableDelta) bool { return t.Layout().ID != i.Table })
		i.Undone = i.Undone || back.Whole[i.ID] || slices.ContainsFunc(i.Declined, IsRedefined)
	}
	return all, err
}

// noteRejections sets Undone or Declined in those of some imports whose work a curator has turned down since a commit.
func (w *Work) noteRejections(ctx context.Context, imports []Import, since *history.Commit) error {
	if len(imports) == 0 {
		return nil
	}
	rejected := map[string]bool{}
	if err := w.noteRejectedImports(since, rejected); err != nil || len(rejected) == 0 {
		return err
	}
	declined, err := w.declinedSince(ctx, since)
	for at := range imports {
		if i := &imports[at]; rejected[i.ID] {
			i.Declined = declined[i.ID]
			i.Undone = i.Undone || declined[i.ID] == nil
		}
	}
	return err
}

// declinedSince returns, by import, the changes that were held from its sync and turned down.
func (w *Work) declinedSince(ctx context.Context, since *history.Commit) (map[string][]table.TableDelta, error) {
	decisions, err := w.taggedSince(since, history.TagTurnsDown)
	if err == nil {
		decisions, err = w.Repo.Graph.Standing(decisions, w.Head)
	}
	declined := map[string][]table.TableDelta{}
	for i := 0; i < len(decisions) && err == nil; i++ {
		err = w.noteDeclined(ctx, decisions[i], declined)
	}
	return declined, err
}

// IsRedefined reports whether some changes alter a table's definition. If those are held, so are all its rows.
func IsRedefined(t table.TableDelta) bool {
	return t.From == nil || t.To == nil || !table.SameSchema(t.From, t.To)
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
func (w *Work) ImportsInto(ctx context.Context, l *table.Layout, since *history.Commit) ([]Import, error) {
	imports, err := w.Imports(ctx, since)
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

// Recorded returns the fields with a tag that the history and the working set have, oldest first.
func (w *Work) Recorded(tag history.Tag) (fields history.Fields, err error) {
	commits, err := w.taggedSince(nil, tag)
	for _, c := range commits {
		fields = append(fields, c.Fields.Tagged(tag)...)
	}
	return fields.With(w.Facts.Tagged(tag)...), err
}
