package merge

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/merge/twins"
	"tabletrail/internal/data/table"
)

// markTwins puts into a source's base, as unknown, the rows that both sides may have taken from one file. They
// become one tangle, which no split can put back. If each side made the table from the file, the two tables are one if
// they are equal, and otherwise they clash as a whole.
func (m *Merger) markTwins(ctx context.Context, src *source, marker *bases.Marker) error {
	if !slices.ContainsFunc(src.brought, func(c *history.Commit) bool { return c.Fields.HasImports() }) {
		return nil
	}
	if m.imports == nil {
		m.imports = twins.NewIndex(m.graph)
	}
	ours, err := m.since.Between(history.Tagged(history.TagImport, history.TagFileAct), m.graph.Ancestry(src.bases...), m.known)
	if err == nil {
		err = m.imports.Add(ours)
	}
	if err != nil {
		return err
	}
	found, err := m.imports.Find(ctx, src.theirs.Commit, src.brought)
	if len(found) == 0 || err != nil {
		return err
	}
	catalog, err := src.base.Catalog(m.graph)
	if err != nil {
		return err
	}
	toBase := rowops.NewConverters(catalog)
	src.twins = map[table.ID]map[string]bool{}
	for _, twin := range found {
		d, ok := bases.Doubt{Name: twin.Table.Name, Table: twin.Table, Keys: [][]byte{twin.Key}, Column: -1, Existence: true}.In(toBase)
		if !ok {
			continue
		}
		if src.twins[d.Table.ID] == nil {
			src.twins[d.Table.ID] = map[string]bool{}
		}
		src.twins[d.Table.ID][string(d.Keys[0])] = true
		if err := marker.Mark(ctx, d); err != nil {
			return err
		}
	}
	return nil
}
