package schemaops

import (
	"slices"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
)

// SameViewIn reports whether two catalogs both have a view, and have it alike but for renames.
func SameViewIn(env *table.Env, was, now *table.Catalog, name string) (bool, error) {
	old, current := was.View(name), now.View(name)
	if old.Name == "" || current.Name == "" {
		return false, nil
	}
	renamed, err := NewRenaming(was, SchemasOf(now)).View(env, old)
	return NormalSQL(renamed.SQL) == NormalSQL(current.SQL), err
}

// ReadBy returns a catalog's view of this name, followed by the views that it reads, and the tables that any of those read.
func ReadBy(catalog *table.Catalog, name string) (views []table.View, tables []*table.Layout) {
	if v := catalog.View(name); v.Name != "" {
		views = append(views, v)
	}
	for i := 0; i < len(views); i++ {
		tokens := sqltext.Tokens(views[i].SQL)
		for at, t := range tokens {
			if at == 0 || !inFromList(tokens, t) && !tokens[at-1].Is("IN", "(") {
				continue
			}
			if v := catalog.View(t.Unquoted()); v.Name != "" && !slices.Contains(views, v) {
				views = append(views, v)
			}
			if l := catalog.Table(t.Unquoted()); l != nil && !slices.Contains(tables, l) {
				tables = append(tables, l)
			}
		}
	}
	return views, tables
}
