package tree

import (
	"bytes"
	"fmt"
	"slices"

	"tabletrail/internal/storage/chunk"
)

// A rewriter merges changes with an old tree, and gives the result to a builder.
type rewriter struct {
	checkOld bool
	leaf     oldLeaf  // what is left of the old tree: the rest of this leaf,
	rest     frontier // and then these subtrees
	build    builder
}

func newRewriter(start frontier, checkOld bool, out *writer) *rewriter {
	start.path = slices.Clone(start.path)
	return &rewriter{checkOld: checkOld, rest: start, build: builder{out: out, leaves: level{rule: ruleFor(0)}}}
}

// apply sets key to value, or deletes it if value is nil.
func (w *rewriter) apply(key, old, value []byte) error {
	found := false
	if w.leaf.more() || !w.rest.done() {
		if err := w.advance(key, false); err != nil {
			return err
		}
		var p place
		p, found = w.leaf.find(key)
		w.build.carry(&w.leaf, p.at)
		if found {
			w.leaf.pass()
		}
	}
	if w.checkOld {
		if err := w.check(key, old, found); err != nil {
			return err
		}
	}
	if value == nil {
		return nil
	}
	return w.build.add(key, value)
}

func (w *rewriter) check(key, old []byte, found bool) (err error) {
	var value []byte
	if found {
		if value, err = w.rest.store.value(&w.leaf.leafReader); err != nil {
			return err
		}
	}
	if found != (old != nil) || !bytes.Equal(value, old) {
		return fmt.Errorf("%w: key %.64x", ErrMismatch, key)
	}
	return nil
}

// advance carries over the old tree until the leaf whose range holds key is open, or else all of it.
func (w *rewriter) advance(key []byte, all bool) error {
	for {
		if w.leaf.more() {
			if !all && bytes.Compare(key, w.leaf.leaf.last) <= 0 {
				return nil
			}
			w.build.carry(&w.leaf, len(w.leaf.data))
		}
		if w.rest.done() {
			return nil
		}
		// A subtree is cut as before if it starts at a cut. But the tree's last nodes ended only because
		// the entries ran out, so nothing may follow them.
		next := w.rest.peek()
		if w.build.atCut(next.level) && (all || !w.rest.final() && bytes.Compare(next.last, key) < 0) {
			w.build.addStoredLink(next)
			w.rest.skip()
			continue
		}
		if w.leaf.room == nil {
			w.leaf.room = make([]byte, leafRoom)
		}
		leaf, err := w.rest.enterIn(w.leaf.room)
		if err != nil {
			return err
		}
		if leaf != nil {
			w.leaf.reset(leaf)
			w.leaf.weight = 0
		}
	}
}

// finish carries over the rest of the old tree, and returns the new root.
func (w *rewriter) finish() (chunk.Hash, error) {
	if err := w.advance(nil, true); err != nil {
		return chunk.Hash{}, err
	}
	return w.build.finish()
}
