package merge

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
)

// A rebuild may leave no record of which row is which. A row that is just as the base has it, in its key and in every
// column, is then still that row. Any other may be any of the base's.

// knowsUnchangedRows is for a side that has lost track of a table. It reports whether that came of such a rebuild, and the
// merged table has all the columns by which a row is seen to be unchanged.
func (s *step) knowsUnchangedRows(ctx context.Context, p *tablePlan, side Side) (bool, error) {
	base, own := p.Sides[Base], p.Sides[side]
	lacksAColumn := func(l *table.Layout) bool { return slices.Contains(table.MatchColumns(l, base), -1) }
	if p.Rekeyed || base.Keyless() || !hasKeyOf(base, own) || slices.ContainsFunc(p.Sides[:], lacksAColumn) {
		return false, nil
	}
	commits, err := s.reshapersOf(side)
	if slices.ContainsFunc(commits, replacesATable) || err != nil {
		return false, err
	}
	if kept, err := s.keptTrack(ctx, p, side.Other()); !kept {
		return false, err
	}
	if own.IsUntraced() && own.Rekeyed != base.Rekeyed {
		return true, nil
	}
	return s.swappedInStranger(ctx, base, side)
}

// swappedInStranger reports whether a side gave a table's name to an older table that is not known to have its rows under
// their keys. A copy is, as long as neither table has been edited since the commit that made it.
func (s *step) swappedInStranger(ctx context.Context, l *table.Layout, side Side) (bool, error) {
	commits, err := s.reshapersOf(side)
	if err != nil {
		return false, err
	}
	for _, c := range commits {
		was, now, err := s.layoutsAround(c, l)
		if err != nil {
			return false, err
		}
		if len(c.Parents) != 1 || was == nil || now == nil || was.ID == now.ID {
			continue
		}
		older, err := s.parentsWith(c, was, now)
		swapped := len(older) > 0
		if swapped && now.CopyOf(was) {
			swapped, err = s.editedSideBySide(ctx, side, was, now)
		}
		if swapped || err != nil {
			return swapped, err
		}
	}
	return false, nil
}

// parentsWith returns those of a commit's parents that have both of two tables.
func (s *step) parentsWith(c *history.Commit, a, b *table.Layout) (found []*history.Commit, err error) {
	parents, err := s.graph.LoadAll(c.Parents)
	if err != nil {
		return nil, err
	}
	for _, parent := range parents {
		catalog, err := s.graph.Catalog(parent)
		if err != nil {
			return nil, err
		}
		if catalog.Has(a.ID) && catalog.Has(b.ID) {
			found = append(found, parent)
		}
	}
	return found, nil
}

// editedSideBySide reports whether a side changed the rows of either of two tables while it had both.
func (s *step) editedSideBySide(ctx context.Context, side Side, a, b *table.Layout) (bool, error) {
	commits, err := s.commitsOf(side, nil)
	if err != nil {
		return false, err
	}
	work, err := s.graph.WorkIn(commits)
	if err != nil {
		return false, err
	}
	for _, c := range history.Union(commits, work) {
		parents, err := s.parentsWith(c, a, b)
		if err != nil {
			return false, err
		}
		for _, parent := range parents {
			delta, err := s.graph.Delta(ctx, parent, c)
			if err != nil {
				return false, err
			}
			if edited, err := editsRowsOf(delta, a.ID, b.ID); edited || err != nil {
				return edited, err
			}
		}
	}
	return false, nil
}

// editsRowsOf reports whether a delta changes a row of one of some tables, other than by dropping that.
func editsRowsOf(delta table.Delta, tables ...table.ID) (bool, error) {
	for _, t := range delta.Tables {
		if t.To == nil || !slices.Contains(tables, t.To.ID) {
			continue
		}
		for _, err := range t.Rows {
			return err == nil, err
		}
	}
	return false, nil
}
