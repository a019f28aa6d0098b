package tabletrail

import (
	"context"
	"encoding/json"

	"tabletrail/internal/data/table"
	"tabletrail/internal/repo/inspect"
)

// A Sighting says which row somebody saw, since its [RowID] may go to another row. It stays good in later States and runs.
type Sighting string

// A Witness makes and checks the sightings of one table of a State's working set.
type Witness struct{ table *inspect.Witness }

// Witness returns that of a table.
func (s *State) Witness(table string) (Witness, error) {
	w, err := inspect.WitnessOf(s.work, table)
	return Witness{w}, err
}

// See returns the sighting of a row.
func (w Witness) See(id RowID) (Sighting, error) {
	seen, err := w.table.See(id)
	if err != nil {
		return "", err
	}
	text, err := json.Marshal(seen)
	return Sighting(text), err
}

// Knows reports whether a row is surely the one that was seen.
// No row is that of a sighting which can't be read.
func (w Witness) Knows(_ context.Context, sighting Sighting, id RowID) (bool, error) {
	var seen inspect.Sighting
	if isRead := json.Unmarshal([]byte(sighting), &seen) == nil; !isRead {
		return false, nil
	}
	return w.table.Knows(seen, id)
}

// ColumnNow returns the [Schema.ColumnID] under which a column goes on. That is another if a merge has joined it with
// one that somebody else added under its name.
func (w Witness) ColumnNow(id string) (string, error) {
	now, err := w.table.ColumnNow(table.ID(id))
	return string(now), err
}
