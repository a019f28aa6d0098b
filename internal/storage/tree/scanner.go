package tree

import (
	"cmp"
	"tabletrail/internal/storage/chunk"
)

// A Scanner reads many trees through, of which most are one leaf and are not wanted again. It allocates little, and puts no
// such leaf in the cache. It is for one goroutine at a time.
type Scanner struct {
	store  *Store
	root   node
	reader leafReader
}

// Scanner returns one for the store's trees.
func (s *Store) Scanner() *Scanner { return &Scanner{store: s} }

// Scan calls visit with each entry of a tree, in order, unless it has more than most. The entry lasts only for that call.
func (s *Scanner) Scan(root chunk.Hash, most int64, visit func(key, value []byte) error) (scanned bool, err error) {
	if root.IsZero() {
		return true, nil
	}
	n, err := s.load(root)
	if err != nil || n.rows > most {
		return false, err
	}
	if n.level > 0 {
		cursor := s.store.Open(root).Cursor()
		for err == nil && cursor.Next() {
			err = visit(cursor.Key(), cursor.Value())
		}
		return true, cmp.Or(err, cursor.Err())
	}
	for s.reader.reset(n); err == nil && s.reader.more(); {
		s.reader.read()
		var value []byte
		if value, err = s.store.value(&s.reader); err == nil {
			err = visit(s.reader.key, value)
		}
	}
	return true, err
}

func (s *Scanner) load(h chunk.Hash) (*node, error) {
	refs, payload, err := chunk.Load(s.store.chunks, h, chunk.KindNode)
	if err != nil {
		return nil, err
	}
	s.root = node{hash: h, refs: refs}
	return &s.root, s.root.check(payload)
}
