package format

import (
	"bytes"
	"encoding/binary"

	"tabletrail/internal/storage/wire"
)

// These read what they can of files that nothing vouches for any more, for a recovery.

// RecordsInside returns the records of an index file, or none if it is malformed.
func RecordsInside(index []byte) []*Record {
	version, body, err := afterHeader(index, IndexMagic, "")
	if err != nil {
		return nil
	}
	r := wire.NewReader(body)
	first := r.Uint()
	_, records := readLog(r, version, first, r.Uint())
	if r.End("") != nil {
		return nil
	}
	return records
}

// PacksInside returns whatever looks like a record's inline pack in a damaged file: a pack's header after a length.
func PacksInside(file []byte) (packs [][]byte) {
	for at := range file {
		size, n := binary.Uvarint(file[at:])
		rest := file[at+max(n, 0):]
		if n > 0 && size <= uint64(len(rest)) && bytes.HasPrefix(rest, []byte(packMagic)) {
			packs = append(packs, rest[:size])
		}
	}
	return packs
}
