package merge

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// One side changes a parent's key while the other gives it children. Under ON UPDATE CASCADE those children follow
// their parent to wherever the merged tables have it, as they would have if they had been there first.

// followParents moves each side's children after their parents, and then places the rows that were waiting.
func (s *step) followParents(ctx context.Context, mergers []*rowMerger) error {
	if !slices.ContainsFunc(s.merged.Catalog().Links(), rowops.Cascades) && len(s.moves[Ours])+len(s.moves[Theirs]) == 0 {
		return nil
	}
	for _, p := range s.parentsFirst() {
		f := &cascader{step: s, plan: p, moved: map[string][]byte{}, restated: map[string]*record.Conflict{}}
		if i := slices.IndexFunc(mergers, func(r *rowMerger) bool { return r.plan == p }); i >= 0 {
			f.merger = mergers[i]
		}
		if err := f.run(ctx); err != nil {
			return err
		}
	}
	return nil
}

// parentsFirst returns the plans in an order in which a cascade can go through them.
func (s *step) parentsFirst() (order []*tablePlan) {
	seen := map[*tablePlan]bool{}
	var visit func(p *tablePlan)
	visit = func(p *tablePlan) {
		if seen[p] {
			return
		}
		seen[p] = true
		for _, link := range s.cascadesTo(p) {
			visit(s.planOf(link.Target))
		}
		order = append(order, p)
	}
	for _, p := range s.plans {
		visit(p)
	}
	return order
}

// cascadesTo returns a table's foreign keys that follow their parents.
func (s *step) cascadesTo(p *tablePlan) (links []*table.Link) {
	for _, link := range s.merged.Catalog().Links() {
		if rowops.Cascades(link) && link.Child.Name == p.Layout.Name {
			links = append(links, link)
		}
	}
	return links
}

// A cascader moves the rows of one table after their parents.
type cascader struct {
	*step
	plan *tablePlan
	// merger is nil unless the table was merged row by row.
	merger  *rowMerger
	rows    *table.Rows
	parents [3][]parentLookup
	// following are the rows that must follow a parent, and moved has their new keys by their old ones.
	following []followingRow
	moved     map[string][]byte
	// handled has the keys of the rows in delete conflicts, and added those of the rows that each side added.
	handled map[string]bool
	added   [3]map[string]bool
	// restated has, by ID, the cell conflicts in which a side followed a parent.
	restated map[string]*record.Conflict
}

// followingRow is a row that follows its parent, and what it was before.
type followingRow struct {
	pendingRow
	was rowops.Row
}

func (row followingRow) change() rowops.Change { return rowops.Change{Was: row.was, Now: row.Row} }

// run makes the table's rows follow their parents, places those that were waiting for a key, and records the moves.
func (f *cascader) run(ctx context.Context) (err error) {
	for _, side := range [...]Side{Ours, Theirs} {
		if f.parents[side], err = f.parentLookups(ctx, f.plan, side); err != nil {
			return err
		}
	}
	if len(f.parents[Ours])+len(f.parents[Theirs]) > 0 || len(f.plan.groups.swaps()) > 0 {
		if err := f.moveChildren(ctx); err != nil {
			return err
		}
	}
	for _, a := range f.plan.waiting {
		row, err := f.follow(a.side, a.Row, nil)
		if err != nil {
			return err
		}
		f.plan.noteMergedKey(a.side, a.Key, row.Key)
		a.distinct = a.distinct && bytes.Equal(a.Key, row.Key)
		a.Row = row
		f.plan.noteKeyChange(a)
		if err := f.merger.place(ctx, a); err != nil {
			return err
		}
	}
	return f.merged.RecordMoves(f.plan.Layout, f.plan.keyChanges...)
}

// moveChildren collects all the rows that must follow a parent, and removes them before it places any, since one may
// need the key of another.
func (f *cascader) moveChildren(ctx context.Context) (err error) {
	if f.rows, err = f.merged.Table(f.plan.Layout.Name); err != nil {
		return err
	}
	contested, err := f.followInConflicts()
	if err != nil {
		return err
	}
	swapped, err := f.followInSwaps()
	if err != nil {
		return err
	}
	for _, side := range [...]Side{Ours, Theirs} {
		if err := f.followChangedRows(ctx, side); err != nil {
			return err
		}
	}
	if err := cmp.Or(f.dropAgreedCells(), f.followContested(contested)); err != nil {
		return err
	}
	if f.merger == nil { // one side has all the rows, and one that would replace another stays an orphan instead
		f.following, err = rowops.Unblocked(f.rows, f.following, followingRow.change)
		if err != nil {
			return err
		}
	}
	for _, row := range f.following {
		f.plan.rewritten = true
		f.moved[string(row.was.Key)] = row.Key
		if err := f.rows.Set(row.was.Key, nil); err != nil {
			return err
		}
	}
	if err := record.RekeyCells(f.found, f.rows.Layout, f.moved); err != nil {
		return err
	}
	if err := f.placeFollowing(ctx); err != nil {
		return err
	}
	return f.addSwapConflicts(swapped)
}

// follow returns a side's row with its references as the merged tables have those parents. If wrote is set, it says
// which references to look at.
func (f *cascader) follow(side Side, row rowops.Row, wrote func(*table.Link) bool) (rowops.Row, error) {
	if len(f.parents[side]) == 0 || row.Data == nil {
		return row, nil
	}
	values, err := rowops.Decode(f.plan.Layout, row.Key, row.Data)
	if err != nil {
		return row, err
	}
	for _, r := range f.parents[side] {
		if wrote != nil && !wrote(r.link) {
			continue
		}
		now, err := r.lookUp(rowops.Pick(values, r.link.ChildColumns))
		if err == nil && now != nil {
			row, err = rowops.WithReference(r.link, row, now)
		}
		if err != nil {
			return row, err
		}
	}
	return row, nil
}

// followChangedRows finds the rows in which a side wrote a reference to a parent that is elsewhere by now.
func (f *cascader) followChangedRows(ctx context.Context, side Side) error {
	if len(f.parents[side]) == 0 {
		return nil
	}
	changes, err := f.mergedChanges(ctx, f.plan, side)
	if err != nil {
		return err
	}
	own, err := f.trailOf(f.plan, side)
	if err != nil {
		return err
	}
	f.added[side] = map[string]bool{}
	visit := func(was, now rowops.Row) error {
		if was.Data == nil {
			f.added[side][string(now.Key)] = true
		}
		return f.followChangedRow(side, was, now)
	}
	for _, row := range f.plan.groups.changedRows(side) {
		if err := visit(row[Base], row[side]); err != nil {
			return err
		}
	}
	for c, err := range changes {
		if err != nil {
			return err
		}
		if c.New == nil || f.plan.groups.has(c.Key) {
			continue
		}
		moved, err := own.touches(c.Key)
		if err != nil {
			return err
		}
		if moved {
			c.Old = nil // that was another row
		}
		if err := visit(rowops.Row{Key: c.Key, Data: c.Old}, rowops.Row{Key: c.Key, Data: c.New}); err != nil {
			return err
		}
	}
	return nil
}

// followChangedRow collects one row that a side changed from was to now, if the merged table has its reference as that
// side wrote it.
func (f *cascader) followChangedRow(side Side, was, now rowops.Row) error {
	followed, err := f.follow(side, now, nil)
	if err != nil || followed.Equal(now) {
		return err
	}
	key := f.plan.mergedKeys[side][string(now.Key)]
	if key == nil {
		key = bytes.Clone(now.Key)
	}
	if err := f.followInCells(side, key, followed); err != nil {
		return err
	}
	if side == Theirs {
		if clashed, err := f.clashOnSwappedParent(was, now, followed); clashed || err != nil {
			return err
		}
	}
	return f.followMergedRow(side, was, now, rowops.Row{Key: key})
}

// followMergedRow is the rest of followChangedRow, given the row's key in the merged table.
func (f *cascader) followMergedRow(side Side, was, now, merged rowops.Row) error {
	l := f.rows.Layout
	waits := func(a pendingRow) bool { return a.side == side && bytes.Equal(a.Key, merged.Key) }
	if f.handled[string(merged.Key)] || slices.ContainsFunc(f.plan.waiting, waits) {
		return nil
	}
	var err error
	if merged.Data, err = f.rows.Get(merged.Key); merged.Data == nil {
		return err
	}
	var rows [3][]value.Value
	for i, row := range [...]rowops.Row{was, now, merged} {
		if rows[i], err = rowops.Decode(l, row.Key, row.Data); err != nil {
			return err
		}
	}
	followed, err := f.follow(side, merged, func(link *table.Link) bool {
		written := rowops.Pick(rows[1], link.ChildColumns)
		stands := rowops.EqualValues(written, rowops.Pick(rows[2], link.ChildColumns))
		changed := rows[0] == nil || !rowops.EqualValues(written, rowops.Pick(rows[0], link.ChildColumns))
		return stands && changed
	})
	if err == nil && !followed.Equal(merged) {
		f.handled[string(merged.Key)] = true // the other side may have the row too
		f.following = append(f.following, followingRow{pendingRow{Row: followed, side: side}, merged})
	}
	return err
}

// placeFollowing puts the following rows under their new keys.
func (f *cascader) placeFollowing(ctx context.Context) error {
	if err := f.forgetMovesOfDeletedRows(); err != nil {
		return err
	}
	var changes []table.KeyChange
	for _, row := range f.following {
		var err error
		row.distinct = row.distinct || f.added[row.side][string(row.Key)]
		if f.merger == nil {
			err = f.rows.Set(row.Key, row.Data)
		} else {
			err = f.merger.place(ctx, row.pendingRow)
		}
		if err != nil {
			return err
		}
		if !bytes.Equal(row.was.Key, row.Key) {
			f.plan.noteMergedKey(row.side, row.was.Key, row.Key)
			changes = append(changes, table.KeyChange{From: row.was.Key, To: row.Key})
		}
	}
	f.plan.keyChanges = chainKeys(f.plan.keyChanges, changes)
	return nil
}

// forgetMovesOfDeletedRows drops the moves that end where there is no row, if a following row needs that key. The
// deleted row's trail would otherwise lead to that row.
func (f *cascader) forgetMovesOfDeletedRows() error {
	if len(f.plan.keyChanges) == 0 {
		return nil
	}
	wasEmpty := map[string]bool{}
	for _, row := range f.following {
		occupant, err := f.rows.Get(row.Key)
		if err != nil {
			return err
		}
		wasEmpty[string(row.Key)] = occupant == nil && f.moved[string(row.Key)] == nil
	}
	f.plan.keyChanges = slices.DeleteFunc(f.plan.keyChanges, func(c table.KeyChange) bool { return wasEmpty[string(c.To)] })
	return nil
}

// chainKeys returns the net effect of two sets of changes, one made after the other.
func chainKeys(first, second []table.KeyChange) []table.KeyChange {
	if len(second) == 0 {
		return first
	}
	arrived, left := map[string]int{}, map[string]bool{}
	for i, c := range first {
		arrived[string(c.To)] = i
		left[string(c.From)] = true
	}
	for _, c := range second {
		if i, ok := arrived[string(c.From)]; ok {
			first[i].To = c.To
		} else if !left[string(c.From)] {
			first = append(first, c)
		}
	}
	return slices.DeleteFunc(first, func(c table.KeyChange) bool { return bytes.Equal(c.From, c.To) })
}
