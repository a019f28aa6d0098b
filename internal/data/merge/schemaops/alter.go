package schemaops

import (
	"context"

	"tabletrail/internal/data/table"
)

// Alter changes the definition of one of a catalog's tables. tables and views are the catalog's, and follow in place. A rule
// that has lost a column goes.
func Alter(ctx context.Context, env *table.Env, catalog *table.Catalog, tables []table.Table, views []table.View, l *table.Layout, change func(*table.Schema)) (err error) {
	schemas := SchemasOf(catalog)
	at := catalog.Position(l.Name)
	schemas[at] = l.Clone()
	change(&schemas[at])
	renamed := NewRenaming(catalog, schemas)
	for i, t := range tables {
		schema := schemas[i]
		schema.Key, _ = renamed.Columns(t.Name, t.Key)
		SetRules(&schema, renamed.Rules(t.Layout))
		now, err := table.Compile(schema)
		if err != nil {
			return err
		}
		if !table.SameSchema(now, t.Layout) {
			if tables[i].Rows, err = env.CarryWithDefaults(ctx, t, now); err != nil {
				return err
			}
			tables[i].Layout = now
		}
	}
	for i := 0; i < len(views) && err == nil; i++ {
		views[i], err = renamed.View(env, views[i])
	}
	return err
}
