package bases

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A Version is a commit or, if Data is set, tables that need not be any commit's. The zero Version has no tables.
type Version struct {
	Commit *history.Commit
	Data   *table.Snapshot
	// Author is whom conflict rows name as its writer, where no history says.
	Author string
	// Facts are those that a commit of Data would record.
	Facts history.Fields

	// Unknown holds the tables, columns and views of a virtual base on whose definition the real bases disagree.
	Unknown map[table.ID]record.Aspect
	// Ousted has, by table, the rows that a virtual base may have had, and whose keys it has given to others.
	Ousted map[table.ID][]rowops.Row
}

// IsPartlyUnknown reports whether the definition of a table, or of any of its columns, is unknown.
func (v Version) IsPartlyUnknown(l *table.Layout) bool {
	return v.Unknown[l.ID] != 0 || slices.ContainsFunc(l.Columns, func(c table.Column) bool { return v.Unknown[c.ID] != 0 })
}

// withUnknown returns the version with one more definition that equals nothing.
func (v Version) withUnknown(id table.ID, aspects record.Aspect) Version {
	all := map[table.ID]record.Aspect{}
	maps.Copy(all, v.Unknown)
	all[id] |= aspects
	v.Unknown = all
	return v
}

// withDisputedColumns is for a table in whose definition the nearest ancestors clash, which asks a narrower question than
// one about all of it. But nothing is asked about a dropped column that both sides have by now, though one of them may have
// lost its values. Such a column is marked OfWhole, which makes those unknown.
func (v Version) withDisputedColumns(l *table.Layout) Version {
	for _, c := range l.Columns {
		if v.Unknown[c.ID]&record.OfExistence != 0 {
			v = v.withUnknown(c.ID, record.OfWhole)
		}
	}
	return v
}

// Catalog returns the version's definitions, without building any table.
func (v Version) Catalog(g *history.Graph) (*table.Catalog, error) {
	switch {
	case v.Data != nil:
		return v.Data.Catalog, nil
	case v.Commit != nil:
		return g.Catalog(v.Commit)
	default:
		return g.Env.Empty().Catalog, nil
	}
}

// Snapshot returns the version's tables.
func (v Version) Snapshot(ctx context.Context, g *history.Graph) (table.Snapshot, error) {
	if v.Data != nil {
		return *v.Data, nil
	}
	return g.Snapshot(ctx, v.Commit)
}

// ChangesTo returns what changed from v to another version. What a new column's default put in the rows is no change.
func (v Version) ChangesTo(ctx context.Context, g *history.Graph, to Version) (table.Delta, error) {
	delta, err := v.storedChangesTo(ctx, g, to)
	delta.Tables = slices.Clone(delta.Tables)
	for i, t := range delta.Tables {
		if t.From != nil && t.To != nil && t.From != t.To && g.Env.NewMergeConverter(t.From, t.To).FillsLate() {
			delta.Tables[i].Rows = v.changesBeyondDefaults(ctx, g, to, t)
		}
	}
	return delta, err
}

// changesBeyondDefaults compares a table with v's, once that has been given the new columns' defaults. This rewrites the
// table, and so waits until the changes are read.
func (v Version) changesBeyondDefaults(ctx context.Context, g *history.Graph, to Version, t table.TableDelta) tree.Changes {
	compare := sync.OnceValues(func() (tree.Changes, error) {
		was, errWas := v.Snapshot(ctx, g)
		now, errNow := to.Snapshot(ctx, g)
		if err := errors.Join(errWas, errNow); err != nil {
			return nil, err
		}
		rows, err := g.Env.CarryWithDefaults(ctx, was.At(was.Catalog.Position(t.From.Name)), t.To)
		return tree.Diff(rows, now.At(now.Catalog.Position(t.To.Name)).Rows), err
	})
	return rowops.Lazily(compare)
}

func (v Version) storedChangesTo(ctx context.Context, g *history.Graph, to Version) (table.Delta, error) {
	if v.Data == nil && to.Data == nil && to.Commit != nil {
		return g.Delta(ctx, v.Commit, to.Commit)
	}
	was, err := v.Snapshot(ctx, g)
	if err != nil {
		return table.Delta{}, err
	}
	now, err := to.Snapshot(ctx, g)
	if err != nil {
		return table.Delta{}, err
	}
	return table.Diff(ctx, was, now)
}
