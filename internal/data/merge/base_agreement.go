package merge

import (
	"context"
	"errors"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// An agreement works out one table of a base from both sides' views of it (see base_decisions.go).
type agreement struct {
	ours, theirs *decisions
	// views are the table in our view and in theirs. They are declared alike.
	views [3]table.Table
	// whole says that the base's rows are of no use, so that the views alone count.
	whole bool
}

// agreedBase returns the base with all that both sides decided alike. A count on which they decided differently is
// unknown there.
func (m *Merger) agreedBase(ctx context.Context, base Version, ours, theirs *decisions) (Version, error) {
	var data [3]table.Snapshot
	for side, v := range [...]Version{base, ours.view, theirs.view} {
		var err error
		if data[side], err = v.Snapshot(ctx, m.graph); err != nil {
			return Version{}, err
		}
	}
	onlyDecided := !ours.counted || !theirs.counted
	if onlyDecided && data[Ours].Hash() == data[Theirs].Hash() && !ours.view.HasUnknownCells && !theirs.view.HasUnknownCells {
		base.Unknown = nil
		base.HasUnknownCells = false
		return base.With(data[Ours], nil), nil
	}
	agreed, err := agreeByTable(ctx, base, data, ours, theirs)
	if err != nil {
		return Version{}, err
	}
	return m.markUnagreed(ctx, agreed, ours, theirs)
}

// markUnagreed makes a count unknown if both sides decided on it and the base has it as neither view does. That
// happens where the views can't be compared, because a row was moved or a table altered while a merge was open.
func (m *Merger) markUnagreed(ctx context.Context, base Version, ours, theirs *decisions) (Version, error) {
	var deltas [3]table.Delta
	for side, view := range map[Side]Version{Ours: ours.view, Theirs: theirs.view} {
		var err error
		if deltas[side], err = base.ChangesTo(ctx, m.graph, view); err != nil {
			return Version{}, err
		}
	}
	return m.markUnknown(ctx, base, func(u *unknownMarker) error {
		first, err := u.decidedCounts(deltas[Ours], ours)
		if err != nil {
			return err
		}
		second, err := u.decidedCounts(deltas[Theirs], theirs)
		if err != nil {
			return err
		}
		maps.DeleteFunc(first, func(cell cellPlace, _ bool) bool { return !second[cell] })
		return u.markCells(first)
	})
}

// agreeByTable is agreedBase for views that differ. data holds the tables of the base and of both views.
func agreeByTable(ctx context.Context, base Version, data [3]table.Snapshot, ours, theirs *decisions) (Version, error) {
	merged := data[Base]
	unknown := maps.Clone(base.Unknown)
	redefined := ours.beyondCells && theirs.beyondCells
	for _, own := range data[Ours].Tables() {
		other, err := data[Theirs].Table(own.Name)
		if err != nil || !table.SameSchema(own.Layout, other.Layout) || ours.view.IsPartlyUnknown(own.Layout) || theirs.view.IsPartlyUnknown(own.Layout) {
			continue
		}
		old := history.RefTo(own.Layout).In(data[Base].Catalog)
		if !redefined && !table.SameSchema(old, own.Layout) {
			continue
		}
		a := &agreement{ours: ours, theirs: theirs, views: [3]table.Table{Ours: own, Theirs: other}}
		if own.Rows, err = a.rows(ctx, base, data[Base], old); err != nil {
			return Version{}, err
		}
		if merged, err = replaceTable(merged, old, own); err != nil {
			return Version{}, err
		}
		if redefined && old != nil {
			maps.DeleteFunc(unknown, func(id table.ID, _ record.Aspect) bool { return slices.Contains(bases.Identities(old), id) })
		}
	}
	base.Unknown = unknown
	base.HasUnknownCells = true
	return base.With(merged, nil), nil
}

// rows returns the agreed rows, given the base's layout of the table, or nil.
func (a *agreement) rows(ctx context.Context, base Version, data table.Snapshot, old *table.Layout) (start tree.Tree, err error) {
	ours, theirs := a.views[Ours], a.views[Theirs]
	a.whole = old == nil || base.Unknown[old.ID]&record.OfWhole != 0
	if !a.whole {
		start, err = data.Env.Carry(ctx, data.At(data.Catalog.Position(old.Name)), ours.Layout)
		a.whole = errors.Is(err, table.ErrRekey)
	}
	if a.whole {
		return a.edited(ctx, ours.Rows, tree.Diff(ours.Rows, theirs.Rows))
	}
	if err != nil {
		return start, err
	}
	return a.edited(ctx, start, tree.Diff(start, ours.Rows))
}

// edited returns the base's rows with what is agreed at the key of each change.
func (a *agreement) edited(ctx context.Context, start tree.Tree, changes tree.Changes) (tree.Tree, error) {
	return start.Apply(ctx, func(yield func(tree.Edit, error) bool) {
		for c, err := range changes {
			var cells []byte
			if err == nil {
				cells, err = a.row(c.Key, c.Old)
			}
			if !yield(tree.Edit{Key: c.Key, Value: cells, Delete: cells == nil}, err) || err != nil {
				return
			}
		}
	})
}

// row returns what the base is to have in place of one of its rows. Nil is no row.
func (a *agreement) row(key, base []byte) (_ []byte, err error) {
	l := a.views[Ours].Layout
	rows := [3][]byte{Base: base}
	if a.whole {
		rows[Base] = rowops.UnknownRow(l)
	}
	text, _, err := rowops.KeyAsJSON(l, key)
	if err != nil {
		return nil, err
	}
	for _, side := range [...]Side{Ours, Theirs} {
		if rows[side], err = a.viewRow(side, key, string(text)); err != nil {
			return nil, err
		}
	}
	decided := func(column int) bool { return a.isDecided(string(text), column) }
	if rows[Base] != nil && rows[Ours] != nil && rows[Theirs] != nil {
		return a.cells(key, rows, decided)
	}
	// A row that both removed stays in the base, since they may have put it under different keys.
	if decided(-1) && rows[Ours] != nil && rowops.Same(rows[Ours], rows[Theirs]) && !rowops.HasUnknown(rows[Ours]) {
		return rows[Ours], nil
	}
	return rows[Base], nil
}

// isDecided reports whether a change that both views have in a cell, or for column -1 in a whole row, must come
// from a decision.
func (a *agreement) isDecided(shownKey string, column int) bool {
	l := a.views[Ours].Layout
	return !a.ours.counted || !a.theirs.counted || a.ours.places.covers(l, shownKey, column) && a.theirs.places.covers(l, shownKey, column)
}

// viewRow returns a view's row. If both curators also edited by hand, a count that is not as its decision left it
// is unknown there: each may have seen one more, or both have finished one decision.
func (a *agreement) viewRow(side Side, key []byte, shownKey string) ([]byte, error) {
	cells, _, err := a.views[side].Rows.Get(key)
	if err != nil || !a.ours.counted || !a.theirs.counted || cells == nil {
		return cells, err
	}
	l := a.views[side].Layout
	decided := [3]*decisions{Ours: a.ours, Theirs: a.theirs}[side]
	values, err := rowops.Decode(l, key, cells)
	if err != nil {
		return nil, err
	}
	for i, column := range l.Columns {
		if column.Type.Kind == value.KindCounter && decided.places.covers(l, shownKey, i) && !decided.places.gave(l, shownKey, i, values[i]) {
			values[i] = rowops.Unknown()
		}
	}
	return l.AppendCells(nil, values), nil
}

// cells is for a row that the base and both views have. What both counted while their merges were open, in a cell that
// no decision can have reached, is ordinary work.
func (a *agreement) cells(key []byte, rows [3][]byte, decided func(column int) bool) (_ []byte, err error) {
	l := a.views[Ours].Layout
	var values [3][]value.Value
	for side, cells := range rows {
		if values[side], err = rowops.Decode(l, key, cells); err != nil {
			return nil, err
		}
	}
	for _, i := range rowops.CellColumns(l) {
		base := values[Base][i]
		ours := values[Ours][i]
		theirs := values[Theirs][i]
		sure := rowops.IsUnknown(base) || decided(i)
		switch {
		case ours.Equal(base) || theirs.Equal(base):
		case sure && ours.Equal(theirs):
			values[Base][i] = ours
		case l.Columns[i].Type.Kind == value.KindCounter && (sure || a.ours.beyondCells && a.theirs.beyondCells):
			values[Base][i] = rowops.Unknown()
		}
	}
	return l.AppendCells(nil, values[Base]), nil
}
