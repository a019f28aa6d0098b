package merge

import (
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/merge/twins"
	"tabletrail/internal/data/table"
)

// markTwins puts into a source's base, as unknown, the rows that both sides may have taken from one file. They
// become one tangle, which no split can put back.
func (m *Merger) markTwins(ctx context.Context, src *source) error {
	if !slices.ContainsFunc(src.brought, func(c *history.Commit) bool { return c.Fields.HasImports() }) {
		return nil
	}
	if m.imports == nil {
		m.imports = twins.NewIndex(m.graph)
	}
	ours, err := m.commitsSince(src.bases)
	if err == nil {
		err = m.imports.Add(ours)
	}
	if err != nil {
		return err
	}
	found, err := m.imports.Find(ctx, src.theirs.Commit, src.brought)
	if err != nil || len(found) == 0 {
		return err
	}
	src.twins = map[table.ID]map[string]bool{}
	src.base, err = bases.MarkUnknown(ctx, m.graph, src.base, func(marker *bases.Marker) error {
		return marker.Each(twins.Delta(found), func(rows *table.Rows, key []byte, _, _ *table.Row) error {
			if src.twins[rows.ID] == nil {
				src.twins[rows.ID] = map[string]bool{}
			}
			src.twins[rows.ID][string(key)] = true
			return rows.Set(key, rowops.UnknownRow(rows.Layout))
		})
	})
	if err != nil {
		return err
	}
	return m.markTwinTables(src, found)
}

// markTwinTables is for twins in a table that the base lacks, since each side made it from the file. The two tables are
// then one if they are equal, and otherwise they clash as a whole.
func (m *Merger) markTwinTables(src *source, found []twins.Twin) error {
	data := *src.base.Data
	for _, twin := range found {
		if rowops.NewConverters(data.Catalog).From(twin.Table) != nil {
			continue
		}
		var err error
		empty := table.Table{Layout: twin.Table, Rows: rowops.EmptyTree(m.graph.Env)}
		if data, err = data.Reassemble(append(data.Tables(), empty), data.Catalog.Views); err != nil {
			return err
		}
		unknown := map[table.ID]record.Aspect{twin.Table.ID: record.OfWhole}
		maps.Copy(unknown, src.base.Unknown)
		src.base.Data, src.base.Unknown = &data, unknown
	}
	return nil
}
