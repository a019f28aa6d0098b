package history

import (
	"slices"
	"strings"

	"tabletrail/internal/data/table"
)

// A foreign key may be added, act on a deletion, and be dropped within one commit. No catalog then has it, so the commit
// records each foreign key that acted. The field is about the child, and has the action, a colon and the parent's table.

// WithCascade returns the fields with such a one.
func (fields Fields) WithCascade(link *table.Link) Fields {
	return fields.withOnce(Field{Tag: TagCascaded, Table: link.Child.ID, Bytes: []byte(link.OnDelete + ":" + string(link.Target.ID))})
}

// Cascades returns the foreign keys that acted between some tables. Their columns are not recorded, so each has all the child's.
func (fields Fields) Cascades(tables []*table.Layout) (links []*table.Link) {
	find := func(id table.ID) int {
		return slices.IndexFunc(tables, func(l *table.Layout) bool { return l.ID == id })
	}
	for _, f := range fields.Tagged(TagCascaded) {
		action, parent, _ := strings.Cut(string(f.Bytes), ":")
		child, target := find(f.Table), find(table.ID(parent))
		if child < 0 || target < 0 {
			continue
		}
		link := &table.Link{Child: tables[child], Target: tables[target]}
		link.OnDelete = action
		for i := range link.Child.Columns {
			link.ChildColumns = append(link.ChildColumns, i)
		}
		links = append(links, link)
	}
	return links
}
