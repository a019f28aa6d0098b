package inspect

import (
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// isFolded reports whether a table takes other texts for the first values of a key, as NOCASE does.
func isFolded(l *table.Layout, key []value.Value) bool {
	return slices.ContainsFunc(l.KeyColumns[:len(key)], func(i int) bool { return l.Columns[i].Collate != table.Binary })
}

// startsWith reports whether a stored key starts with some values, as SQL compares them.
func startsWith(l *table.Layout, stored, key []value.Value) bool {
	for n, v := range key {
		if !l.Columns[l.KeyColumns[n]].Collate.Equal(stored[n], v) {
			return false
		}
	}
	return true
}

// spellings returns the ways in which a table's rows spell the first values of a key.
func spellings(t table.Table, key []value.Value) (found [][]value.Value, err error) {
	if !isFolded(t.Layout, key) {
		return [][]value.Value{key}, nil
	}
	row := t.NewRow()
	cursor := t.Rows.Cursor()
	for ok := cursor.Seek(nil); ok; ok = cursor.Next() {
		if err := row.Reset(cursor.Key(), cursor.Value()); err != nil {
			return nil, err
		}
		stored := make([]value.Value, len(key))
		for n := range stored {
			stored[n] = row.Column(t.KeyColumns[n]).Clone()
		}
		isKnown := len(found) > 0 && slices.EqualFunc(found[len(found)-1], stored, value.Value.Equal)
		if !isKnown && startsWith(t.Layout, stored, key) {
			found = append(found, stored)
		}
	}
	return found, cursor.Err()
}
