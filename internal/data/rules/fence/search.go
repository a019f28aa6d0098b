package fence

import (
	"bytes"
	"maps"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// find returns, in order, the keys that a backlog has for some changed rows of a shared table, and the rows that it lacks.
func find(rows []table.RowChange, own table.TableDelta, shared *table.Layout) (keys []string, missing []table.RowChange, err error) {
	if own.Layout().KeySpace() == shared.KeySpace() {
		keys, rows, err = findInPlace(rows, own.Rows)
	}
	if len(rows) == 0 || err != nil {
		return keys, nil, err
	}
	s := newSearch(rows)
	others, err := s.among(own, shared)
	keys = append(keys, others...)
	slices.Sort(keys)
	return slices.Compact(keys), s.missing(), err
}

// findInPlace is find for the rows that have one key and one ID everywhere, as nearly all have. Those come in order.
func findInPlace(rows []table.RowChange, changes tree.Changes) (keys []string, rest []table.RowChange, err error) {
	for change, err := range changes {
		if len(rows) == 0 || err != nil {
			return keys, rest, err
		}
		for ; len(rows) > 0 && bytes.Compare(keyOf(rows[0]), change.Key) <= 0; rows = rows[1:] {
			row := rows[0]
			if !row.Moved() && bytes.Equal(keyOf(row), change.Key) && (table.SameID(row.Old, change.Old) || table.SameID(row.New, change.New)) {
				keys = withLast(keys, string(change.Key))
			} else {
				rest = append(rest, row)
			}
		}
	}
	return keys, append(rest, rows...), nil
}

func keyOf(c table.RowChange) []byte {
	if c.Old == nil {
		return c.NewKey
	}
	return c.OldKey
}

// A search looks for some of an effect's rows among a backlog's changes.
type search struct {
	rows []table.RowChange
	// byFirst and byKey have their positions, by the first keys in their IDs and by their present ones.
	byFirst, byKey map[string][]int
	// same has for each the backlog's keys for that very row, and placed those for any row under its key.
	same, placed map[int][]string
}

func newSearch(rows []table.RowChange) *search {
	s := &search{rows: rows, byFirst: map[string][]int{}, byKey: map[string][]int{}, same: map[int][]string{}, placed: map[int][]string{}}
	for n, change := range rows {
		for _, row := range versions(change) {
			if row.Data != nil {
				s.byFirst[row.ID().First] = withLast(s.byFirst[row.ID().First], n)
				s.byKey[string(row.Key)] = withLast(s.byKey[string(row.Key)], n)
			}
		}
	}
	return s
}

func versions(c table.RowChange) [2]rowops.Row {
	return [2]rowops.Row{{Key: c.OldKey, Data: c.Old}, {Key: c.NewKey, Data: c.New}}
}

// withLast appends an item, unless the list ends with it.
func withLast[T comparable](list []T, item T) []T {
	if len(list) > 0 && list[len(list)-1] == item {
		return list
	}
	return append(list, item)
}

// among returns the keys of the rows that it finds in one table. One that a rebuild has given a new ID goes by its key.
func (s *search) among(own table.TableDelta, shared *table.Layout) ([]string, error) {
	to := table.NewLenientConverter(own.Layout(), shared)
	for change, err := range own.Rows {
		if err != nil {
			return nil, err
		}
		s.try(to, change, change.Old)
		s.try(to, change, change.New)
	}
	for n, keys := range s.placed {
		if s.same[n] == nil {
			s.same[n] = keys
		}
	}
	return slices.Concat(slices.Collect(maps.Values(s.same))...), nil
}

// try notes the rows that one side of a change may be.
func (s *search) try(to *table.Converter, change tree.Change, cells []byte) {
	row := rowops.Row{Key: change.Key, Data: cells}
	var err error
	if !to.SameKeys() {
		row, err = rowops.ConvertRow(to, row)
	}
	if cells == nil || err != nil { // a row that doesn't fit the shared key is none of those
		return
	}
	id := row.ID()
	for _, n := range s.byFirst[id.First] {
		if both := versions(s.rows[n]); both[0].Is(id) || both[1].Is(id) {
			s.same[n] = withLast(s.same[n], string(change.Key))
		}
	}
	for _, n := range s.byKey[string(row.Key)] {
		if s.same[n] == nil {
			s.placed[n] = withLast(s.placed[n], string(change.Key))
		}
	}
}

// missing returns the rows that were not found.
func (s *search) missing() (rows []table.RowChange) {
	for n, row := range s.rows {
		if s.same[n] == nil {
			rows = append(rows, row)
		}
	}
	return rows
}
