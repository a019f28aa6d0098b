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
	// Commit was the head, and Imports names the uncommitted imports of files that don't say which row is which.
	Commit  chunk.Hash
	Imports []string `json:",omitempty"`
}

// A Witness makes and checks the sightings of one table of a working set.
type Witness struct {
	graph *history.Graph
	head  *history.Commit
	now   table.Table
	// imports are as in a Sighting.
	imports []string
}

// WitnessOf returns the witness of a table.
func WitnessOf(w *repo.Work, name string) (*Witness, error) {
	t, err := w.Data.Table(name)
	if err != nil {
		return nil, err
	}
	imports, err := importsByKey(w.Facts, t.ID)
	return &Witness{graph: w.Repo.Graph, head: w.Head, now: t, imports: imports}, err
}

// importsByKey names the imports into a table that are no export's, and those that were taken back. Such a file's rows
// may have been numbered anew, which keeps each key's ID and gives it another row's cells.
func importsByKey(fields history.Fields, id table.ID) (names []string, err error) {
	imports, err := fields.Imports()
	for _, i := range imports {
		if i.Table == id && i.Export == "" {
			names = append(names, i.ID)
		}
	}
	for _, f := range fields.Tagged(history.TagImportUndone) {
		if f.Table == id {
			names = append(names, "undone "+string(f.Bytes))
		}
	}
	return names, err
}

// See returns the sighting of the row that has a key. It is zero if there is none.
func (w *Witness) See(key []byte) (Sighting, error) {
	cells, found, err := w.now.Rows.Get(key)
	if !found {
		return Sighting{}, err
	}
	content := chunk.Sum(slices.Concat(key, table.Bare(cells)))
	return Sighting{Table: w.now.ID, Row: table.IDOf(key, cells).String(), Content: content, Commit: w.head.Hash, Imports: w.imports}, nil
}

// Knows reports whether the row that has a key is surely the one that was seen. If an import or an earlier release
// may have given its key to another since, that takes a row which is just as it was.
func (w *Witness) Knows(seen Sighting, key []byte) (bool, error) {
	now, err := w.See(key)
	if err != nil || now.Table != seen.Table {
		return false, err
	}
	if !table.SameRowID(now.Row, seen.Row) {
		return isReborn(seen, now, key), nil
	}
	if now.Content == seen.Content || now.Commit == seen.Commit && slices.Equal(now.Imports, seen.Imports) {
		return true, nil
	}
	then, err := w.graph.Load(seen.Commit)
	if errors.Is(err, chunk.ErrMissing) { // it was undone, and cleaned away
		return false, nil
	}
	if err != nil {
		return false, err
	}
	gained, errGained := w.doubts(then, w.head, now.Imports)
	lost, errLost := w.doubts(w.head, then, seen.Imports)
	return slices.Equal(gained, lost), errors.Join(errGained, errLost)
}

// isReborn reports whether a row is a new one whose key was corrected, and that its commit has given another ID.
func isReborn(seen, now Sighting, key []byte) bool {
	was, errWas := table.ParseRowID(seen.Row)
	is, errIs := table.ParseRowID(now.Row)
	return errWas == nil && errIs == nil && now.Content == seen.Content && was.First != string(key) && was.Birth.Stem() == is.Birth.Stem()
}

// doubts names, in order, all that may have given keys to other rows unseen: in the commits that head has and other
// lacks, and in some uncommitted imports.
func (w *Witness) doubts(other, head *history.Commit, imports []string) ([]string, error) {
	commits, err := w.graph.Ancestry(other).MissingOf(history.Unmarked().Or(history.Tagged(history.TagImport, history.TagImportUndone)), head)
	if err != nil {
		return nil, err
	}
	names := slices.Clone(imports)
	for _, c := range commits {
		imported, err := importsByKey(c.Fields, w.now.ID)
		if err != nil {
			return nil, err
		}
		names = append(names, imported...)
		if !c.KeepsIDs() {
			names = append(names, c.Hash.String())
		}
	}
	slices.Sort(names)
	return names, nil
}
