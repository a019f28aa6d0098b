package merge

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/data/merge/definitions"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// A pendingRow is a row of one side's that has yet to be put in the merged table.
type pendingRow struct {
	rowops.Row
	side Side
	// distinct says that it is known not to be the row that it may meet under its key, however alike they are.
	distinct bool
	// from is the row's key in ours, or nil if ours lacks it.
	from []byte
}

// mergeMoved merges what can't be merged key by key.
func (r *rowMerger) mergeMoved(ctx context.Context) error {
	if err := r.mergeMoveGroups(ctx); err != nil {
		return err
	}
	return r.findDuplicateDeletes(ctx)
}

// mergeMoveGroups merges the keys that were set aside, and notes the moves that ours gets from them.
func (r *rowMerger) mergeMoveGroups(ctx context.Context) error {
	groups := r.plan.groups
	if groups == nil {
		return nil
	}
	for _, keys := range groups.keysByGroup {
		if err := r.mergeMoveGroup(ctx, groups.identifyRows(keys)); err != nil {
			return err
		}
	}
	untied, err := groups.trails[Theirs].changes(groups.has)
	r.plan.keyChanges = append(r.plan.keyChanges, untied...)
	return err
}

// mergeMoveGroup merges one group, unless it is a swap.
func (r *rowMerger) mergeMoveGroup(ctx context.Context, group *moveGroup) error {
	for _, at := range group.keys {
		r.plan.noteMergedKey(Ours, at.key, at.key)
		r.plan.noteMergedKey(Theirs, at.key, at.key)
	}
	clashing := slices.DeleteFunc(slices.Clone(group.rows), func(row *rowVersions) bool { return !r.clashes(group, row) })
	groups := r.plan.groups
	if len(clashing) > 0 && !group.holdsOnly(clashing[0]) || group.strands() {
		r.plan.parkDisplaced(group)
		groups.swapped = append(groups.swapped, group) // it waits until its rows have followed their parents
		for _, at := range group.keys {
			at.swapped = true
		}
		return nil
	}
	groups.separable = append(groups.separable, group)
	if len(clashing) > 0 {
		return r.keepOnlyRow(group, clashing[0])
	}
	return r.mergeAgreed(ctx, group)
}

// unchanged reports whether a side has a row as the base has it. A hidden key is no part of a row.
func (r *rowMerger) unchanged(row *rowVersions, side Side) bool {
	if row[side].Data == nil || row.moved(side) && !r.rows.Keyless() {
		return false
	}
	return rowops.Same(row[side].Data, row[Base].Data) || r.onlyBackfilled(row, side)
}

// onlyBackfilled reports whether all that a side changed in a row is what it got when that side added columns.
func (r *rowMerger) onlyBackfilled(row *rowVersions, side Side) bool {
	was, now := r.reader.Was, r.reader.Now
	if was.Reset(row[Base].Key, row[Base].Data) != nil || now.Reset(row[side].Key, row[side].Data) != nil {
		return false // whoever reads the row next reports it
	}
	return !slices.ContainsFunc(r.cells, func(i int) bool {
		column := r.plan.Columns[i]
		if column.Sides[Base] == nil && column.Sides[side] != nil && column.Sides[side].IsBackfill(now.Key(), now.Column(i)) {
			return false
		}
		return rowops.Wrote(was, now, i)
	})
}

// clashes reports whether the sides did things to a row that don't go together.
func (r *rowMerger) clashes(group *moveGroup, row *rowVersions) bool {
	switch {
	case r.unchanged(row, Ours) || r.unchanged(row, Theirs) || rowops.Same(row[Ours].Key, row[Theirs].Key):
		return false
	case row[Ours].Key != nil && row[Theirs].Key != nil:
		return !r.onlyRenumbered(row)
	default:
		return !r.reentered(group, row)
	}
}

// onlyRenumbered reports whether each side that moved a row rebuilt a table without a key. Any other move of a hidden
// key is an import's guess that one row became another.
func (r *rowMerger) onlyRenumbered(row *rowVersions) bool {
	return r.rows.Keyless() && (!row.moved(Ours) || r.rebuilt(Ours)) && (!row.moved(Theirs) || r.rebuilt(Theirs))
}

func (r *rowMerger) rebuilt(side Side) bool {
	return slices.ContainsFunc(r.plan.Columns, func(c *definitions.Column) bool {
		return c.Sides[Base] != nil && c.Sides[side] != nil && c.Sides[Base].Making() != c.Sides[side].Making()
	})
}

// reentered reports whether one side moved a row, and the other deleted it and typed it in again under that very key.
func (r *rowMerger) reentered(group *moveGroup, row *rowVersions) bool {
	for _, side := range [...]Side{Ours, Theirs} {
		if row.moved(side) && row[side.Other()].Key == nil {
			return group.added(side.Other(), r.plan.groups.keys[string(row[side].Key)]).Key != nil
		}
	}
	return false
}

// holdsOnly reports whether nothing is left in the group but one row, once the deletes that clash with nothing are made.
func (group *moveGroup) holdsOnly(only *rowVersions) bool {
	for _, side := range [...]Side{Ours, Theirs} {
		for _, at := range group.keys {
			row := group.holders[side][string(at.key)]
			deleted := row != nil && row[side.Other()].Key == nil && row[side].Equal(row[Base])
			if at.cells[side] != nil && row != only && !deleted {
				return false
			}
		}
	}
	return true
}

// keepOnlyRow is for a group that comes down to one row, which clashes. It removes the others, and defers that one.
func (r *rowMerger) keepOnlyRow(group *moveGroup, row *rowVersions) error {
	for _, at := range group.keys {
		if at.cells[Ours] != nil && group.holders[Ours][string(at.key)] != row {
			if err := r.rewrite(at.key, nil); err != nil {
				return err
			}
		}
	}
	r.plan.noteMergedKey(Theirs, row[Theirs].Key, row[Ours].Key)
	r.deferRow(row)
	return nil
}

// deferRow leaves a row to mergeRemovals, which makes the delete conflicts.
func (r *rowMerger) deferRow(row *rowVersions) {
	r.plan.deferred = append(r.plan.deferred, *row)
	r.removals = true
}

// mergeAgreed merges a group in which no row clashes. Rows leave their keys first, since others may need them.
func (r *rowMerger) mergeAgreed(ctx context.Context, group *moveGroup) error {
	var pending []pendingRow
	for _, row := range group.rows {
		moved, err := r.mergeInPlace(ctx, group, row)
		if err != nil {
			return err
		}
		if moved.Key != nil {
			pending = append(pending, pendingRow{Row: moved, side: Theirs, distinct: !r.reentered(group, row), from: row[Ours].Key})
		}
	}
	for _, at := range group.keys {
		at.free = group.addedAlone(Ours, at) || group.addedAlone(Theirs, at)
		if added := group.added(Theirs, at); added.Key != nil {
			occupant := group.holders[Ours][string(at.key)]
			pending = append(pending, pendingRow{Row: added, side: Theirs, distinct: occupant != nil && !r.reentered(group, occupant)})
		}
	}
	for _, row := range pending {
		if err := r.placeOrWait(group, row); err != nil {
			return err
		}
	}
	return nil
}

// mergeInPlace merges a row under the key that ours has for it. If the merged row belongs under another key, it
// removes ours and returns that row, for the caller to place.
func (r *rowMerger) mergeInPlace(ctx context.Context, group *moveGroup, row *rowVersions) (moved rowops.Row, err error) {
	merged, err := r.mergeVersions(ctx, group, row)
	if err != nil {
		return rowops.Row{}, err
	}
	r.plan.noteMergedKey(Ours, row[Ours].Key, merged.Key)
	r.plan.noteMergedKey(Theirs, row[Theirs].Key, merged.Key)
	if row[Ours].Key == nil && row[Theirs].Key == nil {
		r.deferRow(row) // each side may have typed it in again
	}
	inPlace := merged.Data
	if merged.Key != nil && !rowops.Same(merged.Key, row[Ours].Key) {
		moved = merged
		inPlace = nil
	}
	if row[Ours].Key == nil || rowops.Same(inPlace, row[Ours].Data) {
		return moved, nil
	}
	return moved, r.rewrite(row[Ours].Key, inPlace)
}

// mergeVersions returns what becomes of a row that doesn't clash.
func (r *rowMerger) mergeVersions(ctx context.Context, group *moveGroup, row *rowVersions) (merged rowops.Row, err error) {
	switch {
	case r.reentered(group, row):
		return row[row.keySide()], nil
	case row[Ours].Key == nil || row[Theirs].Key == nil:
		return rowops.Row{}, nil
	}
	merged.Key = row[row.keySide()].Key
	merged.Data, err = r.mergeCells(ctx, merged.Key, [3][]byte{row[Base].Data, row[Ours].Data, row[Theirs].Data})
	return merged, err
}

// keySide returns the side whose key the row gets. Only hidden keys can both differ from the base's and each other.
func (row *rowVersions) keySide() Side {
	if row.moved(Theirs) && (!row.moved(Ours) || bytes.Compare(row[Theirs].Key, row[Ours].Key) < 0) {
		return Theirs
	}
	return Ours
}

// mergeCells merges three versions of a row's cells, as if all were under one key. The base's may be nil.
func (r *rowMerger) mergeCells(ctx context.Context, key []byte, cells [3][]byte) ([]byte, error) {
	var was *table.Row
	if cells[Base] != nil {
		was = r.reader.Was
		if err := was.Reset(key, cells[Base]); err != nil {
			return nil, err
		}
	}
	if err := r.ourRow.Reset(key, cells[Ours]); err != nil {
		return nil, err
	}
	if err := r.reader.Now.Reset(key, cells[Theirs]); err != nil {
		return nil, err
	}
	if err := r.mergeValues(ctx, was, r.reader.Now); err != nil {
		return nil, err
	}
	return r.rows.AppendCells(nil, r.values), nil
}

// placeOrWait puts one of their rows under its key. If a row of ours is there, the newer of the two waits: it may yet
// follow a parent to another key.
func (r *rowMerger) placeOrWait(group *moveGroup, a pendingRow) error {
	occupant, err := r.rows.Get(a.Key)
	switch {
	case err != nil:
		return err
	case occupant == nil:
	case group.holders[Theirs][string(a.Key)] != nil && group.holders[Ours][string(a.Key)] == nil:
		r.plan.waiting = append(r.plan.waiting, pendingRow{rowops.Row{Key: a.Key, Data: occupant}, Ours, a.distinct, a.Key})
	default:
		r.plan.waiting = append(r.plan.waiting, a)
		return nil
	}
	r.plan.noteKeyChange(a)
	return r.rewrite(a.Key, a.Data)
}

// noteKeyChange notes that a row of ours gets another key, if it does.
func (p *tablePlan) noteKeyChange(a pendingRow) {
	if a.from != nil && !bytes.Equal(a.from, a.Key) {
		p.keyChanges = append(p.keyChanges, table.KeyChange{From: a.from, To: a.Key})
	}
}

// place puts a row under its key. If the other side has one there, they merge as two inserts of one key do.
func (r *rowMerger) place(ctx context.Context, a pendingRow) error {
	occupant, err := r.rows.Get(a.Key)
	if err != nil {
		return err
	}
	if occupant == nil {
		return r.rewrite(a.Key, a.Data)
	}
	var cells [3][]byte
	cells[a.side] = a.Data
	cells[a.side.Other()] = occupant
	conflicts := r.found.Count()
	merged, err := r.mergeCells(ctx, a.Key, cells)
	if err != nil {
		return err
	}
	if a.distinct && r.found.Count() == conflicts {
		// Two rows would become one, and a count be lost, just because they are alike.
		for _, i := range r.cells {
			cell := rowops.Row{Data: rowops.EncodeCell(r.values[i])}
			if r.values[i].IsNull() {
				continue
			}
			if err := r.clash(&record.Conflict{Kind: record.Cell, Table: r.rows.Layout, Key: a.Key, Column: i, Sides: [3]rowops.Row{{}, cell, cell}}); err != nil {
				return err
			}
		}
	}
	return r.rewrite(a.Key, merged)
}

// noteMergedKey notes that the row which a side has under one key is under another in the merged table. Either may be nil.
func (p *tablePlan) noteMergedKey(side Side, key, merged []byte) {
	if key == nil || merged == nil {
		return
	}
	if p.mergedKeys[side] == nil {
		p.mergedKeys[side] = map[string][]byte{}
	}
	p.mergedKeys[side][string(key)] = merged
}
