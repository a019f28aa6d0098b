package table

import (
	"errors"
	"fmt"

	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// ErrNoTable marks a request for a table that does not exist.
var ErrNoTable = errors.New("no such table")

// A Snapshot is every table's schema and rows at one moment. It is a small value that never changes.
// Its chunk has no payload, and refers to the catalog and then to each table's tree.
type Snapshot struct {
	Env     *Env
	Catalog *Catalog

	roots []chunk.Hash // in the order of Catalog.Tables
}

// A Table is one table of a Snapshot.
type Table struct {
	*Layout
	Rows tree.Tree
}

// Empty returns the snapshot with no tables.
func (env *Env) Empty() Snapshot {
	catalog, _ := NewCatalog(nil, nil) // nothing in it can be wrong
	return Snapshot{Env: env, Catalog: catalog}
}

// NewSnapshot puts a snapshot together from a catalog and the rows of each of its tables, in order.
func (env *Env) NewSnapshot(catalog *Catalog, rows []tree.Tree) Snapshot {
	s := Snapshot{Env: env, Catalog: catalog, roots: make([]chunk.Hash, len(catalog.Tables))}
	for i := range s.roots {
		s.roots[i] = rows[i].Root()
	}
	return s
}

// Load reads the snapshot that Save stored.
func (env *Env) Load(h chunk.Hash) (Snapshot, error) {
	refs, _, err := chunk.Load(env.Trees.Chunks(), h, chunk.KindSnapshot)
	if err != nil {
		return Snapshot{}, err
	}
	if refs.Len() == 0 {
		return Snapshot{}, fmt.Errorf("%w: snapshot %s has no catalog", chunk.ErrCorrupt, h)
	}
	s := Snapshot{Env: env}
	if s.Catalog, err = env.LoadCatalog(refs.At(0)); err != nil {
		return Snapshot{}, err
	}
	if refs.Len() != 1+len(s.Catalog.Tables) {
		return Snapshot{}, fmt.Errorf("%w: snapshot %s does not match its catalog", chunk.ErrCorrupt, h)
	}
	for i := range s.Catalog.Tables {
		s.roots = append(s.roots, refs.At(1+i))
	}
	return s, nil
}

func (s Snapshot) encode() []byte {
	return chunk.AppendHeader(nil, chunk.KindSnapshot, append([]chunk.Hash{s.Catalog.hash}, s.roots...)...)
}

// Hash returns the name of the snapshot's chunk. Unlike ContentHash, it covers constraints and identities too.
func (s Snapshot) Hash() chunk.Hash { return chunk.Sum(s.encode()) }

// Save stores the snapshot and its catalog, and returns its Hash.
func (s Snapshot) Save() (chunk.Hash, error) {
	if _, err := s.Env.Trees.Chunks().Put(s.Catalog.data); err != nil {
		return chunk.Hash{}, err
	}
	s.Env.catalogs.LoadOrStore(s.Catalog.hash, s.Catalog)
	return s.Env.Trees.Chunks().Put(s.encode())
}

// At returns table i of the catalog.
func (s Snapshot) At(i int) Table { return Table{s.Catalog.Tables[i], s.Env.Trees.Open(s.roots[i])} }

// Tables returns every table, in order of name.
func (s Snapshot) Tables() []Table {
	tables := make([]Table, len(s.roots))
	for i := range tables {
		tables[i] = s.At(i)
	}
	return tables
}

// Table returns the named table. The error wraps ErrNoTable.
func (s Snapshot) Table(name string) (Table, error) {
	i := s.Catalog.Position(name)
	if i < 0 {
		return Table{}, fmt.Errorf("%w: %s", ErrNoTable, name)
	}
	return s.At(i), nil
}

// Assemble makes a snapshot of these tables and views. It checks no rows.
func (env *Env) Assemble(tables []Table, views []View) (Snapshot, error) {
	layouts := make([]*Layout, len(tables))
	for i, t := range tables {
		layouts[i] = t.Layout
	}
	catalog, err := NewCatalog(layouts, views)
	if err != nil {
		return Snapshot{}, err
	}
	rows := make([]tree.Tree, len(tables))
	for _, t := range tables {
		rows[catalog.Position(t.Name)] = t.Rows
	}
	return env.NewSnapshot(catalog, rows), nil
}

// With returns the snapshot with t added, or in place of the table of that name. It checks no rows.
func (s Snapshot) With(t Table) (Snapshot, error) {
	tables := s.Tables()
	i := s.Catalog.Position(t.Name)
	switch {
	case i < 0:
		tables = append(tables, t)
	case tables[i].Layout == t.Layout:
		s.roots = append([]chunk.Hash(nil), s.roots...)
		s.roots[i] = t.Rows.Root()
		return s, nil
	default:
		tables[i] = t
	}
	return s.Env.Assemble(tables, s.Catalog.Views)
}
