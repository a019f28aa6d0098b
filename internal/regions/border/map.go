// Package border says which region each row of a survey is in.
//
// One column of one table, the root, names regions. A table is regional if a chain of foreign keys leads from it to the
// root, and otherwise it is shared, and whole in every region. A regional row is in the region at which all its chains
// end. An empty reference is passed over. A row whose chains end in different regions, or at a row with no region, is in
// none. So each region's part of the tables keeps every foreign key.
//
// Nothing is stored for each row. A [Map] follows from one version's definitions, a [Router] looks rows up by it, [Cut]
// makes the regions' parts, and [Divide] splits a change among them.
package border

import (
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/rules/fence"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// These stand in place of a region's name.
const (
	// Nowhere is for a row that only the whole survey has.
	Nowhere = ""
	// Everywhere is for a shared row. No name in a cell is taken for it.
	Everywhere = "\x00"
)

// LongestName is the most bytes of a region's name. A row with a longer one is in no region.
const LongestName = 500

// A Map says how the rows of one catalog lead to regions.
type Map struct {
	Root   *table.Layout
	Column int
	// up has, for the root and each other regional table, its foreign keys to such tables. down has the same by parent.
	up, down map[*table.Layout][]*table.Link
}

// MapOf returns that of the column which a snapshot's rules declare. It is nil if they declare none, or none that will do.
func MapOf(data table.Snapshot) (*Map, error) {
	set, err := rules.Stored(data)
	if set[rules.Regions] == "" || err != nil {
		return nil, err
	}
	m, _ := NewMap(data.Catalog, set[rules.Regions])
	return m, nil
}

// NewMap returns the map for a column that is given as TABLE.COLUMN, or says why that can't name regions.
func NewMap(catalog *table.Catalog, column string) (*Map, error) {
	term := fence.ParseLock(column, catalog)
	m := &Map{Root: catalog.Table(term.Table), down: map[*table.Layout][]*table.Link{}}
	switch {
	case m.Root == nil && strings.Contains(column, "."):
		return nil, fmt.Errorf("%w: %s", table.ErrNoTable, column[:strings.LastIndex(column, ".")])
	case m.Root == nil || term.Column == "":
		return nil, fmt.Errorf("give the column that names regions as TABLE.COLUMN, such as sites.region, and not %q", column)
	case m.Root.IsReserved():
		return nil, fmt.Errorf("%s is not one of the survey's own tables", m.Root.Name)
	}
	if m.Column = m.Root.Position(term.Column); m.Column < 0 {
		return nil, fmt.Errorf("%s has no column %s", m.Root.Name, term.Column)
	}
	if err := m.checkColumn(); err != nil {
		return nil, err
	}
	m.follow(catalog.Links())
	return m, nil
}

func (m *Map) checkColumn() error {
	c := m.Root.Columns[m.Column]
	switch {
	case c.Type.Kind != value.KindText && c.Type.Kind != value.KindInteger && c.Type.Kind != value.KindUUID:
		return fmt.Errorf("%s is of type %s, and a region's name must be a TEXT, an INTEGER or a UUID", m, c.Type)
	case c.Collate != table.Binary:
		return fmt.Errorf("%s has COLLATE %s, by which two spellings would be one region: declare it without that", m, c.Collate)
	}
	return nil
}

// follow finds the regional tables and their chains.
func (m *Map) follow(links []*table.Link) {
	m.up = map[*table.Layout][]*table.Link{m.Root: nil}
	for found := []*table.Layout{m.Root}; len(found) > 0; found = found[1:] {
		for _, link := range links {
			if link.Broken != nil || link.Target != found[0] {
				continue
			}
			if !m.IsRegional(link.Child) {
				found = append(found, link.Child)
			}
			m.up[link.Child] = append(m.up[link.Child], link)
			m.down[link.Target] = append(m.down[link.Target], link)
		}
	}
}

// String returns the column as TABLE.COLUMN.
func (m *Map) String() string { return m.Root.Name + "." + m.Root.Columns[m.Column].Name }

// IsRegional reports whether a table of the map's catalog is.
func (m *Map) IsRegional(l *table.Layout) bool {
	_, is := m.up[l]
	return is
}

// IsShared reports whether every region has all of one. The rules and the members are neither.
func (m *Map) IsShared(l *table.Layout) bool { return !m.IsRegional(l) && !l.IsReserved() }

// References names the columns by which a regional table's chains begin.
func (m *Map) References(l *table.Layout) (names []string) {
	for _, link := range m.up[l] {
		names = append(names, l.Names(link.ChildColumns)...)
	}
	return names
}

// IsLoose reports whether a row of a regional table is in no region, whatever any other row has.
func (m *Map) IsLoose(l *table.Layout, row *table.Row) bool {
	if l == m.Root {
		return nameIn(row.Column(m.Column)) == Nowhere
	}
	return !slices.ContainsFunc(m.up[l], func(link *table.Link) bool {
		return !slices.ContainsFunc(row.Pick(link.ChildColumns), value.Value.IsNull)
	})
}

// course describes all that decides where a table's rows go, and how they are keyed.
func (m *Map) course(l *table.Layout) string {
	text := fmt.Sprintf("%x", l.KeySpace())
	columns := func(l *table.Layout, positions ...int) {
		for _, i := range positions {
			text += fmt.Sprintf(" %q %s %s", l.Columns[i].ID, l.Columns[i].Type, l.Columns[i].Collate)
		}
	}
	if l == m.Root {
		columns(l, m.Column)
	}
	for _, link := range m.up[l] {
		text += fmt.Sprintf("; %x", link.Target.KeySpace())
		columns(l, link.ChildColumns...)
		columns(link.Target, link.TargetColumns...)
	}
	return text
}

// nameIn returns the region that a cell of the declared column names.
func nameIn(cell value.Value) string {
	if cell.IsNull() {
		return Nowhere
	}
	name := string(cell.AppendText(nil))
	if len(name) > LongestName || strings.ContainsRune(name, 0) {
		return Nowhere
	}
	return name
}
