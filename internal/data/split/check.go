package split

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// soundDraft is putBack, but also returns nil if those tables would break a constraint.
func (b *backlog) soundDraft(ctx context.Context) (*draft, error) {
	d, err := b.putBack(ctx)
	if d == nil {
		return nil, err
	}
	if sound, err := b.standsAlone(ctx, d); !sound {
		return nil, err
	}
	return d, nil
}

// standsAlone reports whether a draft keeps its own constraints. If not, it picks what is at fault. Where the backlog
// only edits rows of a real base, the ties have seen to that.
func (b *backlog) standsAlone(ctx context.Context, d *draft) (bool, error) {
	if b.onlyEditsRows() {
		return true, nil
	}
	base, err := b.input.BaseTables(ctx, b.graph)
	if err != nil {
		return false, err
	}
	faults := &trial{tables: d.data.Edit(), conflicts: record.NewLedger(b.graph.Env)}
	if err := faults.checkDefinitions(base.Catalog, d.tip.Catalog); err != nil {
		return false, err
	}
	for _, t := range d.data.Tables() {
		if faults.conflicts.Count() > 0 {
			break
		}
		if err := faults.checkRows(ctx, t, base, d.tip); err != nil {
			return false, err
		}
	}
	if faults.conflicts.Count() == 0 {
		return true, nil
	}
	return false, b.held.holdConflicts(ctx, faults)
}

// checkDefinitions adds the views and foreign keys that don't work, though they do in the other versions.
func (t *trial) checkDefinitions(versions ...*table.Catalog) error {
	env := t.tables.Env()
	broken, err := record.BrokenDefinitions(env, t.tables.Catalog())
	if err != nil {
		return err
	}
	for _, c := range broken {
		excused, err := record.BrokenAlready(env, c, t.tables.Catalog(), versions...)
		if err == nil && !excused {
			err = t.conflicts.Add(c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkRows adds the constraints that one table breaks. Each of its constraints held in the backlog or in the base, so
// it checks the changes since there.
func (t *trial) checkRows(ctx context.Context, own table.Table, base, tip table.Snapshot) error {
	report := record.ReportTo(t.conflicts.Add)
	catalog := t.tables.Catalog()
	versions := []table.Snapshot{tip}
	if catalog.Hash() != tip.Catalog.Hash() {
		versions = append(versions, base)
	}
	for _, link := range catalog.Links() {
		heldIn := func(v table.Snapshot) bool { return declares(v, link.Child) && declares(v, link.Target) }
		if link.Child == own.Layout && link.Broken == nil && !slices.ContainsFunc(versions, heldIn) {
			return rowops.CheckTable(ctx, t.tables, own.Name, report)
		}
	}
	for _, v := range versions {
		if !declares(v, own.Layout) {
			continue
		}
		was := v.At(v.Catalog.Position(own.Name))
		if err := rowops.CheckChanges(ctx, t.tables, own.Name, tree.Diff(was.Rows, own.Rows), report); err != nil {
			return err
		}
	}
	return nil
}

func declares(version table.Snapshot, l *table.Layout) bool {
	return table.SameSchema(version.Catalog.Table(l.Name), l)
}

// movesClashesToReview reports whether the first commit merges cleanly, and the second then has every conflict that
// the whole backlog has. If not, it picks more.
func (b *backlog) movesClashesToReview(ctx context.Context, first, second *history.Commit) (bool, error) {
	m := b.shared.Fork()
	landing, err := tryMerge(ctx, m, first)
	if err != nil {
		return false, err
	}
	b.lastTried(first, landing)
	if landing.count > 0 {
		return false, b.held.holdConflicts(ctx, landing)
	}
	if b.clashes.count == 0 {
		return true, nil
	}
	if b.change.From.Hash() != b.change.To.Hash() { // a rebuilt table's rows are matched up anew in each merge
		if m, err = b.afterCommit(ctx, m); err != nil {
			return false, err
		}
	}
	review, err := tryMerge(ctx, m, second)
	if err != nil {
		return false, err
	}
	all := true
	for c, err := range b.clashes.conflicts.All(nil) {
		if err != nil {
			return false, err
		}
		if !review.hasAt(c.Place()) {
			all = false
			b.held.holdInvolved(c, b.clashes.tables.Catalog())
		}
	}
	return all, nil
}

// afterCommit returns a merger that starts from a commit of what another has.
func (b *backlog) afterCommit(ctx context.Context, m *merge.Merger) (*merge.Merger, error) {
	merged, err := m.Commit(ctx, history.Draft{Derived: true})
	if err != nil {
		return nil, err
	}
	return m.Start(ctx, merged)
}

// hasAt reports whether there is a conflict at a place.
func (t *trial) hasAt(place []byte) bool {
	for _, err := range t.conflicts.All(place) {
		return err == nil
	}
	return false
}
