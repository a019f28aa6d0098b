package bases

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// A Merge takes in one commit after another.
type Merge interface {
	Add(ctx context.Context, theirs *history.Commit, name string) (clashes int, err error)
	// State returns the tables and the conflicts so far. The next Add sees what is changed in the tables.
	State() (*table.Editor, *record.Ledger)
}

// A Finder works out bases, and keeps the virtual ones. It is not safe for concurrent use.
type Finder struct {
	graph *history.Graph
	start func(context.Context, *history.Commit) (Merge, error)
	// virtual holds the virtual bases made so far, by the commits that they join.
	virtual map[string]Version
}

// NewFinder returns a finder that joins commits in the merges that start begins. Those should find their own bases
// with this finder.
func NewFinder(g *history.Graph, start func(context.Context, *history.Commit) (Merge, error)) *Finder {
	return &Finder{graph: g, start: start, virtual: map[string]Version{}}
}

// needsVirtualBase reports whether there are several nearest ancestors. Each then lacks what another has, which would
// count twice with it as the base.
func needsVirtualBase(ancestors []*history.Commit) bool { return len(ancestors) > 1 }

// Base returns the base of a merge with these nearest ancestors.
func (f *Finder) Base(ctx context.Context, ancestors []*history.Commit) (Version, error) {
	switch {
	case len(ancestors) == 0:
		return Version{}, nil
	case !needsVirtualBase(ancestors):
		return Version{Commit: ancestors[0]}, nil
	}
	if base, ok := f.virtual[history.KeyOf(ancestors)]; ok {
		return base, nil
	}
	base, err := f.join(ctx, ancestors)
	if err == nil {
		f.virtual[history.KeyOf(ancestors)] = base
	}
	return base, err
}

// join merges commits in the order given.
func (f *Finder) join(ctx context.Context, commits []*history.Commit) (Version, error) {
	commits, err := inJoiningOrder(f.graph, commits)
	if err != nil {
		return Version{}, err
	}
	m, err := f.start(ctx, commits[0])
	if err != nil {
		return Version{}, err
	}
	base := Version{Unknown: map[table.ID]record.Aspect{}, Ousted: map[table.ID][]rowops.Row{}}
	for _, c := range commits[1:] {
		if _, err := m.Add(ctx, c, ""); err != nil {
			return Version{}, err
		}
		// What has clashed so far must clash with the next commit too, which might otherwise remove or move the row.
		editor, conflicts := m.State()
		if err := base.markConflicts(editor, conflicts); err != nil {
			return Version{}, err
		}
	}
	editor, _ := m.State()
	data, err := editor.Snapshot(ctx)
	base.Data = &data
	return base, err
}

// markConflicts makes whatever clashed in a merge unknown in its tables, and notes the definitions that clashed.
func (v Version) markConflicts(e *table.Editor, conflicts *record.Ledger) error {
	for c, err := range conflicts.All(nil) {
		if err == nil && c.Key != nil {
			err = v.markConflict(e, c)
		} else if err == nil {
			v.Unknown[c.Object()] |= c.Aspects
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// markConflict makes the cells that a conflict is about unknown.
func (v Version) markConflict(e *table.Editor, c *record.Conflict) error {
	l := c.Table
	rows, err := e.Table(l.Name)
	if err != nil {
		return err
	}
	cells := rowops.CellColumns(l)
	if c.Kind == record.Tangle || c.Kind == record.Delete {
		return v.markRows(e, c)
	}
	involved := slices.DeleteFunc(c.Columns(), l.InKey)
	if len(involved) == 0 {
		involved = cells[:min(1, len(cells))]
	}
	return rowops.MarkUnknown(rows, c.Key, involved)
}

// markRows makes the rows of a conflict unknown. Each keeps its ID, and so leads to whichever version a side kept. Where
// the sides of a conflict are only guessed to be one row, each is marked.
func (v Version) markRows(e *table.Editor, c *record.Conflict) error {
	for _, m := range c.Rows() {
		rows, err := e.Table(m.Table.Name)
		if err != nil {
			return err
		}
		versions := []rowops.Row{m.Sides[record.Ours], m.Sides[record.Base], m.Sides[record.Theirs]}
		for _, row := range slices.DeleteFunc(versions, func(row rowops.Row) bool { return row.Key == nil }) {
			if err := v.markRow(rows, row); err != nil {
				return err
			}
			if c.Kind == record.Tangle || c.OverTrackedRow() {
				break
			}
		}
	}
	return nil
}

// markRow makes the row under a key unknown, and gives the key to this one if it is free.
func (v Version) markRow(rows *table.Rows, row rowops.Row) error {
	cells, err := rows.Get(row.Key)
	if err != nil {
		return err
	}
	if cells == nil {
		cells = row.Data
	} else if row.Data != nil && !table.SameID(cells, row.Data) {
		v.Ousted[rows.ID] = append(v.Ousted[rows.ID], row)
	}
	return rows.Set(row.Key, table.WithID(row.Key, rowops.UnknownRow(rows.Layout), table.IDOf(row.Key, cells)))
}
