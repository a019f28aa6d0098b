package conflict

import (
	"bytes"
	"encoding/binary"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
)

// IsTurnedDown reports whether the conflict row of a rule, which had this ID, has been answered with ours.
func (o *Open) IsTurnedDown(id []byte) (turnedDown bool, _ error) {
	const sourceSize = 4
	end := len(id) - digestSize - sourceSize
	if end < 0 {
		return false, nil
	}
	source := int(binary.BigEndian.Uint32(id[end:]))
	for r, err := range record.NotesAt(o.log.Cursor(), id[:end]) {
		if err != nil || !bytes.Equal(r.Place, id[:end]) {
			return turnedDown, err
		}
		if r.IsOverRule() && source < len(o.Sources) && r.TheirCommit == o.Sources[source].Head {
			turnedDown = rowops.TextOf(r.Get("take")) == Ours.String()
		}
	}
	return turnedDown, nil
}
