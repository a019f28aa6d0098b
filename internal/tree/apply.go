package tree

import (
	"bytes"
	"context"
	"fmt"
	"iter"
)

// An Edit sets or deletes one key. An empty value is a value, and deleting an absent key does nothing.
type Edit struct {
	Key, Value []byte
	Delete     bool
}

// Edits is a stream of edits, which ends at the first error. Their slices are valid only during the yield.
type Edits = iter.Seq2[Edit, error]

// A Change is one key's value before and after. Nil means absent; a present, empty value is not nil.
type Change struct{ Key, Old, New []byte }

// Changes is a stream of changes, which ends at the first error. Their slices are valid only during the yield.
type Changes = iter.Seq2[Change, error]

// Apply returns the tree with the edits made. Their keys must rise strictly, or it fails with ErrOrder.
// Applied to the empty tree, it is the bulk builder.
//
// It needs little memory however many edits there are, works on all cores, and reuses untouched subtrees
// without reading them. An error from the stream is returned as it is. A failure leaves only unreferenced chunks.
func (t Tree) Apply(ctx context.Context, edits Edits) (Tree, error) {
	return t.rewrite(ctx, false, func(w *rewriter) error {
		for e, err := range edits {
			c := Change{Key: e.Key}
			if !e.Delete {
				c.New = present(e.Value)
			}
			if err == nil {
				err = w.push(c)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// Patch is like Apply, but fails with ErrMismatch unless each key's present value is its Old.
func (t Tree) Patch(ctx context.Context, changes Changes) (Tree, error) {
	return t.rewrite(ctx, true, func(w *rewriter) error {
		for c, err := range changes {
			if err == nil {
				err = w.push(c)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// present returns value, or an empty value in place of nil.
func present(value []byte) []byte {
	if value == nil {
		return []byte{}
	}
	return value
}

// A rewriter merges changes with an old tree, and gives the result to a builder.
type rewriter struct {
	ctx      context.Context
	checkOld bool
	pushed   int
	previous []byte // the key that was pushed last

	ahead readAhead
	leaf  oldLeaf  // what is left of the old tree: the rest of this leaf,
	rest  frontier // and then these subtrees
	build *builder
}

func (t Tree) rewrite(ctx context.Context, checkOld bool, feed func(*rewriter) error) (Tree, error) {
	rest, err := newFrontier(t)
	if err != nil {
		return Tree{}, err
	}
	out := newWriter(t.store)
	defer out.running.Wait()
	w := &rewriter{ctx: ctx, checkOld: checkOld, rest: rest, build: newBuilder(out)}
	w.ahead = readAhead{tree: t, depth: helpers(), apply: w.apply}
	defer w.ahead.running.Wait()

	if err := feed(w); err != nil {
		return Tree{}, err
	}
	if w.pushed == 0 {
		return t, nil
	}
	if err := w.ahead.drain(); err != nil {
		return Tree{}, err
	}
	if err := w.advance(nil, true); err != nil {
		return Tree{}, err
	}
	root, err := w.build.finish()
	if err != nil {
		return Tree{}, err
	}
	return t.store.Open(root), nil
}

func (w *rewriter) push(c Change) error {
	if w.pushed%256 == 0 {
		if err := w.ctx.Err(); err != nil {
			return err
		}
		if err := w.build.out.failure.get(); err != nil {
			return err
		}
	}
	if err := checkSize(c.Key, c.New); err != nil {
		return err
	}
	if w.pushed > 0 && bytes.Compare(w.previous, c.Key) >= 0 {
		return fmt.Errorf("%w: %.64x comes after %.64x", ErrOrder, c.Key, w.previous)
	}
	w.pushed++
	w.previous = append(w.previous[:0], c.Key...)
	switch {
	case w.ahead.depth == 0:
		return w.apply(c)
	case w.rest.done(): // nothing is left to read
		if err := w.ahead.drain(); err != nil {
			return err
		}
		w.ahead.depth = 0
		return w.apply(c)
	}
	return w.ahead.push(c)
}

func (w *rewriter) apply(c Change) error {
	if err := w.advance(c.Key, false); err != nil {
		return err
	}
	found := false
	if w.leaf.more() {
		var p place
		p, found = w.leaf.find(c.Key)
		if w.build.carry(&w.leaf, p.at); found {
			w.leaf.pass()
		}
	}
	if w.checkOld {
		if err := w.check(c, found); err != nil {
			return err
		}
	}
	if c.New == nil {
		return nil
	}
	return w.build.add(c.Key, c.New)
}

func (w *rewriter) check(c Change, found bool) (err error) {
	var value []byte
	if found {
		if value, err = w.rest.store.value(&w.leaf.leafReader); err != nil {
			return err
		}
	}
	if found != (c.Old != nil) || !bytes.Equal(value, c.Old) {
		return fmt.Errorf("%w: key %.64x", ErrMismatch, c.Key)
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
			w.build.addLink(next, nil)
			w.rest.skip()
		} else if err := w.enter(next); err != nil {
			return err
		}
	}
}

func (w *rewriter) enter(next link) (err error) {
	leaf := w.ahead.take(next)
	if leaf != nil {
		w.rest.skip()
	} else if leaf, err = w.rest.enter(); leaf == nil {
		return err
	}
	w.leaf.reset(leaf)
	w.leaf.weight = 0
	return nil
}
