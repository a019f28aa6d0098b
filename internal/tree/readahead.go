package tree

import (
	"bytes"
	"sync"
)

// A window holds this many changes at first, so that a small batch spreads over the cores, and more later.
const (
	firstWindow = 32
	fullWindow  = 512
	windowBytes = 256 << 10
)

// A readAhead holds changes back in windows, while other goroutines load the leaves that they will touch.
// It only saves time: whatever it fails to load, the rewriter loads, and reports the error.
type readAhead struct {
	tree  Tree
	depth int // how many windows may be loading; 0 turns reading ahead off
	apply func(Change) error

	filling *window
	queue   []*window
	spare   *window
	started int
	after   []byte  // the last key of the window before filling
	leaves  []*node // those of the window being applied, less the ones taken
	running sync.WaitGroup
}

type window struct {
	changes []Change
	data    []byte
	leaves  []*node
	loaded  sync.WaitGroup
}

// keep copies b into the window. Nil stays nil.
func (w *window) keep(b []byte) []byte {
	if b == nil {
		return nil
	}
	w.data = append(w.data, b...) // earlier copies stay valid if this moves
	return present(w.data[len(w.data)-len(b):])
}

func (a *readAhead) push(c Change) error {
	if a.filling == nil {
		if a.filling, a.spare = a.spare, nil; a.filling == nil {
			a.filling = &window{}
		}
	}
	w := a.filling
	w.changes = append(w.changes, Change{w.keep(c.Key), w.keep(c.Old), w.keep(c.New)})
	if len(w.changes) < min(firstWindow+4*a.started, fullWindow) && len(w.data) < windowBytes {
		return nil
	}
	after := a.after
	a.after, a.filling, a.queue = bytes.Clone(c.Key), nil, append(a.queue, w)
	a.started++
	w.loaded.Add(1)
	a.running.Go(func() {
		defer w.loaded.Done()
		w.load(a.tree, after)
	})
	if len(w.data) > 2*windowBytes { // huge values must not pile up
		return a.drain()
	}
	return a.applyUntil(a.depth)
}

// load reads the leaves that the window touches, but for the one that the key after has opened already.
func (w *window) load(t Tree, after []byte) {
	var parent *node
	var reached []byte // the last key of the leaf that was found last
	for _, c := range w.changes {
		if reached != nil && bytes.Compare(c.Key, reached) <= 0 {
			continue
		}
		if parent == nil || bytes.Compare(c.Key, parent.last) > 0 {
			if parent, _ = t.nodeAt(1, c.Key); parent == nil || parent.level == 0 || bytes.Compare(c.Key, parent.last) > 0 {
				return
			}
		}
		i := parent.search(c.Key)
		if reached = parent.key(i); i > 0 && bytes.Compare(after, parent.key(i-1)) > 0 {
			continue
		}
		leaf, err := t.store.child(parent.link(i), passing)
		if err != nil {
			return
		}
		w.leaves = append(w.leaves, leaf)
	}
}

// applyUntil applies the oldest windows until only so many are left.
func (a *readAhead) applyUntil(left int) error {
	for len(a.queue) > left {
		w := a.queue[0]
		a.queue = append(a.queue[:0], a.queue[1:]...)
		w.loaded.Wait()
		a.leaves = w.leaves
		for _, c := range w.changes {
			if err := a.apply(c); err != nil {
				return err
			}
		}
		w.changes, w.data, w.leaves = w.changes[:0], w.data[:0], w.leaves[:0]
		a.leaves, a.spare = nil, w
	}
	return nil
}

// drain applies every change that is held back.
func (a *readAhead) drain() error {
	if a.filling != nil {
		a.queue, a.filling = append(a.queue, a.filling), nil
	}
	return a.applyUntil(0)
}

// take returns the leaf that l names, if it has been loaded.
func (a *readAhead) take(l link) *node {
	for l.level == 0 && len(a.leaves) > 0 && bytes.Compare(a.leaves[0].last, l.last) <= 0 {
		leaf := a.leaves[0]
		if a.leaves = a.leaves[1:]; leaf.hash == l.hash {
			return leaf
		}
	}
	return nil
}
