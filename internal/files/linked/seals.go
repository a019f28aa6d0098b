package linked

import (
	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// typesFor returns the types of one of the base's tables, but the present one for a column that has become private since.
func typesFor(l *table.Layout, base, present *table.Catalog) []value.Type {
	types := seq.Map(l.Columns, func(c table.Column) value.Type { return c.Type })
	at := table.MatchTables(present, base)[base.PositionOf(l.ID)]
	if at < 0 {
		return types
	}
	now := present.Tables[at]
	for i, source := range table.MatchColumns(now, l) {
		if source >= 0 && now.Columns[source].Type.Kind == value.KindPrivate {
			types[i] = now.Columns[source].Type
		}
	}
	return types
}

// Sealing gives another cell each time, so a value that was typed in a private column would seem to be edited whenever its
// row is read again. seals remembers what each was sealed as.
type seals struct {
	cells map[typing]value.Value
	// values has what was typed, by its sealed cell.
	values map[string]value.Value
}

type typing struct {
	row    *row
	column int
	value  string
}

// steady returns the cell that a row's value in a column was first given.
func (s *seals) steady(r *row, column int, t value.Type, typed, cell value.Value) value.Value {
	if t.Kind != value.KindPrivate {
		return cell
	}
	at := typing{r, column, typed.String()}
	if first, isKnown := s.cells[at]; isKnown {
		return first
	}
	if s.cells == nil {
		s.cells, s.values = map[typing]value.Value{}, map[string]value.Value{}
	}
	s.cells[at], s.values[cell.String()] = cell, typed
	return cell
}

// typed returns what was typed for a cell, or else that itself.
func (s *seals) typed(cell value.Value) value.Value {
	if typed, isKnown := s.values[cell.String()]; isKnown {
		return typed
	}
	return cell
}
