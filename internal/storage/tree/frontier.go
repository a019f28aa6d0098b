package tree

import "slices"

// A frontier goes through a tree from left to right by whole subtrees, and reads only those that it enters.
type frontier struct {
	store  *Store
	path   []step // the next subtree is the last step's child; no step is past its node's end
	passed []byte // the last key that is behind, or nil
}

// A step is a child of an inner node.
type step struct {
	node  *node
	child int
}

// newFrontier stands before the root of t.
func newFrontier(t Tree) (frontier, error) {
	f := frontier{store: t.store}
	if t.root.IsZero() {
		return f, nil
	}
	root, err := t.store.root(t.root)
	if err != nil {
		return f, err
	}
	above := &node{level: root.level + 1, refs: root.hash[:], keys: root.last,
		slots: []slot{{end: uint32(len(root.last)), rows: root.rows}}}
	f.path = append(make([]step, 0, above.level), step{node: above})
	return f, nil
}

func (f frontier) clone() frontier {
	f.path = slices.Clone(f.path)
	return f
}

func (f *frontier) done() bool { return len(f.path) == 0 }

// peek returns the next subtree.
func (f *frontier) peek() link {
	s := f.path[len(f.path)-1]
	return s.node.link(s.child)
}

// final reports whether the next subtree is all that is left.
func (f *frontier) final() bool {
	return len(f.path) == 1 && f.path[0].child == len(f.path[0].node.slots)-1
}

// skip moves past the next subtree.
func (f *frontier) skip() {
	s := f.path[len(f.path)-1]
	f.passed = s.node.key(s.child)
	f.drop()
}

func (f *frontier) drop() {
	s := &f.path[len(f.path)-1]
	s.child++
	if s.child == len(s.node.slots) {
		f.path = f.path[:len(f.path)-1]
	}
}

// enter replaces the next subtree by its children. If it is a leaf, enter moves past it and returns it.
func (f *frontier) enter() (leaf *node, err error) { return f.enterIn(nil) }

// enterIn is enter for a leaf that may be in room.
func (f *frontier) enterIn(room []byte) (leaf *node, err error) {
	next := f.peek()
	if next.level > 0 {
		n, err := f.store.child(next, passing)
		if err == nil {
			f.drop()
			f.path = append(f.path, step{node: n})
		}
		return nil, err
	}
	n, err := f.store.leafIn(next, room)
	if err != nil {
		return nil, err
	}
	if f.passed != nil {
		if err := n.follows(f.passed); err != nil {
			return nil, err
		}
	}
	f.skip()
	return n, nil
}
