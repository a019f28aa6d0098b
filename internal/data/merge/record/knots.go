package record

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// An answer to a tangle decides about all its rows, also those that it leaves as they are. So that another answer about
// any of them meets it, it notes every key that they have on any side, table by table. Such a note is a knot.
// It has the shape of a Resolution, and shows no row.

// knotMark starts the key of a knot among a commit's notes. No consequence starts so, since every table has a name.
func knotMark() []byte { return []byte{ConsequenceMark, 0} }

// mostKnotBytes bounds the keys in one note. The rest are in further notes, which repeat the first key.
const mostKnotBytes = 64 << 10

// PutKnots adds to some notes the knots of a conflict, if it is a tangle, given its resolution and the serial number of that.
func (c *Conflict) PutKnots(notes *tree.Editor, r Resolution, serial int) error {
	knot := Resolution{Values: make([]value.Value, ResultColumn+1), TheirCommit: r.TheirCommit}
	knot.Values[KindColumn] = value.Text(Tangle.String())
	knot.Values[TakeColumn] = r.Values[TakeColumn]
	key := binary.BigEndian.AppendUint32(knotMark(), uint32(serial))
	var count uint32
	for l, keys := range keysByTable(c.Members) {
		knot.Values[TableColumn] = value.Text(l.Name)
		for run := range slices.Chunk(keys, 1+mostKnotBytes/(1+len(slices.MaxFunc(keys, byLength)))) {
			knot.Keys = append([][]byte{keys[0]}, run...)
			count++
			if err := notes.Put(binary.BigEndian.AppendUint32(slices.Clip(key), count), knot.Encode()); err != nil {
				return err
			}
		}
	}
	return nil
}

func byLength(a, b []byte) int { return len(a) - len(b) }

// keysByTable yields the keys that some rows have on any side, in order. The rows of one table must be together.
func keysByTable(members []Member) iter.Seq2[*table.Layout, [][]byte] {
	return func(yield func(*table.Layout, [][]byte) bool) {
		var keys [][]byte
		for n, m := range members {
			keys = append(keys, m.Sides[Base].Key, m.Sides[Ours].Key, m.Sides[Theirs].Key, m.TheirKey)
			if n+1 < len(members) && members[n+1].Table == m.Table {
				continue
			}
			keys = slices.DeleteFunc(keys, func(key []byte) bool { return key == nil })
			slices.SortFunc(keys, bytes.Compare)
			if len(keys) > 0 && !yield(m.Table, slices.CompactFunc(keys, bytes.Equal)) {
				return
			}
			keys = nil
		}
	}
}

// Knots yields those among some notes.
func Knots(notes *tree.Cursor) iter.Seq2[Resolution, error] {
	return readNotes(notes, knotMark(), knotMark())
}
