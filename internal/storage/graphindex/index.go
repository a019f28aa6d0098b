// Package graphindex keeps the ancestors of one head in a row, so that questions about a long history need no walk.
//
// Each node has a position, after those of its parents. The nodes along the head's own line are placed so that their
// ancestors are exactly the nodes before them, and such a node is called closed. So whether a node is an ancestor of a
// closed one is a comparison of two positions, and what one closed node has beyond another is a range of positions.
//
//	line    B ───────── M1 ─────────── M2        B, M1 and M2 are closed
//	         \─ a1 ─ a2 ─┘             │
//	          \─ b1 ───────────────────┘
//	row     B  a1  a2  M1  b1  M2
//
// The row is cut into stretches. Once a stretch is full it gets marks: numbers that the caller gives to each node, and
// by which the few nodes that matter to a question are found without reading the rest.
//
// An index is four trees under one chunk, and never changes. In the notation of docs/inside/format.md, they hold:
//
//	root    version of the marks | number of commits | how many have marks | the last node
//	places  height (8) | the hash's first 20 bytes  →  2 × position, plus 1 if it is closed
//	row     position (4)  →  node
//	node    hash (32) | height | how far the highest commit so far is above it | 1 if closed | 1 if built on the closed one before
//	        | the rows that it and the commits before it change
//	marks   the stretch's first position (4) | the block's last posting (8)  →  each posting's rise from the one before
//	names   an author of up to 1,024 bytes  →  nothing
//
// A posting is 65,536 × a mark, plus its commit's offset in the stretch. Stretches double from 4 positions to 1,024, and are
// joined once they fill 65,536.
package graphindex

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
	"tabletrail/internal/storage/wire"
)

// A Node is one member of the row.
type Node struct {
	Hash chunk.Hash
	// Height is more than that of any parent.
	Height uint64
	// Closed says that its ancestors are exactly the nodes before it. Straight says besides that it is built on the last
	// closed node before it.
	Closed, Straight bool
	// Highest is the greatest height among it and the nodes before it. Append sets it.
	Highest uint64
	// Total is a number of the caller's. Append adds those of the nodes before it.
	Total int64
}

// A Place is where a node is.
type Place struct {
	Position int
	Closed   bool
}

// An Index is safe for concurrent use.
type Index struct {
	// Len is the number of nodes, and Marked how many of the first have their marks.
	Len, Marked int
	// Last is the node at the end, or zero.
	Last Node

	root    chunk.Hash
	version uint64
	// family is shared by the indexes that came from each other by Append. They agree as far as the shorter goes.
	family uint64
	// places goes from a node's height and hash to its position. New nodes are high, so they change only its end.
	places, row, marks tree.Tree
	// names has, as its keys, those that came with any marks.
	names tree.Tree
}

// Empty returns an index of nothing. The version stands for the meaning of the caller's marks.
func Empty(trees *tree.Store, version uint64) *Index {
	none := trees.Open(chunk.Hash{})
	return &Index{version: version, family: newFamily(), places: none, row: none, marks: none, names: none}
}

// Open returns the index under a root. If that is zero, or the index is of another version, it returns an empty one.
func Open(trees *tree.Store, version uint64, root chunk.Hash) (*Index, error) {
	x := Empty(trees, version)
	if root.IsZero() {
		return x, nil
	}
	refs, payload, err := chunk.Load(trees.Chunks(), root, chunk.KindRecord)
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(payload)
	if r.Uint() != version {
		return x, nil
	}
	x.root = root
	x.Len = r.Below(math.MaxInt32)
	x.Marked = r.Below(x.Len + 1)
	x.Last = readNode(r)
	r.Require(refs.Len() == 4)
	if err := r.End("the index of history"); err != nil {
		return nil, err
	}
	x.places = trees.Open(refs.At(0))
	x.row = trees.Open(refs.At(1))
	x.marks = trees.Open(refs.At(2))
	x.names = trees.Open(refs.At(3))
	return x, nil
}

// Root returns what Open takes. It refers to all of the index, and to none of its nodes.
func (x *Index) Root() chunk.Hash { return x.root }

// saved stores an index that has just been made, and returns it.
func (x Index) saved() (_ *Index, err error) {
	w := wire.Writer(chunk.AppendHeader(nil, chunk.KindRecord, x.places.Root(), x.row.Root(), x.marks.Root(), x.names.Root()))
	w.Uint(x.version)
	w.Count(x.Len)
	w.Count(x.Marked)
	x.Last.write(&w)
	x.root, err = x.row.Store().Chunks().Put(w)
	return &x, err
}

func (n Node) write(w *wire.Writer) {
	w.Hash(n.Hash)
	w.Uint(n.Height)
	w.Uint(n.Highest - n.Height)
	w.Bool(n.Closed)
	w.Bool(n.Straight)
	w.Int(n.Total)
}

func readNode(r *wire.Reader) Node {
	n := Node{Hash: r.Hash(), Height: r.Uint()}
	n.Highest = n.Height + r.Uint()
	n.Closed = r.Bool()
	n.Straight = r.Bool()
	n.Total = r.Int()
	return n
}

// A placeKey is a height, and as much of a hash as nobody can make two nodes share.
type placeKey [8 + 20]byte

func placeKeyOf(height uint64, h chunk.Hash) (key placeKey) {
	binary.BigEndian.PutUint64(key[:], height)
	copy(key[8:], h[:])
	return key
}

func positionKey(position int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(position)) }

// Place returns where a node is, if it is in the index. The memo, which may be nil, must be that node's own.
func (x *Index) Place(height uint64, h chunk.Hash, memo *Memo) (_ Place, found bool, err error) {
	if height > x.Last.Highest {
		return Place{}, false, nil
	}
	n, known := memo.recall(x)
	if !known {
		key := placeKeyOf(height, h)
		value, found, err := x.places.Get(key[:])
		if err != nil {
			return Place{}, false, err
		}
		n = uint64(x.Len) << 1
		if found {
			n, _ = binary.Uvarint(value)
		}
		memo.remember(x, n, found)
	}
	if int(n>>1) >= x.Len {
		return Place{}, false, nil
	}
	return Place{Position: int(n >> 1), Closed: n&1 == 1}, true, nil
}

// ByHeight calls visit for each node, from the lowest, for as long as that returns true and no error.
func (x *Index) ByHeight(visit func(height uint64, position int) (bool, error)) error {
	cursor := x.places.Cursor()
	for cursor.Next() {
		n, _ := binary.Uvarint(cursor.Value())
		if int(n>>1) >= x.Len {
			continue
		}
		if more, err := visit(binary.BigEndian.Uint64(cursor.Key()), int(n>>1)); !more || err != nil {
			return err
		}
	}
	return cursor.Err()
}

// At returns the node at a position.
func (x *Index) At(position int) (Node, error) {
	value, _, err := x.row.Get(positionKey(position))
	if err != nil {
		return Node{}, err
	}
	return decodeNode(position, value)
}

func decodeNode(position int, value []byte) (Node, error) {
	r := wire.NewReader(value)
	n := readNode(r)
	if !r.OK() {
		return n, fmt.Errorf("%w: the index of history has nothing at position %d", chunk.ErrCorrupt, position)
	}
	return n, nil
}

// Nodes returns the nodes from one position up to, and without, another.
func (x *Index) Nodes(from, to int) ([]Node, error) {
	nodes := make([]Node, 0, to-from)
	cursor := x.row.Cursor()
	for ok := cursor.Seek(positionKey(from)); len(nodes) < to-from; ok = cursor.Next() {
		var value []byte
		if ok {
			value = cursor.Value()
		}
		n, err := decodeNode(from+len(nodes), value)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, n)
	}
	return nodes, nil
}

// NextClosed returns the first closed node at or after a position.
func (x *Index) NextClosed(position int) (Node, error) {
	for ; ; position++ {
		if n, err := x.At(position); n.Closed || err != nil {
			return n, err
		}
	}
}

// Append returns the index with more nodes at its end. If it is called twice on one index, only one result may be used.
func (x *Index) Append(ctx context.Context, nodes []Node) (_ *Index, err error) {
	next := *x
	next.row, err = x.row.Apply(ctx, func(yield func(tree.Edit, error) bool) {
		var w wire.Writer
		for i, n := range nodes {
			n.Highest = max(n.Height, next.Last.Highest)
			n.Total += next.Last.Total
			next.Last = n
			w = w[:0]
			n.write(&w)
			if !yield(tree.Edit{Key: positionKey(x.Len + i), Value: w}, nil) {
				return
			}
		}
	})
	if err == nil {
		next.places, err = x.places.Apply(ctx, placesOf(nodes, x.Len, false))
	}
	if err != nil {
		return nil, err
	}
	next.Len += len(nodes)
	return next.saved()
}

// placesOf returns the edits that enter or remove the places of nodes, the first of which has this position.
func placesOf(nodes []Node, first int, remove bool) tree.Edits {
	type entry struct {
		key   placeKey
		value uint64
	}
	entries := make([]entry, len(nodes))
	for i, n := range nodes {
		entries[i] = entry{placeKeyOf(n.Height, n.Hash), uint64(first+i) << 1}
		if n.Closed {
			entries[i].value |= 1
		}
	}
	slices.SortFunc(entries, func(a, b entry) int { return bytes.Compare(a.key[:], b.key[:]) })
	return func(yield func(tree.Edit, error) bool) {
		var value []byte
		for i := range entries {
			value = binary.AppendUvarint(value[:0], entries[i].value)
			if !yield(tree.Edit{Key: entries[i].key[:], Value: value, Delete: remove}, nil) {
				return
			}
		}
	}
}

// Cut returns the index of the first n nodes.
func (x *Index) Cut(ctx context.Context, n int) (*Index, error) {
	if n == 0 {
		return Empty(x.row.Store(), x.version), nil
	}
	nodes, err := x.Nodes(n-1, x.Len)
	if err != nil {
		return nil, err
	}
	next := *x
	next.family = newFamily()
	next.Len = n
	next.Last = nodes[0]
	next.Marked = min(x.Marked, x.StretchOf(n).From)
	if next.places, err = x.places.Apply(ctx, placesOf(nodes[1:], n, true)); err != nil {
		return nil, err
	}
	if next.row, err = cutFrom(ctx, x.row, positionKey(n)); err != nil {
		return nil, err
	}
	if next.marks, err = cutFrom(ctx, x.marks, positionKey(next.Marked)); err != nil {
		return nil, err
	}
	return next.saved()
}

// cutFrom returns a tree without a key and all that follow it.
func cutFrom(ctx context.Context, t tree.Tree, key []byte) (tree.Tree, error) {
	return t.Apply(ctx, func(yield func(tree.Edit, error) bool) {
		cursor := t.Cursor()
		for ok := cursor.Seek(key); ok; ok = cursor.Next() {
			if !yield(tree.Edit{Key: cursor.Key(), Delete: true}, nil) {
				return
			}
		}
		if cursor.Err() != nil {
			yield(tree.Edit{}, cursor.Err())
		}
	})
}
