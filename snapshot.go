package tabletrail

import (
	"fmt"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/query/ddl"
	"tabletrail/internal/repo"
)

// A Snapshot is one version of the tables and views: a commit's, or the working set.
type Snapshot struct {
	data table.Snapshot
	// work is set for the working set, whose indexes are worth keeping.
	work *repo.Work
}

// Tables returns every table but those of the rules and the members.
func (s *Snapshot) Tables() []*Table {
	var tables []*Table
	for _, t := range s.data.Tables() {
		if !t.IsReserved() {
			tables = append(tables, s.tableOf(t))
		}
	}
	return tables
}

// Table returns the table with a name, in any letter case. The error wraps ErrNoTable.
func (s *Snapshot) Table(name string) (*Table, error) {
	t, err := s.data.Table(name)
	if err != nil {
		return nil, err
	}
	return s.tableOf(t), nil
}

// Views returns the names of the views.
func (s *Snapshot) Views() []string {
	return convertAll(s.data.Catalog.Views, func(v table.View) string { return v.Name })
}

// ForeignKeys returns those of all tables, with every name spelled as it is declared. It leaves out any whose parent
// is missing.
func (s *Snapshot) ForeignKeys() []ForeignKey {
	var keys []ForeignKey
	for _, link := range s.data.Catalog.Links() {
		if link.Broken != nil {
			continue
		}
		keys = append(keys, ForeignKey{
			Table: link.Child.Name, Columns: link.Child.Names(link.ChildColumns),
			Parent: link.Target.Name, ParentColumns: link.Target.Names(link.TargetColumns), OnUpdate: link.OnUpdate,
		})
	}
	return keys
}

// Statements returns the SQL that would make the named tables and views with their indexes, or all if none is named.
// The error wraps ErrNoTable.
func (s *Snapshot) Statements(names ...string) ([]string, error) {
	objects := ddl.Objects(s.data.Catalog)
	sqlOf := func(o ddl.Object) string { return o.SQL }
	if len(names) == 0 {
		return convertAll(objects, sqlOf), nil
	}
	var statements []string
	for _, name := range names {
		own := slices.DeleteFunc(slices.Clone(objects), func(o ddl.Object) bool { return table.Fold(o.Table) != table.Fold(name) })
		if len(own) == 0 {
			return nil, fmt.Errorf("%w: %s", ErrNoTable, name)
		}
		statements = append(statements, convertAll(own, sqlOf)...)
	}
	return statements, nil
}

// Hash is equal for equal tables, columns, keys and rows, whatever their history.
func (s *Snapshot) Hash() (Hash, error) {
	h, err := s.data.ContentHash()
	return hashOf(h), err
}

// Version changes whenever the snapshot does. It costs nothing, but unlike Hash it may differ for equal data.
func (s *Snapshot) Version() string { return s.data.Hash().String() }
