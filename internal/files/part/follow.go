package part

import (
	"fmt"
	"slices"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
)

// Follow returns the spec that means in one catalog what s meant in an earlier one, whatever has been renamed since.
func (s Spec) Follow(env *table.Env, from, to *table.Catalog) (Spec, error) {
	if from.Hash() == to.Hash() {
		return s, nil
	}
	names := table.LaterNames(from, to)
	var followed Spec
	followed.With, _ = presentIn(to, renamed(s.With, from, names))
	followed.Without, followed.Dropped = presentIn(to, seq.Distinct(slices.Concat(renamed(s.Without, from, names), s.Without, s.Dropped)))
	for _, text := range s.Only {
		sql, err := env.RenameInView(from, table.View{Name: "trail_part", SQL: "CREATE VIEW trail_part AS SELECT 1 FROM " + text}, names)
		if err != nil {
			return s, fmt.Errorf("the condition %q can't follow a new name: %w", text, err)
		}
		tokens := sqltext.Tokens(sql)
		at := slices.IndexFunc(tokens, func(t sqltext.Token) bool { return t.Is("FROM") })
		followed.Only = append(followed.Only, sql[tokens[at+1].Pos:])
	}
	return followed, followed.keepsNarrowing(to, s.narrowing(from))
}

// WithFirstNames returns a spec for one catalog that also leaves out the names which its left-out tables had in an earlier one.
func (s Spec) WithFirstNames(first, now *table.Catalog) Spec {
	s.Dropped = seq.Distinct(slices.Concat(s.Dropped, renamed(s.Without, now, table.LaterNames(now, first))))
	return s
}

// keepsNarrowing returns an error if a condition that used to narrow its table would now choose rows by itself.
func (s Spec) keepsNarrowing(catalog *table.Catalog, narrowed []bool) error {
	for i, narrows := range s.narrowing(catalog) {
		if narrowed[i] && !narrows && tableOf(catalog, s.Only[i]) != nil {
			return fmt.Errorf("no foreign key ties %q to the part's other rows any more, so it would bring in everybody's: put that back, or link a new part", s.Only[i])
		}
	}
	return nil
}

// narrowing says for each condition whether it narrows.
func (s Spec) narrowing(catalog *table.Catalog) []bool {
	p := plan{only: map[*table.Layout]*condition{}}
	for _, text := range s.Only {
		if l := tableOf(catalog, text); l != nil {
			p.only[l] = nil
		}
	}
	return seq.Map(s.Only, func(text string) bool { return p.narrows(catalog, tableOf(catalog, text)) })
}

// tableOf returns a condition's table, or nil.
func tableOf(catalog *table.Catalog, condition string) *table.Layout {
	name, _, _ := splitCondition(condition) // Cut reports one that can't be read
	return catalog.Table(name)
}

func presentIn(catalog *table.Catalog, tables []string) (present, gone []string) {
	for _, name := range tables {
		if catalog.Table(name) != nil {
			present = append(present, name)
		} else {
			gone = append(gone, name)
		}
	}
	return present, gone
}

func renamed(tables []string, from *table.Catalog, names []table.Names) []string {
	tables = slices.Clone(tables)
	for i, name := range tables {
		if at := from.Position(name); at >= 0 {
			tables[i] = names[at].Table
		}
	}
	return tables
}
