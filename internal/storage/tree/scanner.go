package tree

import (
	"tabletrail/internal/storage/chunk"
)

// A Scanner reads a tree through that is not wanted again, as one of edits mostly is. It holds one leaf, reads a large value
// only if asked, and puts nothing in the cache. It is for one goroutine at a time.
type Scanner struct {
	leafReader
	store *Store
	top   node
	// ahead are the subtrees that are still to come, the next last.
	ahead []link
}

// Scanner returns one for the store's trees.
func (s *Store) Scanner() *Scanner { return &Scanner{store: s} }

// Open goes to just before a tree's first entry. It returns how many there are, and about how much memory the scan takes.
func (s *Scanner) Open(root chunk.Hash) (entries int64, memory int, err error) {
	s.data = nil
	s.leaf = nil
	s.ahead = s.ahead[:0]
	if root.IsZero() {
		return 0, 0, nil
	}
	refs, payload, err := chunk.Load(s.store.chunks, root, chunk.KindNode)
	if err != nil {
		return 0, 0, err
	}
	s.top = node{hash: root, refs: refs}
	if err := s.top.check(payload); err != nil {
		return 0, 0, err
	}
	return s.top.rows, s.top.footprint() + len(payload) + s.top.level<<leafBits, s.enter(&s.top)
}

func (s *Scanner) enter(n *node) error {
	for i := len(n.slots) - 1; i >= 0; i-- {
		s.ahead = append(s.ahead, n.link(i))
	}
	if n.level > 0 {
		return nil
	}
	if s.leaf != nil {
		if err := n.follows(s.leaf.last); err != nil {
			return err
		}
	}
	s.reset(n)
	return nil
}

// Next returns the next key, which lasts until the one after. It returns false at the end, or with an error.
func (s *Scanner) Next() (key []byte, ok bool, err error) {
	for !s.more() {
		if len(s.ahead) == 0 {
			return nil, false, nil
		}
		if err := s.descend(); err != nil {
			return nil, false, err
		}
	}
	s.read()
	return s.key[:len(s.key):len(s.key)], true, nil
}

func (s *Scanner) descend() error {
	next := s.ahead[len(s.ahead)-1]
	s.ahead = s.ahead[:len(s.ahead)-1]
	refs, payload, err := chunk.Load(s.store.chunks, next.hash, chunk.KindNode)
	if err != nil {
		return err
	}
	n, err := decodeNode(next.hash, refs, payload)
	if err == nil {
		err = next.check(n)
	}
	if err != nil {
		return err
	}
	return s.enter(n)
}

// Size returns the length of the entry's value.
func (s *Scanner) Size() int { return s.size }

// Value returns the entry's value, which the caller may keep but not change.
func (s *Scanner) Value() ([]byte, error) { return s.store.value(&s.leafReader) }
