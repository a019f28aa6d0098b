package sqlitefile

import (
	"context"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/lite"
)

// A GIS that has a layer open knows its features by their numbers. So in a file that replaces another, a row keeps its
// number, and no other row gets it.

// featureIDs are the numbers that a layer had.
type featureIDs struct {
	// byKey is empty for a table without a key, whose rows all get new numbers.
	byKey   map[string]int64
	highest int64
	key     []int
	buffer  []byte
}

// formerIDs reads a layer's numbers from a file. It returns nil if there is no such file or layer.
func formerIDs(ctx context.Context, path string, l *layer) *featureIDs {
	if path == "" || !exists(path) {
		return nil
	}
	conn, err := lite.Connect(ctx, fileAddress(path, "mode=ro&immutable=1"))
	if err != nil {
		return nil
	}
	defer lite.Close(conn)
	ids := &featureIDs{byKey: map[string]int64{}}
	if ids.highest, err = number(conn, "SELECT seq FROM sqlite_sequence WHERE name = "+value.Text(l.Name).String()); err != nil {
		return nil
	}
	for _, name := range l.Key {
		ids.key = append(ids.key, position(l.Names, name))
	}
	if len(l.Key) > 0 {
		row := make([]value.Value, len(l.Names))
		query := "SELECT " + quoted(slices.Concat(l.Key, []string{l.FeatureID})) + " FROM " + sqltext.Quote(l.Name)
		_ = each(conn, query, func(s *sqlite3.Stmt) error { // it fails if the key was another, and then the numbers are new
			for n, i := range ids.key {
				row[i] = lite.Column(s, n)
			}
			id := s.ColumnInt64(len(l.Key))
			ids.byKey[string(ids.keyOf(row))] = id
			ids.highest = max(ids.highest, id)
			return nil
		})
	}
	return ids
}

func (ids *featureIDs) keyOf(row []value.Value) []byte {
	ids.buffer = ids.buffer[:0]
	for _, i := range ids.key {
		ids.buffer = value.AppendKey(ids.buffer, row[i])
	}
	return ids.buffer
}

// of returns a row's number.
func (ids *featureIDs) of(row []value.Value) value.Value {
	if id, isKept := ids.byKey[string(ids.keyOf(row))]; isKept {
		return value.Int(id)
	}
	ids.highest++
	return value.Int(ids.highest)
}
