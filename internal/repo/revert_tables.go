package repo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/table"
)

// An undoing is the way back from a commit to one of its parents, in all tables or in some.
type undoing struct {
	commit, parent *history.Commit
	// version is what the way ends at.
	version merge.Version
	// only lists the tables, as the commit and the parent have them. It is nil if the way leaves no change behind.
	only []history.TableRef
}

// tables returns the IDs of only.
func (u undoing) tables() (ids []table.ID) {
	for _, ref := range u.only {
		if !slices.Contains(ids, ref.ID) {
			ids = append(ids, ref.ID)
		}
	}
	return ids
}

// covers reports whether a table goes back.
func (u undoing) covers(l *table.Layout) bool {
	return u.only == nil || slices.Contains(u.tables(), l.ID)
}

// isWithin reports whether all that goes back is in some tables. None stands for all.
func (u undoing) isWithin(ids []table.ID) bool {
	return ids == nil || u.only != nil && !slices.ContainsFunc(u.tables(), func(id table.ID) bool { return !slices.Contains(ids, id) })
}

// undoingOf returns the way from c back to a parent in the named tables, or in all. A merge's rules and members go back
// only if they are named.
func (w *Work) undoingOf(ctx context.Context, c, parent *history.Commit, names []string) (undoing, error) {
	u := undoing{commit: c, parent: parent, version: merge.Version{Commit: parent}}
	if len(c.Parents) == 1 && len(names) == 0 {
		return u, nil
	}
	before, errBefore := w.Repo.Graph.Snapshot(ctx, parent)
	after, errAfter := w.Repo.Graph.Snapshot(ctx, c)
	if err := errors.Join(errBefore, errAfter); err != nil {
		return u, err
	}
	data, err := withReserved(before, after)
	if len(names) > 0 && err == nil {
		data, u.only, err = w.withTablesOf(ctx, u, before, after, names)
	}
	if data.Hash() == before.Hash() {
		u.only = nil
	} else {
		u.version.Data = &data
	}
	return u, err
}

// withTablesOf returns after, with the named tables as they were before. It refuses tables that can't go back by themselves.
func (w *Work) withTablesOf(ctx context.Context, u undoing, before, after table.Snapshot, names []string) (table.Snapshot, []history.TableRef, error) {
	names = slices.Clone(names)
	for i, name := range names {
		names[i] = w.formerName(name, after.Catalog, before.Catalog)
	}
	tables, refs, err := restored(after, before, names)
	if err != nil {
		return after, nil, fmt.Errorf("in %s: %w", u.commit.Hash.Short(), err)
	}
	data, err := after.Env.Assemble(tables, after.Catalog.Views)
	if err != nil {
		return after, nil, err
	}
	u.only = refs
	err = cmp.Or(auditViews(after, data), auditLinks(ctx, after, data), w.auditParents(ctx, u.commit, u.parent, after, before, data, u.covers))
	if err != nil {
		return after, nil, fmt.Errorf("those tables of %s can't go back alone: %w; name the tables that belong together, or none", u.commit.Hash.Short(), err)
	}
	return data, refs, nil
}

// formerName returns what some earlier catalogs call a table that has been renamed since, or else the name itself.
func (w *Work) formerName(name string, earlier ...*table.Catalog) string {
	now := w.Data.Catalog.Table(name)
	if now == nil || slices.ContainsFunc(earlier, func(c *table.Catalog) bool { return c.Table(name) != nil }) {
		return name
	}
	for _, c := range earlier {
		if l := history.RefTo(now).In(c); l != nil {
			return l.Name
		}
	}
	return name
}

// requireNoneHeld refuses to take some tables back alone while rows of those wait on a review branch.
func (w *Work) requireNoneHeld(ctx context.Context, u undoing, review *history.Commit) error {
	held, err := w.Repo.Graph.OwnDelta(ctx, review)
	for _, t := range held.Tables {
		if u.covers(t.Layout()) {
			return fmt.Errorf("rows of %s wait for review in %s: revert all of that commit, or review them first", u.commit.Hash.Short(), t.Layout().Name)
		}
	}
	return err
}
