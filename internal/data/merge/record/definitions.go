package record

import (
	"encoding/json"
	"slices"
	"strings"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/merge/schemaops"
	"tabletrail/internal/data/table"
)

// A view depends on what it reads, and a foreign key on what it refers to. SQL lets one person drop those, so a broken
// definition is a conflict only if no side has it broken too. Then it was the merge, or a decision, that broke it.

// BrokenDefinitions returns a conflict, as yet without its sides, for each view and foreign key that doesn't work.
func BrokenDefinitions(env *table.Env, catalog *table.Catalog) (broken []*Conflict, err error) {
	views, err := env.BrokenViews(catalog)
	for _, name := range views {
		broken = append(broken, &Conflict{Kind: Schema, Column: -1, Aspects: OfView | OfDependency, Subject: table.Fold(name)})
	}
	for _, link := range catalog.Links() {
		if link.Broken != nil {
			broken = append(broken, ForBrokenLink(link))
		}
	}
	return broken, err
}

// ForBrokenLink returns the conflict, as yet without its sides, over a foreign key that doesn't work.
func ForBrokenLink(link *table.Link) *Conflict {
	subject := ForViolation(Orphan(link, nil)).Subject
	return &Conflict{Kind: Schema, Table: link.Child, Column: -1, Aspects: OfRule | OfDependency, Subject: subject}
}

// BrokenIn reports whether a catalog has the view or foreign key of a conflict, and it doesn't work there.
func (c *Conflict) BrokenIn(env *table.Env, catalog *table.Catalog) (bool, error) {
	if c.Table != nil {
		link := c.LinkIn(catalog)
		return link != nil && link.Broken != nil, nil
	}
	views, err := env.BrokenViews(catalog)
	return slices.ContainsFunc(views, func(name string) bool { return table.Fold(name) == c.Subject }), err
}

// LinkIn returns a catalog's foreign key that a conflict is about, or nil. Its parent may have another name there, or
// its columns other identities.
func (c *Conflict) LinkIn(catalog *table.Catalog) (found *table.Link) {
	to := rowops.NewConverters(catalog).From(c.Table)
	for _, link := range catalog.Links() {
		if to == nil || link.Child != to.To {
			continue
		}
		var columns []table.ID
		for _, i := range link.ChildColumns {
			if to.Sources[i] >= 0 {
				columns = append(columns, c.Table.Columns[to.Sources[i]].ID)
			}
		}
		sameColumns := slices.Equal(columns, subjectColumns(c.Subject))
		sameParent := strings.HasSuffix(c.Subject, "\x00"+table.Fold(link.Parent))
		if sameColumns && found == nil || (sameColumns || sameParent) && link.Broken != nil {
			found = link
		}
	}
	return found
}

// ShowDefinitions fills in a conflict's sides: the definition as each has it, and then those that it depends on.
func (c *Conflict) ShowDefinitions(catalogs [3]*table.Catalog) {
	for side, catalog := range catalogs {
		var sql string
		if c.Table == nil {
			sql = schemaops.DescribeView(catalog, c.Subject)
		} else if link := c.LinkIn(catalog); link != nil {
			sql = schemaops.Rule{ForeignKey: &link.ForeignKey}.String()
			if parent := catalog.Table(link.Parent); parent != nil {
				sql += "; TABLE " + schemaops.DescribeTable(parent)
			}
		}
		if sql != "" {
			c.Sides[side].Data = []byte(sql)
		}
	}
}

// BrokenAlready reports whether one of these versions has a definition as the merged catalog does, and broken too.
func BrokenAlready(env *table.Env, c *Conflict, merged *table.Catalog, versions ...*table.Catalog) (bool, error) {
	for _, version := range versions {
		broken, err := c.BrokenIn(env, version)
		if broken && c.Table == nil && err == nil {
			broken, err = schemaops.SameViewIn(env, version, merged, c.Subject)
		}
		if broken || err != nil {
			return true, err
		}
	}
	return false, nil
}

// ListsOrphans reports whether a broken foreign key has conflict rows for its children, which then stand for it.
func (l *Ledger) ListsOrphans(broken *Conflict) (bool, error) {
	if broken.Table == nil || l.broken == 0 {
		return false, nil
	}
	for c, err := range l.All(TablePlace(broken.Table.Name)) {
		if err != nil || c.Kind == ForeignKey && c.Subject == broken.Subject {
			return true, err
		}
	}
	return false, nil
}

// Define returns what a schema conflict holds for one side: its definition of the thing, and that as SQL.
func Define(definition any, sql string) rowops.Row {
	data, _ := json.Marshal(definition) // definitions hold only texts and flags
	return rowops.Row{Key: data, Data: []byte(sql)}
}

// A TableDefinition is the definition in a conflict over a table. Side says where its rows are; Ours
// stands for those that the merge began with.
type TableDefinition struct {
	Name string `json:"name"`
	Side Side   `json:"side"`
	// Family is equal for the tables that clash whole together, and otherwise empty.
	Family table.ID `json:"family,omitempty"`
	// Rows counts the side's rows, if the table clashes whole. Before format 4 it is not known.
	Rows *int64 `json:"rows,omitempty"`
}

// A TableRule is the definition in a conflict over a rule's name.
type TableRule struct {
	Table table.Schema   `json:"table"`
	Rule  schemaops.Rule `json:"rule"`
}

// Family returns that of a conflict over a whole table.
func (c *Conflict) Family() table.ID {
	var definition TableDefinition
	for i := 0; i < len(c.Sides) && c.Aspects&OfWhole != 0; i++ {
		_ = json.Unmarshal(c.Sides[i].Key, &definition) // a side may lack the table
	}
	return definition.Family
}

// RowsAtStake returns how many rows a side has in a table that clashes whole, and reports whether that is known.
func (c *Conflict) RowsAtStake(side Side) (rows int64, known bool) {
	var definition TableDefinition
	if c.Aspects&OfWhole == 0 || json.Unmarshal(c.Sides[side].Key, &definition) != nil || definition.Rows == nil {
		return 0, false
	}
	return *definition.Rows, true
}

// IsOverWholeTable reports whether a resolution took one side's table, and none of the other's changes to it.
func (r Resolution) IsOverWholeTable() bool { return r.Aspects&OfWhole != 0 }
