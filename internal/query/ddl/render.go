package ddl

import (
	"slices"
	"strings"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/query/syntax"
)

// An Object is a table, an index or a view, with the statement that would make it.
type Object struct {
	Kind        string // "table", "index" or "view"
	Name, Table string
	SQL         string
}

// Objects returns a catalog as statements, in an order in which they can be run.
func Objects(c *table.Catalog) (objects []Object) {
	for _, l := range c.Tables {
		if !l.IsReserved() {
			objects = append(objects, TableObjects(l.Schema)...)
		}
	}
	listed := map[string]bool{}
	for _, v := range c.Views {
		objects = appendView(objects, v, c.Views, listed)
	}
	return objects
}

// appendView appends a view unless it is listed, after the others that it may read.
func appendView(objects []Object, v table.View, all []table.View, listed map[string]bool) []Object {
	if listed[v.Name] {
		return objects
	}
	listed[v.Name] = true
	if view, err := syntax.ParseView(v.SQL); err == nil {
		syntax.Visitor{Source: func(s *syntax.Source, scope *syntax.Scope) {
			at := slices.IndexFunc(all, func(other table.View) bool { return same(other.Name, s.Name) })
			if cte, _ := scope.CTE(s); at >= 0 && cte == nil {
				objects = appendView(objects, all[at], all, listed)
			}
		}}.WalkQuery(view.Query, nil)
	}
	return append(objects, Object{"view", v.Name, v.Name, v.SQL})
}

// TableObjects returns a table, and then its indexes.
func TableObjects(s table.Schema) []Object {
	name := sqltext.QuoteIfNeeded(s.Name)
	objects := []Object{{Kind: "table", Name: s.Name, Table: s.Name}}
	lines := []string(nil)
	for _, c := range s.Columns {
		if hasTextForBlob(&c) { // which format 5 allowed
			c.Default = "(CAST(" + c.Default + " AS BLOB))"
		}
		lines = append(lines, sqltext.QuoteIfNeeded(c.Name)+" "+c.Type.String()+when(c.NotNull, " NOT NULL")+
			clause(" DEFAULT ", c.Default)+clause(" COLLATE ", string(c.Collate)))
	}
	if len(s.Key) > 0 {
		lines = append(lines, "PRIMARY KEY "+sqltext.NameList(s.Key))
	}
	for _, index := range s.Indexes {
		if index.Constraint {
			lines = append(lines, named(index.Name)+"UNIQUE "+sqltext.NameList(index.Columns))
			continue
		}
		sql := "CREATE " + when(index.Unique, "UNIQUE ") + "INDEX " + sqltext.QuoteIfNeeded(index.Name) + " ON " + name + " " + sqltext.NameList(index.Columns)
		objects = append(objects, Object{"index", index.Name, s.Name, sql})
	}
	for _, c := range s.Checks {
		lines = append(lines, named(c.Name)+"CHECK ("+c.Expr+")")
	}
	for _, fk := range s.ForeignKeys {
		lines = append(lines, named(fk.Name)+"FOREIGN KEY "+sqltext.NameList(fk.Columns)+" REFERENCES "+sqltext.QuoteIfNeeded(fk.Parent)+
			when(len(fk.ParentColumns) > 0, " "+sqltext.NameList(fk.ParentColumns))+clause(" ON DELETE ", fk.OnDelete)+clause(" ON UPDATE ", fk.OnUpdate)+
			when(fk.Deferred, " DEFERRABLE INITIALLY DEFERRED"))
	}
	objects[0].SQL = "CREATE TABLE " + name + " (\n  " + strings.Join(lines, ",\n  ") + "\n)"
	return objects
}

func when(condition bool, text string) string {
	if condition {
		return text
	}
	return ""
}

func clause(words, text string) string { return when(text != "", words+text) }

func named(name string) string {
	return when(name != "", "CONSTRAINT "+sqltext.QuoteIfNeeded(name)+" ")
}
