package origin

import (
	"context"
	"errors"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// Find returns the record of the export that a label names, with its Layout. It returns nil if those rows are not here.
// A label's digest is short, so tables may share it. Of those, it then names the one that the file is going into.
func (v Version) Find(ctx context.Context, w *repo.Work, into table.ID) (*Record, error) {
	pick := func(catalog *table.Catalog) *table.Layout { return v.table(catalog, into) }
	all, err := Recall(w.Metadata)
	if err != nil {
		return nil, err
	}
	own := all.Last(func(r *Record) bool {
		return r.IsExport() && r.ID == v.Export && strings.HasPrefix(r.Commit.String(), v.Commit)
	})
	if own != nil {
		return own.For(w, pick)
	}
	c, err := w.Resolve(v.Commit)
	if errors.Is(err, repo.ErrUnknownRevision) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	commits := []*history.Commit{c}
	if v.Rows != "" {
		if commits, err = nextCommits(w, c); err != nil {
			return nil, err
		}
	}
	for _, c := range commits {
		r, err := In(ctx, w, c, pick)
		if err != nil {
			return nil, err
		}
		if r != nil && strings.HasPrefix(r.Rows.String(), v.Rows) {
			r.Export = v.Export
			return r, nil
		}
	}
	return nil, nil
}

func (v Version) table(catalog *table.Catalog, into table.ID) (found *table.Layout) {
	for _, l := range catalog.Tables {
		if TableDigest(l.ID) == v.Table && (found == nil || l.ID == into) {
			found = l
		}
	}
	return found
}

// nextCommits returns the commits that may have the work which was uncommitted on top of c: its children, and the few after those.
func nextCommits(w *repo.Work, c *history.Commit) (next []*history.Commit, err error) {
	const most = 8
	later, err := w.Repo.Graph.Ancestry(c).Missing(w.Head)
	for _, other := range later {
		isNext := func(before *history.Commit) bool { return other.FirstParent() == before.Hash }
		if isNext(c) || len(next) < most && slices.ContainsFunc(next, isNext) {
			next = append(next, other)
		}
	}
	return next, err
}

// IsHeld reports whether the database has every row that the record's file stood for: in the commit that it was written
// on, in one of the next, or in the working set.
func (r *Record) IsHeld(ctx context.Context, w *repo.Work) (bool, error) {
	c, err := w.Repo.Graph.Load(r.Commit)
	if err != nil {
		return false, err
	}
	if isKept, err := w.Repo.Graph.Ancestry(w.Head).Contains(c); !isKept || err != nil { // it may have been undone
		return false, err
	}
	parts := r.Parts
	switch {
	case r.Imported && (r.Edits != "" || r.Earlier != nil || r.Overwrote):
		parts = []Part{{Rows: r.Held}}
	case parts == nil:
		parts = []Part{{Rows: r.Rows, Committed: r.Committed}}
	}
	parts = slices.DeleteFunc(slices.Clone(parts), func(p Part) bool { return p.Committed || holds(w.Data, p.Rows) })
	if len(parts) == 0 {
		return true, nil
	}
	commits, err := nextCommits(w, c)
	for i := 0; i < len(commits) && len(parts) > 0 && err == nil; i++ {
		var data table.Snapshot
		if data, err = w.Repo.Graph.Snapshot(ctx, commits[i]); err == nil {
			parts = slices.DeleteFunc(parts, func(p Part) bool { return holds(data, p.Rows) })
		}
	}
	return len(parts) == 0, err
}

func holds(data table.Snapshot, rows chunk.Hash) bool {
	return slices.ContainsFunc(data.Tables(), func(t table.Table) bool { return t.Rows.Root() == rows })
}
