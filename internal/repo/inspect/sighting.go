package inspect

import (
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A Sighting says which row of the working set somebody saw.
type Sighting struct {
	Table table.ID
	// Row is its ID, and Content the hash of its key and cells.
	Row     string
	Content chunk.Hash
	// Commit was the head.
	Commit chunk.Hash
}

// A Witness makes and checks the sightings of one table of a working set.
type Witness struct {
	graph *history.Graph
	head  *history.Commit
	now   table.Table
}

// WitnessOf returns the witness of a table.
func WitnessOf(w *repo.Work, name string) (*Witness, error) {
	t, err := w.Data.Table(name)
	return &Witness{graph: w.Repo.Graph, head: w.Head, now: t}, err
}

// See returns the sighting of the row that has a key. It is zero if there is none.
func (w *Witness) See(key []byte) (Sighting, error) {
	cells, found, err := w.now.Rows.Get(key)
	if !found {
		return Sighting{}, err
	}
	content := chunk.Sum(slices.Concat(key, table.Bare(cells)))
	return Sighting{Table: w.now.ID, Row: table.IDOf(key, cells).String(), Content: content, Commit: w.head.Hash}, nil
}

// Knows reports whether the row that has a key is surely the one that was seen. If an earlier release may have given
// its key to another since, that takes a row which is just as it was.
func (w *Witness) Knows(seen Sighting, key []byte) (bool, error) {
	now, err := w.See(key)
	if err != nil || now.Table != seen.Table || !table.SameRowID(now.Row, seen.Row) {
		return false, err
	}
	if now.Content == seen.Content || now.Commit == seen.Commit {
		return true, nil
	}
	then, err := w.graph.Load(seen.Commit)
	if errors.Is(err, chunk.ErrMissing) { // it was undone, and cleaned away
		return false, nil
	}
	if err != nil {
		return false, err
	}
	gained, errGained := w.graph.Ancestry(then).MissingOf(history.Unmarked(), w.head)
	lost, errLost := w.graph.Ancestry(w.head).MissingOf(history.Unmarked(), then)
	return len(gained)+len(lost) == 0, errors.Join(errGained, errLost)
}
