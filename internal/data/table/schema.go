// Package table gives trees a schema: typed rows, indexes and constraints.
//
// A Snapshot is the whole database at one moment: a Catalog of schemas and one tree of rows for each table.
// It never changes. An Editor makes the next one, and a Delta says how two differ.
//
// Secondary indexes are no part of a snapshot. They are a cache that each laptop keeps for itself (see Indexes).
package table

import (
	"crypto/rand"
	"slices"
	"strings"

	"tabletrail/internal/data/value"
)

// An ID follows a table or a column through renames. It is no part of the data's hash.
type ID string

// NewID returns an ID that no other laptop will make.
func NewID() ID { return ID(rand.Text()[:13]) }

// A Schema describes one table. Keys, indexes and constraints name columns and tables as SQL does: by their
// present names, in any letter case.
type Schema struct {
	ID      ID       `json:"id"`
	Name    string   `json:"name"`
	Columns []Column `json:"columns"`
	// Key names the primary key's columns. Without one, each row has a hidden key (see Env.NewHiddenKey).
	Key []string `json:"key,omitempty"`
	// Rekeyed was new, before format 5, whenever the key changed in a way that the record of moves couldn't follow, or
	// the table was filled in such a way (see IsUntraced).
	Rekeyed ID `json:"rekeyed,omitempty"`
	// Pinned says that the table's key has been changed since format 5, so a Converter puts first keys in rows' marks.
	Pinned      bool         `json:"pinned,omitempty"`
	Indexes     []Index      `json:"indexes,omitempty"`
	ForeignKeys []ForeignKey `json:"foreign_keys,omitempty"`
	Checks      []Check      `json:"checks,omitempty"`
}

// A Column is one column of a Schema. Key columns are never NULL, whatever NotNull says.
type Column struct {
	ID ID `json:"id"`
	// Remade is the ID that the column was made with, if it then inherited ID from an earlier table's.
	Remade  ID         `json:"remade,omitempty"`
	Name    string     `json:"name"`
	Type    value.Type `json:"type"`
	NotNull bool       `json:"not_null,omitempty"`
	// Default is the SQL expression that follows DEFAULT, if there is one.
	Default string `json:"default,omitempty"`
	// Fill is the encoded cell that a row gets if it was written without knowing of this column: the value of a
	// constant default. Empty means NULL.
	Fill []byte `json:"fill,omitempty"`
	// Backfill is the encoded cell that ADD COLUMN gave all rows, unless that is Fill. Empty means that it is.
	Backfill []byte    `json:"backfill,omitempty"`
	Collate  Collation `json:"collate,omitempty"`
}

// A Collation says which texts count as equal.
type Collation string

// SQLite's collations.
const (
	Binary Collation = ""
	NoCase Collation = "NOCASE"
	RTrim  Collation = "RTRIM"
)

// An Index is a declared index or, if Constraint is set, a UNIQUE constraint, whose name may be empty.
type Index struct {
	Name       string   `json:"name,omitempty"`
	Columns    []string `json:"columns"`
	Unique     bool     `json:"unique,omitempty"`
	Constraint bool     `json:"constraint,omitempty"`
}

// A ForeignKey says that the values in Columns, unless one is NULL, are those of a row of Parent.
type ForeignKey struct {
	Name    string   `json:"name,omitempty"`
	Columns []string `json:"columns"`
	Parent  string   `json:"parent"`
	// ParentColumns are the parent's key or one of its unique indexes. Empty means its key.
	ParentColumns []string `json:"parent_columns,omitempty"`
	// OnDelete and OnUpdate are CASCADE, SET NULL, SET DEFAULT, RESTRICT or empty. Only SQL acts on them.
	OnDelete string `json:"on_delete,omitempty"`
	OnUpdate string `json:"on_update,omitempty"`
	// Deferred puts the check off until the end of the transaction.
	Deferred bool `json:"deferred,omitempty"`
}

// A Check is a CHECK constraint; Expr is SQL.
type Check struct {
	Name string `json:"name,omitempty"`
	Expr string `json:"expr"`
}

// A View is a stored query; SQL is its whole CREATE VIEW statement.
type View struct {
	Name string `json:"name"`
	SQL  string `json:"sql"`
}

// Fold returns a name in the form in which names are compared. As in SQLite, only ASCII letters have a case.
func Fold(name string) string {
	return strings.Map(func(r rune) rune {
		if 'A' <= r && r <= 'Z' {
			return r + 'a' - 'A'
		}
		return r
	}, name)
}

// Clone returns a schema that can be changed without changing s. Its empty lists are nil, as in a stored schema, so
// that SameSchema gives one answer before and after storing.
func (s Schema) Clone() Schema {
	s.Columns = cloneList(s.Columns)
	s.Key = cloneList(s.Key)
	s.Checks = cloneList(s.Checks)
	s.Indexes = cloneList(s.Indexes)
	s.ForeignKeys = cloneList(s.ForeignKeys)
	for i := range s.Columns {
		s.Columns[i].Fill = cloneList(s.Columns[i].Fill)
		s.Columns[i].Backfill = cloneList(s.Columns[i].Backfill)
	}
	for i := range s.Indexes {
		s.Indexes[i].Columns = cloneList(s.Indexes[i].Columns)
	}
	for i := range s.ForeignKeys {
		fk := &s.ForeignKeys[i]
		fk.Columns, fk.ParentColumns = cloneList(fk.Columns), cloneList(fk.ParentColumns)
	}
	return s
}

func cloneList[T any](list []T) []T { return append([]T(nil), list...) }

// Match pairs things by ID, and what is left by name, since a table or column that was made again under its old
// name is the same one. For each of to, it returns the position in from, or -1.
func Match[T any](from, to []T, identify func(T) (ID, string)) []int {
	sources := make([]int, len(to))
	if inPlace(from, to, identify) { // as nearly always
		for i := range sources {
			sources[i] = i
		}
		return sources
	}
	byID := make(map[ID]int, len(from))
	byName := make(map[string]int, len(from))
	for i, item := range from {
		id, name := identify(item)
		byID[id] = i
		byName[Fold(name)] = i
	}
	taken := make([]bool, len(from))
	for i, item := range to {
		id, _ := identify(item)
		if source, ok := byID[id]; ok {
			sources[i] = source
			taken[source] = true
		} else {
			sources[i] = -1
		}
	}
	for i, item := range to {
		_, name := identify(item)
		if source, ok := byName[Fold(name)]; ok && sources[i] < 0 && !taken[source] {
			sources[i] = source
		}
	}
	return sources
}

// inPlace reports whether two lists have the same things in the same order.
func inPlace[T any](from, to []T, identify func(T) (ID, string)) bool {
	return slices.EqualFunc(from, to, func(a, b T) bool {
		was, _ := identify(a)
		now, _ := identify(b)
		return was == now
	})
}

// MatchColumns returns, for each column of to, the position of the same column in from, or -1 if it is new.
func MatchColumns(from, to *Layout) []int {
	return Match(from.Columns, to.Columns, func(c Column) (ID, string) { return c.ID, c.Name })
}

// MatchTables returns, for each table of to, the position of the same table in from, or -1 if it is new.
func MatchTables(from, to *Catalog) []int {
	return Match(from.Tables, to.Tables, func(l *Layout) (ID, string) { return l.ID, l.Name })
}
