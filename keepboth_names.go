package tabletrail

import (
	"slices"

	"tabletrail/internal/data/merge/schemaops"
	"tabletrail/internal/data/table"
)

// underNamesOf returns a version whose tables and columns are called as they are in another. Those that the other lacks
// get spare names, and the views are left out.
func (s *Snapshot) underNamesOf(other *Snapshot) (*Snapshot, error) {
	catalog, now := s.data.Catalog, other.data.Catalog
	sources := table.MatchTables(catalog, now)
	schemas := make([]table.Schema, len(catalog.Tables))
	for i, l := range catalog.Tables {
		schemas[i] = l.Clone()
		if at := slices.Index(sources, i); at >= 0 {
			takeNames(&schemas[i], l, now.Tables[at])
		} else if !l.IsReserved() {
			schemas[i].Name = schemaops.SpareName(l.ID)
		}
	}
	renamed := schemaops.NewRenaming(catalog, schemas)
	tables := s.data.Tables()
	for i, t := range tables {
		schema := schemas[i]
		schema.Key, _ = renamed.Columns(t.Name, t.Key)
		schemaops.SetRules(&schema, renamed.Rules(t.Layout))
		l, err := table.Compile(schema)
		if err != nil {
			return nil, err
		}
		tables[i].Layout = l
	}
	data, err := s.data.Env.Assemble(tables, nil)
	return &Snapshot{data: data}, err
}

// takeNames gives a copy of a table's schema the names that it has by now.
func takeNames(schema *table.Schema, was, now *table.Layout) {
	schema.Name = now.Name
	for i, column := range schema.Columns {
		schema.Columns[i].Name = schemaops.SpareName(column.ID)
	}
	for i, source := range table.MatchColumns(was, now) {
		if source >= 0 {
			schema.Columns[source].Name = now.Columns[i].Name
		}
	}
}
