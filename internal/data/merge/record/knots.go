package record

import (
	"iter"

	"tabletrail/internal/storage/tree"
)

// Knots yields the notes in which an answer from before format 5 lists the keys of a tangle's rows, table by table. They
// have the shape of a Resolution, and show no row.
func Knots(notes *tree.Cursor) iter.Seq2[Resolution, error] {
	mark := []byte{ConsequenceMark, 0} // no consequence starts so, since every table has a name
	return readNotes(notes, mark, mark)
}
