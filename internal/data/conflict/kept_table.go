package conflict

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
)

// A table that is kept against its drop is the merge of the keeper's table with the one that was dropped.

// restoreTable is for an answer that has kept a table. What clashes in that merge gets conflict rows.
func (o *Open) restoreTable(ctx context.Context, c *record.Conflict, keeper Side) error {
	if o.InTurn || keeper == Base || c.Aspects&record.OfExistence == 0 || c.Sides[keeper.Other()].Data != nil {
		return nil
	}
	r, err := o.newRescue(ctx, c.Source)
	if err != nil {
		return err
	}
	r.keeper = keeper
	r.deleter = keeper.Other()
	shared := o.graph.Ancestry(r.past.heads[keeper]...)
	commits, err := shared.MissingOf(history.Reshaping(), r.past.heads[r.deleter]...)
	if err != nil {
		return err
	}
	ref := history.RefTo(c.Table)
	drops, err := o.graph.DropsIn(commits, shared, func(catalog *table.Catalog) bool { return ref.In(catalog) != nil })
	if len(drops) > 0 && len(o.Parents) > 0 && err == nil {
		drops, err = r.withEchoesOfDrops(ctx, drops, shared, ref)
	}
	for i := 0; i < len(drops) && err == nil; i++ {
		err = r.mergeDropped(ctx, o.currentTable(c.Table), drops[i], shared, drops[:i])
	}
	return err
}

// withEchoesOfDrops is withAcceptances and withEchoes for a table.
func (r *rescue) withEchoesOfDrops(ctx context.Context, drops []history.Ending, shared *history.Ancestry, ref history.TableRef) ([]history.Ending, error) {
	commits, err := shared.Missing(r.past.heads[r.deleter]...)
	if err == nil {
		commits, err = r.graph.Standing(commits, r.past.heads[r.deleter]...)
	}
	if err != nil {
		return nil, err
	}
	echoes, err := r.graph.EchoesIn(commits, shared, func(catalog *table.Catalog) bool { return ref.In(catalog) != nil })
	for i := 0; i < len(echoes) && err == nil; i++ {
		counts := echoes[i].IsAnswer()
		if !counts {
			counts, err = r.past.meetings.Unchanged(ctx, echoes[i].Before, drops[0], ref)
		}
		if counts {
			drops = append(drops, echoes[i])
		}
	}
	return drops, err
}

// mergeDropped merges in a table as one drop found it.
func (r *rescue) mergeDropped(ctx context.Context, l *table.Layout, drop history.Ending, shared *history.Ancestry, earlier []history.Ending) error {
	before, errBefore := r.past.meetings.Before(ctx, drop, shared, earlier...)
	now, err := r.editor.Snapshot(ctx)
	if err := errors.Join(errBefore, err); err != nil {
		return err
	}
	base, errBase := r.withTableOf(ctx, now, l, before.Shared)
	dropped, err := r.withTableOf(ctx, now, l, before.Last)
	if err := errors.Join(errBase, err); err != nil || base == nil || dropped == nil || base.Hash() == dropped.Hash() {
		return err
	}
	versions := [3]merge.Version{Base: {Data: base}}
	versions[r.keeper].Data = &now
	versions[r.deleter].Data = dropped
	merged, err := merge.Apply(ctx, r.graph, versions[Base], versions[Ours], versions[Theirs], "")
	if err != nil {
		return err
	}
	r.use(merged.Data.Edit())
	r.forgetWhereabouts()
	r.rescued = true
	for c, err := range merged.Conflicts.All(nil) {
		if err == nil && !mayFollow(c) { // Refresh finds the others
			c.Revision = 1
			err = r.conflicts.Add(c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// withTableOf returns some tables with another version of one of them, or nil if that version lacks it.
func (r *rescue) withTableOf(ctx context.Context, tables table.Snapshot, l *table.Layout, version table.Snapshot) (*table.Snapshot, error) {
	at := slices.Index(table.MatchTables(tables.Catalog, version.Catalog), tables.Catalog.Position(l.Name))
	if at < 0 {
		return nil, nil
	}
	view := r.viewOf(tables)
	if _, err := view.copyTable(ctx, newReader(version), version.At(at), tables.Catalog.Table(l.Name)); err != nil {
		return nil, err
	}
	data, err := view.editor.Snapshot(ctx)
	return &data, err
}
