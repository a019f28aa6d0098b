package counts

import (
	"bytes"
	"errors"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
)

// A locator finds cells in the book, under all the names that they have had. It keeps its memory from cell to cell, since a
// merge may ask about millions.
type locator struct {
	past cellHistory
	// places are those of the cell's rows and tables, and columns its folded names. They are only listed if the book
	// has any omission.
	places, columns []string
	keys            [][]byte
}

// locate returns what the book knows of a cell. That is valid until the next call.
func (c *Comparison) locate(cell Cell) (cellHistory, error) {
	l := &c.locator
	l.past = cellHistory{lists: l.past.lists[:0], single: l.past.single[:0]}
	l.places = append(l.places[:0], "")
	l.columns = l.columns[:0]
	named := len(c.book.omissions) > 0
	if named {
		if err := l.findKeys(cell, nil); err != nil {
			return l.past, err
		}
		l.name(cell.Table, cell.Column)
	}
	for _, column := range c.book.columns {
		to := c.toMerged.From(column.table)
		if to == nil || to.To.Name != cell.Table.Name || to.Sources[cell.Column] != column.position {
			continue
		}
		err := l.findKeys(cell, to)
		if err == nil {
			err = c.findAdditions(cell, column, to)
		}
		if err != nil {
			return l.past, err
		}
		if named && column.table != cell.Table {
			l.name(column.table, column.position)
		}
	}
	slices.Sort(l.places)
	for _, place := range slices.Compact(l.places) {
		l.past.omissions = append(l.past.omissions, c.book.omissions[place]...)
	}
	l.past.omissions = slices.DeleteFunc(l.past.omissions, func(o omission) bool { return !o.isAbout(l.columns) })
	return l.past, nil
}

// findAdditions enters a column's additions to a cell in its history. The locator must have the cell's keys.
func (c *Comparison) findAdditions(cell Cell, column *column, to *table.Converter) error {
	l := &c.locator
	if moved, err := c.hasMoved(cell); err != nil {
		return err
	} else if moved {
		return c.followAdditions(cell, column, to)
	}
	for _, key := range l.keys {
		if err := column.addTo(&l.past, key); err != nil {
			return err
		}
	}
	return nil
}

// findKeys lists the keys that a cell's row may have in the layout that a converter starts from.
func (l *locator) findKeys(cell Cell, to *table.Converter) error {
	l.keys = l.keys[:0]
	for _, row := range cell.Rows {
		key, err := keyIn(to, row)
		if err != nil {
			return err
		}
		l.addKey(key)
	}
	for _, other := range cell.otherKeys {
		if to != nil && to.From.KeySpace() == other.space {
			l.addKey(other.key)
		}
	}
	return nil
}

func (l *locator) addKey(key []byte) {
	if key != nil && !slices.ContainsFunc(l.keys, func(known []byte) bool { return bytes.Equal(known, key) }) {
		l.keys = append(l.keys, key)
	}
}

// name adds what column i of the rows with those keys is called in one version of their table.
func (l *locator) name(version *table.Layout, i int) {
	l.columns = append(l.columns, table.Fold(version.Columns[i].Name))
	l.places = append(l.places, string(record.RowPlace(version.Name, nil)))
	for _, key := range l.keys {
		l.places = append(l.places, string(record.RowPlace(version.Name, key)))
	}
}

// keyIn returns the key that a merged row has in the layout that a converter starts from, or nil if it has none.
func keyIn(to *table.Converter, row *table.Row) ([]byte, error) {
	switch {
	case row == nil:
		return nil, nil
	case to == nil || to.SameKeys():
		return row.Key(), nil
	}
	back := table.NewLenientConverter(to.To, to.From)
	key, _, err := back.Row(row.Key(), to.To.AppendCells(nil, row.AppendValues(nil)))
	if errors.Is(err, table.ErrRekey) {
		return nil, nil
	}
	return key, err
}
