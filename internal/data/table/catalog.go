package table

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"

	"tabletrail/internal/storage/chunk"
)

// A Catalog holds the schemas of all tables, and the views, each in order of name. It must not be changed.
type Catalog struct {
	Tables []*Layout
	Views  []View

	data      []byte // the chunk
	hash      chunk.Hash
	positions map[string]int
	links     func() []*Link
}

type catalogJSON struct {
	Tables []Schema `json:"tables"`
	Views  []View   `json:"views,omitempty"`
}

// NewCatalog checks that no two tables, views or indexes share a name. A foreign key may name a table that is not there.
func NewCatalog(tables []*Layout, views []View) (*Catalog, error) {
	c := &Catalog{Tables: slices.Clone(tables), Views: slices.Clone(views)}
	slices.SortFunc(c.Tables, func(a, b *Layout) int { return cmp.Compare(Fold(a.Name), Fold(b.Name)) })
	slices.SortFunc(c.Views, func(a, b View) int { return cmp.Compare(Fold(a.Name), Fold(b.Name)) })
	stored := catalogJSON{Tables: []Schema{}, Views: c.Views}
	for _, l := range c.Tables {
		stored.Tables = append(stored.Tables, l.Schema)
	}
	payload, err := json.Marshal(stored)
	if err != nil {
		return nil, err
	}
	return c, c.finish(payload)
}

func decodeCatalog(payload []byte) (*Catalog, error) {
	var stored catalogJSON
	if err := json.Unmarshal(payload, &stored); err != nil {
		return nil, err
	}
	c := &Catalog{Views: stored.Views}
	for _, s := range stored.Tables {
		l, err := Compile(s)
		if err != nil {
			return nil, err
		}
		c.Tables = append(c.Tables, l)
	}
	return c, c.finish(payload)
}

func (c *Catalog) finish(payload []byte) error {
	c.data = append(chunk.AppendHeader(nil, chunk.KindCatalog), payload...)
	c.hash = chunk.Sum(c.data)
	c.positions = make(map[string]int, len(c.Tables))
	c.links = sync.OnceValue(c.resolveLinks)
	var names []string
	for i, l := range c.Tables {
		c.positions[Fold(l.Name)] = i
		names = append(names, Fold(l.Name))
		for _, index := range l.Indexes {
			if !index.Constraint {
				names = append(names, Fold(index.Name))
			}
		}
	}
	for _, v := range c.Views {
		names = append(names, Fold(v.Name))
	}
	slices.Sort(names)
	for i := 1; i < len(names); i++ {
		if names[i] == names[i-1] {
			return fmt.Errorf("there is already a table, view or index named %s", names[i])
		}
	}
	return nil
}

// Hash returns the name of the catalog's chunk.
func (c *Catalog) Hash() chunk.Hash { return c.hash }

// PositionOf returns the position of the table with an ID, or -1.
func (c *Catalog) PositionOf(id ID) int {
	return slices.IndexFunc(c.Tables, func(l *Layout) bool { return l.ID == id })
}

// Has reports whether a table has an ID.
func (c *Catalog) Has(id ID) bool { return c.PositionOf(id) >= 0 }

// Position returns the place of the named table in Tables, or -1.
func (c *Catalog) Position(name string) int {
	i, ok := c.positions[name]
	if !ok {
		if i, ok = c.positions[Fold(name)]; !ok {
			return -1
		}
	}
	return i
}

// Table returns the named table, or nil.
func (c *Catalog) Table(name string) *Layout {
	if i := c.Position(name); i >= 0 {
		return c.Tables[i]
	}
	return nil
}

// A Link is a foreign key with both of its ends looked up.
type Link struct {
	ForeignKey
	Child        *Layout
	ChildColumns []int
	// Target is the parent table and TargetColumns are its columns, unless Broken says why they can't be found.
	// Every row that uses a broken link violates it.
	Target        *Layout
	TargetColumns []int
	Broken        error
}

// EmptiesOnUpdate reports whether the children lose their references when a parent gets other values.
func (link *Link) EmptiesOnUpdate() bool {
	return link.Broken == nil && (link.OnUpdate == "SET NULL" || link.OnUpdate == "SET DEFAULT")
}

// ActsOnDelete reports whether deleting a parent changes its children.
func (link *Link) ActsOnDelete() bool {
	return link.Broken == nil && slices.Contains([]string{"CASCADE", "SET NULL", "SET DEFAULT"}, link.OnDelete)
}

// Links returns every foreign key, in the order of the tables that declare them.
func (c *Catalog) Links() []*Link { return c.links() }

func (c *Catalog) resolveLinks() (links []*Link) {
	for _, child := range c.Tables {
		for _, fk := range child.ForeignKeys {
			link := &Link{ForeignKey: fk, Child: child}
			link.ChildColumns, _ = child.Positions(fk.Columns) // Compile has checked them
			link.Target, link.TargetColumns, link.Broken = c.target(fk)
			links = append(links, link)
		}
	}
	return links
}

func (c *Catalog) target(fk ForeignKey) (*Layout, []int, error) {
	parent := c.Table(fk.Parent)
	if parent == nil {
		return nil, nil, fmt.Errorf("there is no table %s", fk.Parent)
	}
	columns := parent.KeyColumns
	if len(fk.ParentColumns) > 0 {
		var err error
		if columns, err = parent.Positions(fk.ParentColumns); err != nil {
			return nil, nil, fmt.Errorf("table %s: %w", parent.Name, err)
		}
	}
	unique := slices.ContainsFunc(parent.Paths, func(p *Path) bool {
		return p.Unique && slices.Equal(slices.Sorted(slices.Values(p.Columns)), slices.Sorted(slices.Values(columns)))
	})
	if !unique || len(columns) != len(fk.Columns) {
		return nil, nil, fmt.Errorf("(%s) must refer to the key of %s, or to a unique index of it", strings.Join(fk.Columns, ", "), parent.Name)
	}
	return parent, columns, nil
}

// View returns the view with a name, or the zero value.
func (c *Catalog) View(name string) View {
	if at := slices.IndexFunc(c.Views, func(v View) bool { return Fold(v.Name) == Fold(name) }); at >= 0 {
		return c.Views[at]
	}
	return View{}
}

// IsRepointed reports whether the columns of a former foreign key now refer only to other tables.
func (c *Catalog) IsRepointed(former *Link) (elsewhere bool) {
	isItsColumn := func(i int) bool { return slices.Contains(former.ChildColumns, i) }
	for _, link := range c.Links() {
		if link.Child != former.Child || !slices.ContainsFunc(link.ChildColumns, isItsColumn) {
			continue
		}
		if link.Target == former.Target {
			return false
		}
		elsewhere = true
	}
	return elsewhere
}
