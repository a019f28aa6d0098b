package tabletrail

import (
	"context"
	"fmt"
	"slices"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/query/ddl"
)

// An Outline describes one version of the tables and views. A [Snapshot] of an old version builds all its tables first,
// while an Outline reads only what each answer needs.
type Outline struct {
	version *history.Version
}

// Outline returns that of a revision, or of the working set if it is empty.
func (s *State) Outline(revision string) (*Outline, error) {
	version, err := s.work.VersionAt(revision)
	if err != nil {
		return nil, err
	}
	return &Outline{version}, nil
}

// A TableSize is a table, and how many rows it has.
type TableSize struct {
	*Schema
	Rows int64
}

// Tables returns every table but those of the rules and the members.
func (o *Outline) Tables(ctx context.Context) (tables []TableSize, err error) {
	counts, err := o.version.Counts(ctx)
	if err != nil {
		return nil, err
	}
	for i, l := range o.version.Catalog.Tables {
		if !l.IsReserved() {
			tables = append(tables, TableSize{Schema: schemaOf(l), Rows: counts[i]})
		}
	}
	return tables, nil
}

// TableHash is [Table.Hash] for the table with a name. The error wraps ErrNoTable.
func (o *Outline) TableHash(ctx context.Context, name string) (Hash, error) {
	t, err := o.version.Named(ctx, name)
	if err != nil {
		return "", err
	}
	h, err := t.ContentHash()
	return hashOf(h), err
}

// Views returns the names of the views.
func (o *Outline) Views() []string {
	return seq.Map(o.version.Catalog.Views, func(v table.View) string { return v.Name })
}

// Statements returns the SQL that would make the named tables and views with their indexes, or all if none is named.
// The error wraps ErrNoTable.
func (o *Outline) Statements(names ...string) ([]string, error) {
	objects := ddl.Objects(o.version.Catalog)
	sqlOf := func(object ddl.Object) string { return object.SQL }
	if len(names) == 0 {
		return seq.Map(objects, sqlOf), nil
	}
	var statements []string
	for _, name := range names {
		own := slices.DeleteFunc(slices.Clone(objects), func(object ddl.Object) bool { return table.Fold(object.Table) != table.Fold(name) })
		if len(own) == 0 {
			return nil, fmt.Errorf("%w: %s", ErrNoTable, name)
		}
		statements = append(statements, seq.Map(own, sqlOf)...)
	}
	return statements, nil
}
