package record

import (
	"strings"

	"tabletrail/internal/data/merge/schemaops"
	"tabletrail/internal/data/table"
)

// subjectOf names a constraint by the identities of its columns, which renames leave alone, and by what else it says.
func subjectOf(l *table.Layout, columns []int, rest string) string {
	var out strings.Builder
	for _, i := range columns {
		out.WriteString(string(l.Columns[i].ID) + " ")
	}
	return out.String() + "\x00" + rest
}

func subjectColumns(subject string) (ids []table.ID) {
	list, _, _ := strings.Cut(subject, "\x00")
	for id := range strings.FieldsSeq(list) {
		ids = append(ids, table.ID(id))
	}
	return ids
}

// ForViolation returns the conflict for a violation, as yet without its sides.
func ForViolation(v *table.Violation) *Conflict {
	c := &Conflict{Kind: NotNull, Table: v.Table, Key: v.Key, Column: -1}
	columns := schemaops.InvolvedColumns(v)
	rest := ""
	switch v.Kind {
	case table.CheckViolation:
		c.Kind = Check
		rest = schemaops.NormalSQL(v.Check.Expr)
	case table.UniqueViolation:
		c.Kind = Unique
	case table.ForeignKeyViolation:
		c.Kind = ForeignKey
		rest = table.Fold(v.Link.Parent)
	case table.NotNullViolation:
	}
	c.Subject = subjectOf(v.Table, columns, rest)
	if len(columns) == 1 {
		c.Column = columns[0]
	}
	return c
}

// ReportTo returns a report that passes add a conflict for each row of a violation: two for UNIQUE, and otherwise one.
func ReportTo(add func(*Conflict) error) table.Report {
	return func(v *table.Violation) error {
		if v.Other != nil {
			other := ForViolation(v)
			other.Key = v.Other
			if err := add(other); err != nil {
				return err
			}
		}
		return add(ForViolation(v))
	}
}

// WithViolation returns the conflict for a violation by c's row, with the sides and authors of c.
func (c *Conflict) WithViolation(v *table.Violation) *Conflict {
	now := ForViolation(v)
	now.Sides = c.Sides
	now.Authors = c.Authors
	now.Source = c.Source
	now.Stamp = c.Stamp
	now.Revision = c.Revision
	return now
}

// Orphan returns the violation of a row that lacks its parent.
func Orphan(link *table.Link, key []byte) *table.Violation {
	return &table.Violation{Kind: table.ForeignKeyViolation, Table: link.Child, Key: append([]byte{}, key...), Columns: link.ChildColumns, Link: link}
}

// LinkOf returns the foreign key that a conflict is over, or nil.
func LinkOf(catalog *table.Catalog, c *Conflict) *table.Link {
	for _, link := range catalog.Links() {
		if link.Child == c.Table && ForViolation(Orphan(link, nil)).Subject == c.Subject {
			return link
		}
	}
	return nil
}
