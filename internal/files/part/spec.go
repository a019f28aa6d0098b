// Package part chooses the rows of a file that holds only some of a survey.
//
// A part has the rows that match a condition, their descendants, and the parents that any of those need. Such a parent
// brings none of its other children.
package part

import (
	"fmt"
	"slices"

	"tabletrail/internal/data/table"
)

// A Spec says what a part holds. The zero value is the whole survey.
type Spec struct {
	// Only has conditions such as "sites WHERE watershed = 'Gila'", or tables' names. A row need match just one of its table's.
	// One on a table of descendants narrows those.
	Only []string `json:"only,omitempty"`
	// With names tables that have all their rows in the part, such as a list of species. They bring no children.
	With []string `json:"with,omitempty"`
	// Without names the tables that are left out.
	Without []string `json:"without,omitempty"`
	// Dropped has the names that such tables have had. A table that takes one is left out too.
	Dropped []string `json:"dropped,omitempty"`
}

// IsWhole reports whether the spec leaves nothing out.
func (s Spec) IsWhole() bool { return len(s.Only)+len(s.Without) == 0 }

func find(catalog *table.Catalog, name string) (*table.Layout, error) {
	l := catalog.Table(name)
	if l == nil || l.IsReserved() {
		return nil, fmt.Errorf("%w: %s", table.ErrNoTable, name)
	}
	return l, nil
}

func findAll(catalog *table.Catalog, names []string) (tables []*table.Layout, err error) {
	for _, name := range names {
		l, err := find(catalog, name)
		if err != nil {
			return nil, err
		}
		tables = append(tables, l)
	}
	return tables, nil
}

// A plan is a Spec whose names have been looked up.
type plan struct {
	only          map[*table.Layout]*condition
	with, without []*table.Layout
}

func (s Spec) resolve(env *table.Env, catalog *table.Catalog) (p plan, err error) {
	if p.with, err = findAll(catalog, s.With); err != nil {
		return p, err
	}
	if p.without, err = findAll(catalog, s.Without); err != nil {
		return p, err
	}
	for _, l := range p.with {
		if slices.Contains(p.without, l) {
			return p, fmt.Errorf("a part can't be both with %s and without it", l.Name)
		}
	}
	p.only, err = compileConditions(env, catalog, s.Only)
	return p, err
}

// narrows reports whether a table's condition only sifts the descendants of rows that another has chosen.
func (p plan) narrows(catalog *table.Catalog, l *table.Layout) bool {
	for other := range p.only {
		if slices.Contains(tablesBelow(catalog, other), l) && !slices.Contains(tablesBelow(catalog, l), other) {
			return true
		}
	}
	return false
}

// tablesBelow returns a table, and those that may hold descendants of its rows.
func tablesBelow(catalog *table.Catalog, top *table.Layout) []*table.Layout {
	tables := []*table.Layout{top}
	for i := 0; i < len(tables); i++ {
		for _, link := range catalog.Links() {
			if link.Target == tables[i] && !slices.Contains(tables, link.Child) {
				tables = append(tables, link.Child)
			}
		}
	}
	return tables
}
