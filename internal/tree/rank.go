package tree

import "bytes"

// Rank returns how many entries have keys less than key. A nil key is beyond them all.
func (t Tree) Rank(key []byte) (rank int64, err error) {
	if key == nil || t.root.IsZero() {
		return t.Count()
	}
	n, err := t.store.root(t.root)
	for err == nil && n.level > 0 {
		i := n.search(key)
		for _, s := range n.slots[:i] {
			rank += s.rows
		}
		n, err = t.store.child(n.link(i), lookup)
	}
	if err != nil {
		return 0, err
	}
	var r leafReader
	for r.reset(n); r.more(); rank++ {
		if r.read(); bytes.Compare(r.key, key) >= 0 {
			break
		}
	}
	return rank, nil
}

// KeyAt returns the key that has rank entries before it. rank must be less than Count.
func (t Tree) KeyAt(rank int64) ([]byte, error) { return t.keyAt(rank) }

// Stored returns the tree as it was last flushed, and the number of edits that wait to be.
func (e *Editor) Stored() (t Tree, waiting int) {
	if e.pending != nil {
		waiting = e.pending.Len()
	}
	return e.base, waiting
}
