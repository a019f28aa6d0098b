package table

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// Rows are told apart by their keys, so a row whose key changes would look like one row deleted and another added.
// Whoever changes a key therefore records it in a tree of moves, which goes with the snapshot into the next commit.
//
//	key    the table's key space (8) | a row's key
//	value  went | came, each 0 for this key, 1 for none, or else 2 + the length and the bytes
//
// Deletes and inserts are not recorded: a row that one commit deletes and inserts again under its key is the same row.

// A Move is the net effect of some changes of key on one key.
type Move struct {
	Key []byte
	// Went is where the row that had Key is now. It is nil if another row took its place.
	Went []byte
	// Came is the key that the row which has Key now had at first. It is nil if that row is new.
	Came []byte
}

func stays(key []byte) Move { return Move{Key: key, Went: key, Came: key} }

// A KeyChange says that the row with one key got another.
type KeyChange struct {
	From, To []byte
	// Replaced says instead that a new row has come to To, which is also From.
	Replaced bool
}

// Replacement returns the change by which a new row comes to a key, in place of any that doesn't leave it.
func Replacement(key []byte) KeyChange { return KeyChange{From: key, To: key, Replaced: true} }

// KeysOf returns the keys at both ends of some changes.
func KeysOf(changes []KeyChange) map[string]bool {
	keys := map[string]bool{}
	for _, c := range changes {
		keys[string(c.From)] = true
		keys[string(c.To)] = true
	}
	return keys
}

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

func (space KeySpace) entry(key []byte) []byte { return slices.Concat(space[:], key) }

func appendMove(dst []byte, m Move) []byte {
	for _, other := range [...][]byte{m.Went, m.Came} {
		switch {
		case other == nil:
			dst = append(dst, 1)
		case bytes.Equal(other, m.Key):
			dst = append(dst, 0)
		default:
			dst = append(binary.AppendUvarint(dst, uint64(len(other))+2), other...)
		}
	}
	return dst
}

func decodeMove(key, data []byte) (Move, error) {
	var others [2][]byte
	for i := range others {
		size, n := binary.Uvarint(data)
		if n <= 0 || size > uint64(len(data)-n)+2 {
			return Move{}, fmt.Errorf("%w: the move of row %.40x is malformed", chunk.ErrCorrupt, key)
		}
		data = data[n:]
		switch size {
		case 0:
			others[i] = key
		case 1:
		default:
			others[i] = data[:size-2]
			data = data[size-2:]
		}
	}
	return Move{Key: key, Went: others[0], Came: others[1]}, nil
}

// Moves are what one tree of moves says about one table. They are not safe for concurrent use.
type Moves struct {
	entries tree.Tree
	space   KeySpace
	finder  *tree.Finder
	sought  []byte
}

// OpenMoves returns the moves in a key space, given the root of their tree.
func (env *Env) OpenMoves(root chunk.Hash, space KeySpace) *Moves {
	entries := env.Trees.Open(root)
	return &Moves{entries: entries, space: space, finder: entries.Edit().Finder()}
}

// MovedSpaces returns the key spaces in which a tree has moves.
func (env *Env) MovedSpaces(root chunk.Hash) (spaces []KeySpace, err error) {
	cursor := env.Trees.Open(root).Cursor()
	for ok := cursor.Seek(nil); ok; {
		if len(cursor.Key()) < spaceSize {
			ok = cursor.Next()
			continue
		}
		spaces = append(spaces, KeySpace(cursor.Key()))
		next := binary.BigEndian.Uint64(cursor.Key()) + 1
		ok = next != 0 && cursor.Seek(binary.BigEndian.AppendUint64(nil, next))
	}
	return spaces, cursor.Err()
}

// Get returns the move at a key, and whether there is one.
func (m *Moves) Get(key []byte) (Move, bool, error) {
	m.sought = append(append(m.sought[:0], m.space[:]...), key...)
	data, ok, err := m.finder.Get(m.sought)
	if !ok {
		return stays(key), false, err
	}
	move, err := decodeMove(key, data)
	return move, err == nil, err
}

// All yields the moves in key order. The caller may keep them.
func (m *Moves) All() iter.Seq2[Move, error] {
	return func(yield func(Move, error) bool) {
		cursor := m.entries.Cursor()
		for ok := cursor.Seek(m.space[:]); ok && bytes.HasPrefix(cursor.Key(), m.space[:]); ok = cursor.Next() {
			move, err := decodeMove(bytes.Clone(cursor.Key()[len(m.space):]), bytes.Clone(cursor.Value()))
			if !yield(move, err) || err != nil {
				return
			}
		}
		if cursor.Err() != nil {
			yield(Move{}, cursor.Err())
		}
	}
}

// WithMoves returns the snapshot with a record that rows of the named table changed their keys, all at once. It
// changes no row.
func (s Snapshot) WithMoves(ctx context.Context, name string, changes []KeyChange) (Snapshot, error) {
	t, err := s.Table(name)
	if err != nil {
		return s, err
	}
	e := s.Edit()
	if err := e.RecordMoves(t.Layout, changes...); err != nil {
		return s, err
	}
	return e.Snapshot(ctx)
}

// RecordMoves records that rows changed their keys, all at once, so two may swap. It changes no row.
func (e *Editor) RecordMoves(l *Layout, changes ...KeyChange) error {
	return e.moves.add(l.keySpace, changes)
}

// Moves builds the tree of moves as it now stands, and returns its root.
func (e *Editor) Moves(ctx context.Context) (chunk.Hash, error) {
	err := e.moves.flush(ctx)
	return e.moves.built.Root(), err
}

// RecordedMoves yields the moves and replacements that a tree has in one key space. The caller may keep them.
func (env *Env) RecordedMoves(root chunk.Hash, space KeySpace) iter.Seq2[KeyChange, error] {
	return func(yield func(KeyChange, error) bool) {
		for move, err := range env.OpenMoves(root, space).All() {
			change := KeyChange{From: move.Key, To: move.Went}
			if move.Went == nil {
				change = Replacement(move.Key)
			}
			if !yield(change, err) {
				return
			}
		}
	}
}

// Undone returns the move that takes m back.
func (m Move) Undone() Move { return Move{Key: m.Key, Went: m.Came, Came: m.Went} }
