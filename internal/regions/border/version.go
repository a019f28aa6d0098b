package border

import (
	"bytes"
	"context"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// A version is the tables that a Router reads. Those of an old commit are built only when a key is not enough to find a row.
type version struct {
	env     *table.Env
	catalog *table.Catalog
	// built is nil until then.
	built  *table.Editor
	graph  *history.Graph
	commit *history.Commit
	lookup *history.Lookup
}

func versionOf(ctx context.Context, g *history.Graph, c *history.Commit) (v *version, err error) {
	v = &version{env: g.Env, graph: g, commit: c, lookup: g.Lookup(c)}
	if v.catalog, err = g.Catalog(c); g.Built(c) && err == nil {
		_, err = v.tables(ctx)
	}
	return v, err
}

// Catalog returns the definitions of the tables.
func (v *version) Catalog() *table.Catalog { return v.catalog }

func (v *version) tables(ctx context.Context) (*table.Editor, error) {
	if v.built == nil {
		data, err := v.graph.Snapshot(ctx, v.commit)
		if err != nil {
			return nil, err
		}
		v.built = data.Edit()
	}
	return v.built, nil
}

func (v *version) table(ctx context.Context, name string) (*table.Rows, error) {
	tables, err := v.tables(ctx)
	if err != nil {
		return nil, err
	}
	return tables.Table(name)
}

// Cells returns a copy of those of the row under a key, or nil.
func (v *version) Cells(ctx context.Context, l *table.Layout, key []byte) ([]byte, error) {
	if v.built == nil {
		return v.lookup.Cells(ctx, l.Name, key)
	}
	rows, err := v.built.Table(l.Name)
	if err != nil {
		return nil, err
	}
	cells, err := rows.Get(key)
	return bytes.Clone(cells), err
}

// parent returns the row that some values of a foreign key refer to. Its cells are nil if there is none.
func (v *version) parent(ctx context.Context, link *table.Link, values []value.Value) (key, cells []byte, err error) {
	key, isKey := link.Target.KeyFor(link.TargetColumns, values)
	if !isKey {
		rows, err := v.table(ctx, link.Target.Name)
		if err != nil {
			return nil, nil, err
		}
		for found, err := range rows.Find(ctx, link.TargetColumns, values) {
			if err != nil {
				return nil, nil, err
			}
			key = bytes.Clone(found)
		}
	}
	if key != nil {
		cells, err = v.Cells(ctx, link.Target, key)
	}
	return key, cells, err
}

// declared is MapOf.
func (v *version) declared(ctx context.Context) (*Map, error) {
	l := v.catalog.Table(table.RulesTable)
	if l == nil {
		return nil, nil
	}
	key := value.AppendKey(nil, value.Text(rules.Regions))
	cells, err := v.Cells(ctx, l, key)
	row := l.NewRow()
	if cells == nil || len(l.Columns) < 2 {
		return nil, err
	}
	if err := row.Reset(key, cells); err != nil {
		return nil, err
	}
	m, _ := NewMap(v.catalog, string(row.Column(1).Bytes()))
	return m, nil
}
