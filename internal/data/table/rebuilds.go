package table

import (
	"cmp"
	"slices"
	"strings"
)

// A table that is made again inherits the IDs of the old one's columns. Before format 5 any copy of a table did, and
// Rekeyed said whether its keys could be believed.

// Making returns an identity that, unlike ID, changes with each rebuild of the table.
func (c *Column) Making() ID { return cmp.Or(c.Remade, c.ID) }

// CopyOf reports whether two tables have a column with one identity, so that one was filled from the other.
func (l *Layout) CopyOf(other *Layout) bool {
	return slices.ContainsFunc(l.Columns, func(c Column) bool {
		return slices.ContainsFunc(other.Columns, func(source Column) bool { return source.ID == c.ID })
	})
}

// KeyedLike reports whether two tables' keys have the same columns in the same form, or both are hidden.
func (l *Layout) KeyedLike(other *Layout) bool {
	return slices.Equal(l.keyClasses, other.keyClasses) &&
		slices.EqualFunc(l.KeyColumns, other.KeyColumns, func(i, j int) bool { return l.Columns[i].ID == other.Columns[j].ID })
}

// untracedMark starts the Rekeyed of a copy for which nothing records which row is which of the original.
const untracedMark = "untraced "

// IsUntraced reports whether the table's Rekeyed is of that kind.
func (l *Layout) IsUntraced() bool { return strings.HasPrefix(string(l.Rekeyed), untracedMark) }

// MayRenumber reports whether a table may have the rows of an earlier version under other keys, with no record of the moves.
// That is so if another table has taken that one's name, or if it has been marked since.
func (l *Layout) MayRenumber(earlier *Layout) bool {
	return l != nil && earlier != nil && (l.ID != earlier.ID || l.Rekeyed != earlier.Rekeyed && (l.IsUntraced() || l.KeyedLike(earlier)))
}
