package record

import (
	"bytes"
	"encoding/binary"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A conflict's ID is made of these parts, of which all but the last are its place:
//
//	table name, 0      TablePlace
//	0, or 1 and key    RowPlace: 0 is for the table's definition
//	column + 1, kind   3 bytes
//	subject's digest   8 bytes, only for a constraint or a definition
//	source             4 bytes, but not for a constraint

// longestKey is the most of a row's key that an ID holds as it is.
const longestKey = 512

// TablePlace starts the IDs of all conflicts in a table.
func TablePlace(name string) []byte { return append([]byte(table.Fold(name)), 0) }

// RowPlace starts the IDs of all conflicts in a row or, for a nil key, in the table's definition.
func RowPlace(name string, key []byte) []byte {
	place := TablePlace(name)
	switch {
	case key == nil:
		return append(place, 0)
	case len(key) <= longestKey:
		return append(append(place, 1), key...)
	default:
		sum := chunk.Sum(key)
		return append(append(append(place, 1), key[:longestKey]...), sum[:]...)
	}
}

// KeyIn returns the key in the place of a row, and reports whether that has one whole.
func KeyIn(place []byte) (key []byte, whole bool) {
	_, key, found := bytes.Cut(place, []byte{0, 1})
	return key, found && len(key) <= longestKey
}

// IsHeld reports whether a tree whose keys are row places has that of a row, or of its whole table.
func IsHeld(places tree.Tree, name string, key []byte) (bool, error) {
	_, held, err := places.Get(RowPlace(name, nil))
	if !held && err == nil && key != nil {
		_, held, err = places.Get(RowPlace(name, key))
	}
	return held, err
}

// DeleteSuffix is the length of what the place of a delete conflict adds to that of its row.
const DeleteSuffix = 3

// subjectSize is the length of what the place of a constraint or a definition adds to that.
const subjectSize = 8

// Place is equal for the conflicts that different sources have over one thing.
func (c *Conflict) Place() []byte {
	place := binary.BigEndian.AppendUint16(RowPlace(c.TableName(), c.Key), uint16(c.Column+1))
	if c.InCell() {
		return append(place, byte(Cell))
	}
	place = append(place, byte(c.Kind))
	if c.Kind == Delete || c.Kind == Tangle {
		return place
	}
	sum := chunk.Sum(binary.AppendUvarint([]byte(c.Subject), uint64(c.Aspects)))
	return append(place, sum[:subjectSize]...)
}

// NewID returns the conflict's key in a ledger. A row breaks a constraint once, whichever sources have a part in it.
func (c *Conflict) NewID() []byte {
	if c.Kind.IsConstraint() {
		return c.Place()
	}
	return binary.BigEndian.AppendUint32(c.Place(), uint32(c.Source))
}

// MayBeDelete reports whether an ID may be that of a delete conflict. It saves reading the others.
func MayBeDelete(id []byte) bool {
	const sourceSize = 4
	return len(id) > sourceSize && id[len(id)-sourceSize-1] == byte(Delete)
}
