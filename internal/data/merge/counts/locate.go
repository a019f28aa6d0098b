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
	// keys and names are those that the row has had in one version of its table.
	keys  [][]byte
	names []rowName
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
		if named && (column.table != cell.Table || len(l.keys) > 1) {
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

// findAdditions enters a column's additions to a cell in its history. The locator must have the cell's keys, and gains
// those under which the additions were made.
func (c *Comparison) findAdditions(cell Cell, column *column, to *table.Converter) error {
	l := &c.locator
	l.findNames(cell, to)
	for _, name := range l.names {
		if len(column.listed[name])+len(column.large) > 0 && !slices.ContainsFunc(l.keys, func(key []byte) bool { return string(key) == name.first }) {
			l.addKey([]byte(name.first))
		}
		for _, key := range column.keys[name] {
			l.addKey([]byte(key))
		}
	}
	for _, side := range bothSides {
		if err := c.findWorking(cell, side, column, to); err != nil {
			return err
		}
	}
	return column.addTo(&l.past, l.names, l.keys)
}

// findWorking is findAdditions for one side's uncommitted work.
func (c *Comparison) findWorking(cell Cell, side record.Side, column *column, to *table.Converter) error {
	number := c.sides[side].factsNumber
	if column.working[number] == nil {
		return nil
	}
	key, err := keyIn(to, cell.Rows[side])
	if key == nil {
		return err
	}
	amount, found, err := column.working[number].Get(key)
	if found {
		c.locator.past.single = append(c.locator.past.single, column.additionIn(amount, number))
	}
	return err
}

// findNames lists the names of a cell's row. Before format 5 a row was known by its key, however that was encoded.
func (l *locator) findNames(cell Cell, to *table.Converter) {
	l.names = l.names[:0]
	add := func(name rowName) {
		if !slices.Contains(l.names, name) {
			l.names = append(l.names, name)
		}
	}
	var last *table.Row
	for _, row := range cell.Rows {
		if row == nil || last != nil && last.HasIDOf(row) {
			continue
		}
		last = row
		id := row.ID()
		for _, birth := range id.Births() {
			add(rowName{id.First, birth})
		}
		for i := 0; i < len(l.keys) && id.Birth == 0 && !to.SameKeys() && !cell.Moved; i++ {
			add(rowName{first: string(l.keys[i])})
		}
	}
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
