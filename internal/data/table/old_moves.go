package table

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"

	"tabletrail/internal/storage/chunk"
)

// From format 2 to 4, a commit that changed keys has a tree of moves, with an entry for each key that a row left or reached.
//
//	key    the table's key space (8) | a row's key
//	value  where its row went | where the present one came from: each 0 for this key, 1 for none, or else 2 + the length and the bytes

// RecordedMoves yields the moves and replacements that such a tree has in one key space. The caller may keep them.
func (env *Env) RecordedMoves(root chunk.Hash, space KeySpace) iter.Seq2[KeyChange, error] {
	return func(yield func(KeyChange, error) bool) {
		cursor := env.Trees.Open(root).Cursor()
		for ok := cursor.Seek(space[:]); ok && bytes.HasPrefix(cursor.Key(), space[:]); ok = cursor.Next() {
			change, err := decodeMove(bytes.Clone(cursor.Key()[len(space):]), cursor.Value())
			if !yield(change, err) || err != nil {
				return
			}
		}
		if cursor.Err() != nil {
			yield(KeyChange{}, cursor.Err())
		}
	}
}

// decodeMove reads where the row that had a key went.
func decodeMove(key, data []byte) (KeyChange, error) {
	size, n := binary.Uvarint(data)
	switch {
	case n <= 0 || size > uint64(len(data)-n)+2:
		return KeyChange{}, fmt.Errorf("%w: the move of row %.40x is malformed", chunk.ErrCorrupt, key)
	case size == 0:
		return KeyChange{From: key, To: key}, nil
	case size == 1:
		return Replacement(key), nil
	default:
		return KeyChange{From: key, To: bytes.Clone(data[n:][:size-2])}, nil
	}
}

// MovedSpaces returns the key spaces in which such a tree has moves.
func (env *Env) MovedSpaces(root chunk.Hash) (spaces []KeySpace, err error) {
	cursor := env.Trees.Open(root).Cursor()
	for ok := cursor.Seek(nil); ok; {
		if len(cursor.Key()) < len(KeySpace{}) { // in a merge, it names the parent that the moves start from
			ok = cursor.Next()
			continue
		}
		spaces = append(spaces, KeySpace(cursor.Key()))
		next := binary.BigEndian.Uint64(cursor.Key()) + 1
		ok = next != 0 && cursor.Seek(binary.BigEndian.AppendUint64(nil, next))
	}
	return spaces, cursor.Err()
}
