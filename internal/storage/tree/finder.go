package tree

import "bytes"

// A Finder looks up keys in an Editor as it is at each call. It goes on from the key before, so it is quick for keys
// that rise, and right for any. It is for one goroutine at a time.
type Finder struct {
	editor *Editor
	stored walker
	// gap runs from the last key that the stored tree lacked to the next that it has, unless hasGap is false.
	gap    keyRange
	hasGap bool
}

// Finder returns a Finder for e.
func (e *Editor) Finder() *Finder { return &Finder{editor: e} }

// Get is Editor.Get.
func (f *Finder) Get(key []byte) (value []byte, ok bool, err error) {
	if p, ok := f.editor.pendingAt(key); ok {
		return p.value(), !p.deleted, nil
	}
	base := &f.editor.base
	if !base.Flat() {
		return base.Get(key)
	}
	w := &f.stored
	if w.tree != base.Base || w.err != nil {
		*w = walker{tree: base.Base}
		f.hasGap = false
	}
	if !f.seek(key) {
		return nil, false, w.err
	}
	value, err = w.tree.store.value(&w.leafReader)
	return value, err == nil, err
}

// seek reports whether the stored tree has a key. A miss leaves the walker beyond it, and so beyond the rising keys that
// follow, each of which would search the leaf from its start.
func (f *Finder) seek(key []byte) bool {
	if f.hasGap && bytes.Compare(f.gap.start, key) <= 0 && !f.gap.endsBefore(key) {
		return false
	}
	var next []byte
	if f.stored.seek(key) {
		next = f.stored.key
	}
	f.hasGap = next == nil || !bytes.Equal(next, key)
	if f.hasGap {
		f.gap = keyRange{append(f.gap.start[:0], key...), next}
	}
	return !f.hasGap
}
