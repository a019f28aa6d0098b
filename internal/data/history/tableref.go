package history

import "tabletrail/internal/data/table"

// A TableRef finds a table in other versions: by its ID or, if it has been made again, by its name.
type TableRef struct {
	ID   table.ID
	Name string
}

// RefTo returns the reference to a table.
func RefTo(l *table.Layout) TableRef { return TableRef{l.ID, l.Name} }

// Is reports whether two references are to one table.
func (ref TableRef) Is(other TableRef) bool {
	return ref.ID == other.ID || table.Fold(ref.Name) == table.Fold(other.Name)
}

// In returns the table in a catalog, or nil.
func (ref TableRef) In(c *table.Catalog) *table.Layout {
	for _, l := range c.Tables {
		if l.ID == ref.ID {
			return l
		}
	}
	return c.Table(ref.Name)
}
