package merge

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// needsVirtualBase reports whether there are several nearest ancestors. Each then lacks what another has, which would
// count twice with it as the base.
func needsVirtualBase(bases []*history.Commit) bool { return len(bases) > 1 }

// baseOf returns the base of a merge with these nearest ancestors. Several are first merged into a virtual one.
func (m *Merger) baseOf(ctx context.Context, bases []*history.Commit) (Version, error) {
	switch {
	case len(bases) == 0:
		return Version{}, nil
	case !needsVirtualBase(bases):
		return AsBase(ctx, m.graph, bases[0])
	}
	if base, ok := m.virtual[history.KeyOf(bases)]; ok {
		return base, nil
	}
	base, err := m.join(ctx, bases)
	if err == nil {
		base, err = m.markOrderedCounts(ctx, base, bases)
	}
	for i := 0; i < len(bases) && err == nil; i++ {
		base, err = withUnknownCellsOf(ctx, m.graph, bases[i], base)
	}
	if err == nil {
		m.virtual[history.KeyOf(bases)] = base
	}
	return base, err
}

// join merges bases in the order given.
func (m *Merger) join(ctx context.Context, bases []*history.Commit) (Version, error) {
	inner, err := Start(ctx, m.graph, bases[0])
	if err != nil {
		return Version{}, err
	}
	inner.virtual = m.virtual
	for _, c := range bases[1:] {
		// What has clashed so far must clash with the next base too, which might otherwise remove or move the row.
		if inner.conflicts.Count() > 0 {
			if _, err := inner.asBase(ctx); err != nil {
				return Version{}, err
			}
			inner.ours.HasUnknownCells = true
		}
		if _, err := inner.Add(ctx, c, ""); err != nil {
			return Version{}, err
		}
	}
	return inner.asBase(ctx)
}

// markOrderedCounts marks as unknown the counts that depend on the order in which three or more bases are joined. That
// happens where a count was copied while it was undone elsewhere, and each side may have merged in another order.
func (m *Merger) markOrderedCounts(ctx context.Context, joined Version, bases []*history.Commit) (Version, error) {
	if len(bases) < 3 {
		return joined, nil
	}
	if differ, err := m.copiesDiffer(bases); !differ || err != nil {
		return joined, err
	}
	base := joined
	for first := 1; first < len(bases); first++ {
		other, err := m.join(ctx, slices.Concat(bases[first:], bases[:first]))
		if err != nil {
			return Version{}, err
		}
		changes, err := joined.ChangesTo(ctx, m.graph, other)
		if err != nil {
			return Version{}, err
		}
		if base, err = m.markUnknown(ctx, base, func(u *unknownMarker) error { return u.countsInBoth(changes, changes) }); err != nil {
			return Version{}, err
		}
	}
	return base, nil
}

// copiesDiffer reports whether some of the commits may have a copy behind them that another lacks.
func (m *Merger) copiesDiffer(commits []*history.Commit) (bool, error) {
	if !slices.ContainsFunc(commits, func(c *history.Commit) bool { return c.Marked(history.Copies) > 0 }) {
		return false, nil
	}
	for _, c := range commits {
		lacking, err := m.graph.Ancestry(c).Missing(commits...)
		if err != nil || slices.ContainsFunc(lacking, func(c *history.Commit) bool { return c.Is(history.Copies) }) {
			return true, err
		}
	}
	return false, nil
}

// asBase returns the merged tables, in which whatever clashed equals nothing.
func (m *Merger) asBase(ctx context.Context) (Version, error) {
	base := Version{Twice: m.twice(), HasUnknownCells: m.conflicts.Count() > 0, Unknown: map[table.ID]record.Aspect{}}
	for c, err := range m.conflicts.All(nil) {
		if err == nil && c.Key != nil {
			err = m.markConflict(c)
		} else if err == nil {
			base.Unknown[c.Object()] |= c.Aspects
		}
		if err != nil {
			return Version{}, err
		}
	}
	data, err := m.editor.Snapshot(ctx)
	base.Data = &data
	return base, err
}

// markConflict makes the cells that a conflict is about unknown.
func (m *Merger) markConflict(c *record.Conflict) error {
	l := c.Table
	rows, err := m.editor.Table(l.Name)
	if err != nil {
		return err
	}
	cells := rowops.CellColumns(l)
	if c.OverTrackedRow() && len(cells) > 0 { // the moves lead from this one row to whichever each side kept
		return rows.Set(c.OurKey(), rowops.UnknownRow(l))
	}
	if c.Kind == record.Delete {
		for side, own := range c.Sides {
			// A row that is all key has no cell to mark. It is put as the old base had it, so that it clashes again.
			var marked []byte
			if len(cells) > 0 || Side(side) == Base {
				marked = rowops.UnknownRow(l)
			}
			if own.Key != nil && (Side(side) == Base || !bytes.Equal(own.Key, c.Key)) {
				if err := rows.Set(own.Key, marked); err != nil {
					return err
				}
			}
		}
		return nil
	}
	involved := slices.DeleteFunc(c.Columns(), l.InKey)
	if len(involved) == 0 {
		involved = cells[:min(1, len(cells))]
	}
	return rowops.MarkUnknown(rows, c.Key, involved)
}
