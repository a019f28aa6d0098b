package table

import (
	"fmt"

	"tabletrail/internal/storage/chunk"
)

// A KeySpace is equal for two layouts if they are of one table, and the same bytes are the same key in both.
type KeySpace [8]byte

func (l *Layout) newKeySpace() KeySpace {
	text := []byte(l.ID)
	for part, i := range l.KeyColumns {
		text = fmt.Append(text, " ", l.Columns[i].ID, " ", int(l.keyClasses[part]))
	}
	sum := chunk.Sum(text)
	return KeySpace(sum[:])
}

// KeySpace names the table and the form of its keys.
func (l *Layout) KeySpace() KeySpace { return l.keySpace }
