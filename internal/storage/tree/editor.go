package tree

import (
	"bytes"
	"context"
)

// pendingLimit is how many bytes of edits an Editor holds before it writes them to the store.
const pendingLimit = 32 << 20

// An Editor is a tree that can be changed in any order. Edits wait in memory until Flush, or until there
// are too many. Get, Cursor, Count and Clone may run at the same time as each other, but not as other methods.
type Editor struct {
	base     Layered
	layered  bool          // edits go to the newest run
	pending  *pendingEdits // nil if there are none
	size     int
	greatest []byte // of the pending keys
	limit    int
}

// Edit returns an editor that starts with the contents of t.
func (t Tree) Edit() *Editor { return &Editor{base: t.Layered(), limit: pendingLimit} }

// Edit returns an editor that starts with the contents of l, and writes to its newest run.
func (l Layered) Edit() *Editor { return &Editor{base: l, layered: true, limit: pendingLimit} }

// Get returns the value under key, which the caller may keep but not change. It is nil only if there is none.
func (e *Editor) Get(key []byte) (value []byte, ok bool, err error) {
	if p, ok := e.pendingAt(key); ok {
		return p.value(), !p.deleted, nil
	}
	return e.base.Get(key)
}

func (e *Editor) pendingAt(key []byte) (pendingEdit, bool) {
	if e.pending == nil || bytes.Compare(key, e.greatest) > 0 {
		return pendingEdit{}, false
	}
	return e.pending.Get(probe(key))
}

// Put sets key to value, and keeps neither slice. If it fails, the contents are as they were.
func (e *Editor) Put(key, value []byte) error { return e.set(key, value, false) }

// Delete removes key, if it is there. If it fails, the contents are as they were.
func (e *Editor) Delete(key []byte) error { return e.set(key, nil, true) }

func (e *Editor) set(key, value []byte, deleted bool) error {
	if err := CheckSize(key, value); err != nil {
		return err
	}
	bulk := e.size > e.limit
	if bulk {
		if _, err := e.Write(context.Background()); err != nil {
			return err
		}
	}
	if e.pending == nil {
		e.pending = newPendingEdits(bulk)
	}
	p := newPendingEdit(key, value, deleted)
	set := e.pending.Set
	if bytes.Compare(key, e.greatest) > 0 {
		set = e.pending.Load
		e.greatest = p.key() // quick for a key beyond all others, and right for any
	}
	if old, replaced := set(p); replaced {
		e.size -= old.footprint()
	}
	e.size += p.footprint()
	return nil
}

// Clone returns an independent editor with the same contents, in constant time.
func (e *Editor) Clone() *Editor {
	clone := *e
	if e.pending != nil {
		clone.pending = e.pending.Copy()
	}
	return &clone
}

// Cursor returns a cursor over the present contents, in constant time. Later edits don't affect it.
func (e *Editor) Cursor() *Cursor {
	c := e.base.Cursor()
	if e.pending != nil {
		c.cover(&pendingCursor{edits: e.pending.Copy()})
	}
	return c
}

// Count returns the number of entries. It looks up every pending edit.
func (e *Editor) Count() (int64, error) {
	count, err := e.base.Count()
	if err != nil {
		return 0, err
	}
	stored := e.base.Cursor()
	e.edits(func(edit Edit, _ error) bool {
		if stored.Find(edit.Key) {
			count--
		}
		if !edit.Delete {
			count++
		}
		return stored.Err() == nil
	})
	if stored.Err() != nil {
		return 0, stored.Err()
	}
	return count, nil
}

// Stored returns the map as it was last written, and the number of edits that wait to be.
func (e *Editor) Stored() (l Layered, waiting int) {
	if e.pending != nil {
		waiting = e.pending.Len()
	}
	return e.base, waiting
}

// AmountTo reports whether the pending edits make just these changes, given that their old values are the stored ones.
func (e *Editor) AmountTo(changes Changes) (bool, error) {
	pending := pendingCursor{edits: newPendingEdits(false)}
	if e.pending != nil {
		pending.edits = e.pending.Copy()
	}
	pending.seek(nil)
	stored := e.base.Edit().Finder()
	// passIdle moves past the edits before a key, or all for nil, and reports whether they change nothing.
	passIdle := func(end []byte) (bool, error) {
		for ; pending.valid && (end == nil || bytes.Compare(pending.key, end) < 0); pending.step(false) {
			if old, _, err := stored.Get(pending.key); !SameValue(old, pending.value) || err != nil {
				return false, err
			}
		}
		return true, nil
	}
	for c, err := range changes {
		idle := false
		if err == nil {
			idle, err = passIdle(c.Key)
		}
		if !idle || !pending.valid || !bytes.Equal(pending.key, c.Key) || !SameValue(pending.value, c.New) {
			return false, err
		}
		pending.step(false)
	}
	return passIdle(nil)
}

// Write writes the pending edits and returns the map. The editor stays usable, and keeps its edits on failure.
func (e *Editor) Write(ctx context.Context) (_ Layered, err error) {
	if e.pending == nil {
		return e.base, nil
	}
	next := e.base
	if e.layered {
		next, err = next.Apply(ctx, e.edits)
	} else {
		next.Base, err = next.Base.Apply(ctx, e.edits)
	}
	if err != nil {
		return Layered{}, err
	}
	e.base = next
	e.pending = nil
	e.size = 0
	e.greatest = nil
	return next, nil
}

// Flush is Write, and returns the map as one tree.
func (e *Editor) Flush(ctx context.Context) (Tree, error) {
	written, err := e.Write(ctx)
	if err != nil || written.Flat() {
		return written.Base, err
	}
	return written.Fold(ctx)
}

// Fold is Flush, and goes on from that tree. Later cursors then have none of the deletions so far to step over.
func (e *Editor) Fold(ctx context.Context) error {
	folded, err := e.Flush(ctx)
	if err == nil {
		e.base = folded.Layered()
	}
	return err
}

// edits is the pending edits as Edits.
func (e *Editor) edits(yield func(Edit, error) bool) {
	if e.pending != nil {
		e.pending.Scan(func(p pendingEdit) bool { return yield(Edit{p.key(), p.value(), p.deleted}, nil) })
	}
}
