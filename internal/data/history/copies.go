package history

import (
	"slices"

	"tabletrail/internal/data/table"
)

// WithCopy returns the fields with a record that a query or a file has brought rows of one table to another.
func (fields Fields) WithCopy(from, to table.ID) Fields {
	return fields.WithOnce(Field{Tag: TagReadFrom, Table: to, Bytes: []byte(from)})
}

// CopiesOf returns the other tables that queries and files have filled from one, directly or by way of further tables.
func (fields Fields) CopiesOf(original table.ID) []table.ID {
	copies := fields.Tagged(TagReadFrom)
	reached := []table.ID{original}
	for i := 0; i < len(reached); i++ {
		for _, f := range copies {
			if table.ID(f.Bytes) == reached[i] && !slices.Contains(reached, f.Table) {
				reached = append(reached, f.Table)
			}
		}
	}
	return reached[1:]
}
