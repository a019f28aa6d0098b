package tree

import (
	"iter"

	"tabletrail/internal/storage/chunk"
)

// MaxInline is the longest value that sits in a leaf.
const MaxInline = maxInline

// A Node is one checked chunk of a tree, apart from its tree and its store.
type Node struct{ n *node }

// ReadNode checks the references and payload of a chunk of kind chunk.KindNode.
func ReadNode(h chunk.Hash, refs chunk.Refs, payload []byte) (Node, error) {
	n, err := decodeNode(h, refs, payload)
	return Node{n}, err
}

// Level is 0 for a leaf.
func (n Node) Level() int { return n.n.level }

// Rows returns how many are in the node, or under it.
func (n Node) Rows() int64 { return n.n.rows }

// Last returns the greatest key.
func (n Node) Last() []byte { return n.n.last }

// A LeafEntry is a row as a leaf holds it. If Size is over MaxInline, it has no Value.
type LeafEntry struct {
	Key, Value []byte
	Size       int
}

// Entries lists a leaf's entries. Each one's key is overwritten by the next.
func (n Node) Entries() iter.Seq[LeafEntry] {
	return func(yield func(LeafEntry) bool) {
		var r leafReader
		for r.reset(n.n); r.more(); {
			r.read()
			e := LeafEntry{Key: r.key, Size: r.size}
			if !r.large() {
				e.Value = r.inline
			}
			if !yield(e) {
				return
			}
		}
	}
}
