package bases

import (
	"context"
	"reflect"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/schemaops"
	"tabletrail/internal/data/table"
)

// A table that clashes whole takes one side's rows, and loses the other's. So a doubt about a column, a name or a
// constraint makes only that unknown.

// A Part is a piece of a table's definition.
type Part struct {
	// Column is nil for the table's name or its constraints, and Aspects says which.
	Column *table.Column
	// Rule is the record.NamedID of one index or constraint, if Aspects is OfRule.
	Rule table.ID
	// Aspects has OfWhole if a column's values are in doubt too.
	Aspects record.Aspect
}

// PartsBetween returns those in which two versions of a table differ. It returns nil if the table was made, dropped,
// rebuilt or given another key.
func PartsBetween(from, to *table.Layout) (parts []Part) {
	if from == nil || to == nil || from.ID != to.ID || from.KeySpace() != to.KeySpace() {
		return nil
	}
	sources := table.MatchColumns(from, to)
	for i, source := range sources {
		switch now := &to.Columns[i]; {
		case source < 0:
			parts = append(parts, Part{Column: now, Aspects: record.OfWhole})
		case from.Columns[source].Making() != now.Making():
			return nil
		case !reflect.DeepEqual(from.Columns[source], *now):
			parts = append(parts, Part{Column: now, Aspects: record.OfType})
		}
	}
	for i := range from.Columns {
		if !slices.Contains(sources, i) {
			parts = append(parts, Part{Column: &from.Columns[i], Aspects: record.OfWhole})
		}
	}
	if from.Name != to.Name {
		parts = append(parts, Part{Aspects: record.OfName})
	}
	return append(parts, constraintsBetween(from, to)...)
}

// constraintsBetween returns a part for each named index or constraint in which two versions of a table differ, or one
// for all of them if they differ in any other.
func constraintsBetween(from, to *table.Layout) (parts []Part) {
	all := []Part{{Aspects: record.OfConstraints}}
	if !schemaops.SameNotNull(from, to) {
		return all
	}
	for _, pair := range [...][2]*table.Layout{{from, to}, {to, from}} {
		others := schemaops.RulesOf(pair[1].Schema)
		for _, r := range schemaops.RulesOf(pair[0].Schema) {
			switch {
			case slices.ContainsFunc(others, func(other schemaops.Rule) bool { return other.Meaning() == r.Meaning() }):
			case r.Name() == "":
				return all
			default:
				parts = append(parts, Part{Rule: record.NamedID(r.Name()), Aspects: record.OfRule})
			}
		}
	}
	return parts
}

// withUnknownPart returns a base, which has its Data, with one part of a table unknown. If the table lacks the part's
// column it gets that, or a side that has the column would seem to have added it.
func (v Version) withUnknownPart(ctx context.Context, name string, part Part) (Version, error) {
	t, err := v.Data.Table(name)
	if err != nil {
		return v, err
	}
	if part.Rule != "" {
		v = v.withUnknown(part.Rule, record.OfRule)
	}
	if part.Column == nil {
		return v.withUnknown(t.ID, part.Aspects), nil
	}
	column := *part.Column
	if i := table.Match(t.Columns, []table.Column{column}, schemaops.IdentifyColumn)[0]; i >= 0 {
		return v.withUnknown(t.Columns[i].ID, part.Aspects), nil
	}
	column.NotNull = false
	schema := t.Clone()
	schema.Columns = append(schema.Columns, column)
	wider, err := table.Compile(schema)
	if err != nil {
		return v, err
	}
	rows, err := v.Data.Env.CarryWithDefaults(ctx, t, wider)
	if err != nil {
		return v, err
	}
	data, err := v.Data.With(table.Table{Layout: wider, Rows: rows})
	v.Data = &data
	return v.withUnknown(column.ID, part.Aspects), err
}
