package table

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"tabletrail/internal/data/value"
)

// MaxColumns is the most columns of a table. It leaves room under SQLite's limit for hidden ones.
const MaxColumns = 1990

// A Layout is a checked Schema, with all that follows from it. It must not be changed.
//
// A row is a tree entry. Its key is the key columns' parts, or the hidden key as a blob. Its value is the other
// columns' cells in order, without trailing NULLs.
type Layout struct {
	Schema
	// KeyColumns are the positions of the key's columns, in key order.
	KeyColumns []int
	// Paths are the orders in which rows can be found. The first is the table itself. The others are the declared
	// indexes, and one for each foreign key that no other path serves.
	Paths []*Path

	keySpace   KeySpace
	keyClasses []value.Class
	slots      []int // for each column, its place among the key's parts followed by the cells
	cells      []int // the positions of the columns that are not in the key
	positions  map[string]int
}

// Compile checks a schema and lays it out. It gives an ID to whatever lacks one.
func Compile(s Schema) (*Layout, error) {
	l := &Layout{Schema: s.Clone(), positions: make(map[string]int, len(s.Columns))}
	if err := l.compile(); err != nil {
		return nil, fmt.Errorf("table %s: %w", s.Name, err)
	}
	return l, nil
}

// These are the names, and the IDs, of the two tables that may have a reserved name. Packages rules and members keep them.
const (
	RulesTable = "trail_rules"
	KeysTable  = "trail_keys"
)

// IsKeys reports whether the table holds the keys of the survey's members.
func (s *Schema) IsKeys() bool { return s.ID == KeysTable && s.Name == KeysTable }

// IsReserved reports whether the table is one of those two, and so is none of the survey's own.
func (s *Schema) IsReserved() bool { return s.IsRules() || s.IsKeys() }

// IsRules reports whether the table holds the survey's rules.
func (s *Schema) IsRules() bool { return s.ID == RulesTable && s.Name == RulesTable }

// CheckName refuses a name that no table, view or index may have.
func CheckName(name string) error {
	switch {
	case name == "" || strings.ContainsRune(name, 0) || !utf8.ValidString(name):
		return fmt.Errorf("%q can't be a name", name)
	case strings.HasPrefix(Fold(name), "trail_") || strings.HasPrefix(Fold(name), "sqlite_"):
		return fmt.Errorf("names that start with trail_ or sqlite_ are reserved")
	default:
		return nil
	}
}

func (l *Layout) compile() (err error) {
	if err := CheckName(l.Name); err != nil && !l.IsReserved() {
		return err
	}
	if len(l.Columns) == 0 || len(l.Columns) > MaxColumns {
		return fmt.Errorf("a table has 1 to %d columns, not %d", MaxColumns, len(l.Columns))
	}
	if l.ID == "" {
		l.ID = NewID()
	}
	for i := range l.Columns {
		if err := l.addColumn(i); err != nil {
			return err
		}
	}
	if l.KeyColumns, err = l.Positions(l.Key); err != nil {
		return fmt.Errorf("primary key: %w", err)
	}
	l.slots = make([]int, len(l.Columns))
	for part, i := range l.KeyColumns {
		if l.Columns[i].Type.Kind == value.KindCounter {
			return fmt.Errorf("column %s is a COUNTER, which can't be part of the key", l.Columns[i].Name)
		}
		l.slots[i], l.keyClasses = part, append(l.keyClasses, l.Columns[i].Type.Class())
	}
	if l.Keyless() {
		l.keyClasses = []value.Class{value.ClassBlob}
	}
	for i := range l.Columns {
		if !slices.Contains(l.KeyColumns, i) {
			l.slots[i], l.cells = len(l.keyClasses)+len(l.cells), append(l.cells, i)
		}
	}
	l.keySpace = l.newKeySpace()
	return l.addPaths()
}

func (l *Layout) addColumn(i int) error {
	c := &l.Columns[i]
	_, taken := l.positions[Fold(c.Name)]
	switch {
	case c.Name == "" || strings.ContainsRune(c.Name, 0) || strings.HasPrefix(Fold(c.Name), "trail:"): // SQL's hidden columns
		return fmt.Errorf("column %d: %q can't be a column's name", i+1, c.Name)
	case taken:
		return fmt.Errorf("two columns are named %s", c.Name)
	case c.Type.Kind == 0:
		return fmt.Errorf("column %s has no type", c.Name)
	case c.Collate != Binary && c.Collate != NoCase && c.Collate != RTrim:
		return fmt.Errorf("column %s: unknown collation %s", c.Name, c.Collate)
	case value.CellSize(c.Fill) != len(c.Fill):
		return fmt.Errorf("column %s: its default is not a value", c.Name)
	}
	if c.ID == "" {
		c.ID = NewID()
	}
	l.positions[Fold(c.Name)] = i
	return nil
}

func (l *Layout) addPaths() error {
	l.Paths = []*Path{{Columns: l.KeyColumns, Unique: true, layout: l, collations: make([]Collation, len(l.KeyColumns))}}
	if byKey := newIndexPath(l, "", l.KeyColumns, true); byKey.Folded() {
		l.Paths = append(l.Paths, byKey) // the tree tells 'a' from 'A', and this key must not
	}
	for _, index := range l.Indexes {
		columns, err := l.Positions(index.Columns)
		if err != nil || len(columns) == 0 {
			return fmt.Errorf("index %s on (%s): %w", index.Name, strings.Join(index.Columns, ", "), orNoColumns(err))
		}
		l.Paths = append(l.Paths, newIndexPath(l, index.Name, columns, index.Unique))
	}
	for _, fk := range l.ForeignKeys {
		columns, err := l.Positions(fk.Columns)
		if err != nil || len(columns) == 0 {
			return fmt.Errorf("foreign key to %s: %w", fk.Parent, orNoColumns(err))
		}
		if l.PathOn(columns) == nil {
			l.Paths = append(l.Paths, newIndexPath(l, "", columns, false))
		}
	}
	return nil
}

func orNoColumns(err error) error {
	if err == nil {
		return fmt.Errorf("it names no columns")
	}
	return err
}

// Keyless reports whether the table was declared without a key.
func (l *Layout) Keyless() bool { return len(l.KeyColumns) == 0 }

// InKey reports whether column i is part of the key.
func (l *Layout) InKey(i int) bool { return l.slots[i] < len(l.keyClasses) }

// Position returns the position of the named column, or -1.
func (l *Layout) Position(name string) int {
	if i, ok := l.positions[Fold(name)]; ok {
		return i
	}
	return -1
}

// Positions returns the positions of the named columns, which must exist and differ.
func (l *Layout) Positions(names []string) ([]int, error) {
	var positions []int
	for _, name := range names {
		i := l.Position(name)
		if i < 0 {
			return nil, fmt.Errorf("there is no column %s", name)
		}
		if slices.Contains(positions, i) {
			return nil, fmt.Errorf("column %s is named twice", name)
		}
		positions = append(positions, i)
	}
	return positions, nil
}

// Names returns the names of the columns at these positions.
func (l *Layout) Names(positions []int) []string {
	names := make([]string, len(positions))
	for n, i := range positions {
		names[n] = l.Columns[i].Name
	}
	return names
}

// PathOn returns the first path that starts with these columns, in any order, and that compares each by its own
// collation. It returns nil if there is none.
func (l *Layout) PathOn(columns []int) *Path {
	for _, p := range l.Paths {
		serves := len(p.Columns) >= len(columns)
		for n := 0; serves && n < len(columns); n++ {
			serves = slices.Contains(columns, p.Columns[n]) && p.collations[n] == l.collation(p.Columns[n])
		}
		if serves {
			return p
		}
	}
	return nil
}

func (l *Layout) collation(i int) Collation {
	if l.Columns[i].Type.Class() != value.ClassText {
		return Binary
	}
	return l.Columns[i].Collate
}

// Refers reports whether column i is part of a foreign key.
func (l *Layout) Refers(i int) bool {
	return slices.ContainsFunc(l.ForeignKeys, func(fk ForeignKey) bool { return slices.Contains(fk.Columns, l.Columns[i].Name) })
}

// MayBeAmount reports whether column i is a REAL or a DECIMAL that is in neither the key nor a reference.
func (l *Layout) MayBeAmount(i int) bool {
	kind := l.Columns[i].Type.Kind
	return (kind == value.KindReal || kind == value.KindDecimal) && !l.InKey(i) && !l.Refers(i)
}

// MayCount reports whether column i is a COUNTER, or an INTEGER that is in neither the key nor a reference.
func (l *Layout) MayCount(i int) bool {
	column := l.Columns[i]
	if column.Type.Kind == value.KindInteger {
		return !l.InKey(i) && !l.Refers(i)
	}
	return column.Type.Kind == value.KindCounter
}

// HasCounter reports whether any column is a COUNTER.
func (l *Layout) HasCounter() bool {
	return slices.ContainsFunc(l.Columns, func(c Column) bool { return c.Type.Kind == value.KindCounter })
}

// MadeUpKey returns the position of the key's column if the key is one integer, which the database makes up when
// it is left out (see Env.NewInteger). Otherwise it returns -1.
func (l *Layout) MadeUpKey() int {
	if len(l.KeyColumns) == 1 && l.Columns[l.KeyColumns[0]].Type.Kind == value.KindInteger {
		return l.KeyColumns[0]
	}
	return -1
}
