package query

import (
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/query/write"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// The tables don't show whether a row was updated, or was deleted and typed in again. A refill must know, so the working
// set lists the keys that have been vacated since the last commit. A table's field of history.TagVacated has a tree of
// them, or no tree if the table was emptied. Once a query has put rows back, the list has served: each later row is compared
// as it is inserted, and the field only says so.

// comparing is the bytes of such a field.
const comparing = "comparing"

// vacatedKeys are a transaction's lists, by table. They join the working set's facts when that is saved.
type vacatedKeys map[table.ID]*tree.Editor

func (v vacatedKeys) clone() vacatedKeys {
	clone := vacatedKeys{}
	for id, keys := range v {
		clone[id] = keys.Clone()
	}
	return clone
}

// addTo returns facts with the lists.
func (v vacatedKeys) addTo(ctx context.Context, facts history.Fields) (history.Fields, error) {
	for _, id := range slices.Sorted(maps.Keys(v)) {
		keys, err := v[id].Flush(ctx)
		if err != nil {
			return nil, err
		}
		facts = facts.Without(listsVacated(id)).With(history.Field{Tag: history.TagVacated, Table: id, Trees: []chunk.Hash{keys.Root()}})
	}
	return facts, nil
}

func listsVacated(id table.ID) func(history.Field) bool {
	return func(f history.Field) bool { return f.Tag == history.TagVacated && f.Table == id }
}

// wasEmptied reports whether all of a table's keys have been vacated.
func (s *State) wasEmptied(id table.ID) bool {
	at := slices.IndexFunc(s.Work.Facts, listsVacated(id))
	return at >= 0 && len(s.Work.Facts[at].Trees) == 0 && !s.comparesRows(id)
}

// comparesRows reports whether each row that is inserted into a table is compared with the committed one under its key.
func (s *State) comparesRows(id table.ID) bool {
	at := slices.IndexFunc(s.Work.Facts, listsVacated(id))
	return at >= 0 && string(s.Work.Facts[at].Bytes) == comparing || s.Work.Facts.Refilled(id)
}

// vacatedIn returns the list of a table that was not emptied, and whose rows are not being compared.
func (s *State) vacatedIn(id table.ID) *tree.Editor {
	if s.vacated[id] == nil {
		var root chunk.Hash
		if at := slices.IndexFunc(s.Work.Facts, listsVacated(id)); at >= 0 {
			root = s.Work.Facts[at].Trees[0]
		}
		s.vacated[id] = s.Editor.Env().Trees.Open(root).Edit()
	}
	return s.vacated[id]
}

// noteVacated records that the row under a key has been deleted.
func (s *State) noteVacated(l *table.Layout, key []byte) error {
	if l.Keyless() || s.wasEmptied(l.ID) || s.comparesRows(l.ID) {
		return nil
	}
	return s.vacatedIn(l.ID).Put(key, nil)
}

// planRetyping returns a function for each row that an INSERT adds. If that is typed in under a committed key, the key was
// vacated, though perhaps by an import, on the page or in a commit that was undone.
func (m *modification) planRetyping(refill *refilling) (func(write.Row) error, error) {
	ignore := func(write.Row) error { return nil }
	if refill != nil || m.selectsRows() || m.table.Keyless() {
		return ignore, nil
	}
	was, err := m.committedTable()
	if was.Layout == nil || was.KeySpace() != m.table.KeySpace() {
		return ignore, err
	}
	committed := was.Rows.Edit().Finder()
	return func(row write.Row) error {
		if _, found, err := committed.Get(row.Key); !found {
			return err
		}
		return m.next.noteVacated(m.table.Layout, row.Key)
	}, nil
}

// countVacant returns how many of the table's listed keys have no row.
func (m *modification) countVacant() (count int64, err error) {
	keys := m.next.vacatedIn(m.table.ID).Cursor()
	for keys.Next() {
		cells, err := m.table.Get(keys.Key())
		if err != nil {
			return 0, err
		}
		if cells == nil {
			count++
		}
	}
	return count, keys.Err()
}

// noteEmptied records that all of a table's rows have been deleted.
func (s *State) noteEmptied(id table.ID) {
	if !s.comparesRows(id) {
		s.endList(id, nil)
	}
}

// startComparing records that a table's rows are compared from now on.
func (s *State) startComparing(id table.ID) { s.endList(id, []byte(comparing)) }

// endList puts a field without a tree in the place of a table's list.
func (s *State) endList(id table.ID, why []byte) {
	delete(s.vacated, id)
	s.Work.Facts = s.Work.Facts.Without(listsVacated(id)).With(history.Field{Tag: history.TagVacated, Table: id, Bytes: why})
}
