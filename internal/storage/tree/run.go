package tree

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
)

// A Run is some changes to the map that lies under it. Removed holds only entries of that map, and every key that it
// shares with Added.
type Run struct{ Added, Removed Tree }

// Empty reports whether the run changes nothing.
func (r Run) Empty() bool { return r.Added.root.IsZero() && r.Removed.root.IsZero() }

// ranks returns how many added and how many removed entries have keys less than key, or all of them for a nil key.
func (r Run) ranks(key []byte) (added, removed int64, err error) {
	added, addedErr := r.Added.Rank(key)
	removed, removedErr := r.Removed.Rank(key)
	return added, removed, cmp.Or(addedErr, removedErr)
}

// sizeOf returns how many entries some runs hold.
func sizeOf(runs ...Run) (size int64, err error) {
	for _, r := range runs {
		added, removed, err := r.ranks(nil)
		if err != nil {
			return 0, err
		}
		size += added + removed
	}
	return size, nil
}

// A keyRange is the keys from start up to end. Nil leaves that side open.
type keyRange struct{ start, end []byte }

// changes yields what the run does in some rising ranges. It reads nothing outside them.
func (r Run) changes(ranges ...keyRange) Changes {
	return func(yield func(Change, error) bool) {
		added, removed := r.Added.Sweeper(), r.Removed.Sweeper()
		for _, keys := range ranges {
			if !changesIn(keys, added, removed, yield) {
				return
			}
		}
	}
}

func changesIn(keys keyRange, added, removed *Cursor, yield func(Change, error) bool) (more bool) {
	onAdded, onRemoved := added.Seek(keys.start), removed.Seek(keys.start)
	for {
		if err := cmp.Or(added.Err(), removed.Err()); err != nil {
			yield(Change{}, err)
			return false
		}
		var c Change
		if onAdded {
			c = Change{Key: added.Key(), New: added.Value()}
		}
		switch {
		case !onAdded && !onRemoved:
			return true
		case !onRemoved:
		case !onAdded || bytes.Compare(removed.Key(), c.Key) < 0:
			c = Change{Key: removed.Key(), Old: removed.Value()}
		case bytes.Equal(removed.Key(), c.Key):
			c.Old = removed.Value()
		}
		if keys.endsBefore(c.Key) {
			return true
		}
		if !yield(c, nil) {
			return false
		}
		if c.New != nil {
			onAdded = added.Next()
		}
		if c.Old != nil {
			onRemoved = removed.Next()
		}
	}
}

func (r keyRange) endsBefore(key []byte) bool { return r.end != nil && bytes.Compare(key, r.end) >= 0 }

// patch returns the run with further changes. It reads nothing that lies under it, and so must believe each Old.
func (r Run) patch(ctx context.Context, changes Changes) (_ Run, err error) {
	p := runPatch{added: r.Added.Edit().Finder(), removed: r.Removed.Edit().Finder()}
	r.Added, err = r.Added.patch(ctx, rewriting{checkOld: true, isRun: true}, func(yield func(Change, error) bool) {
		for c, err := range changes {
			if err == nil {
				c, err = p.take(c)
			}
			if (err != nil || !SameValue(c.Old, c.New)) && !yield(c, err) {
				return
			}
		}
	})
	if err == nil {
		r.Removed, err = p.removed.editor.Flush(ctx)
	}
	return r, err
}

// SameValue reports whether two states of a key are equal. Nil, for no entry, differs from an empty value.
func SameValue(a, b []byte) bool { return (a == nil) == (b == nil) && bytes.Equal(a, b) }

// A runPatch turns changes of the whole map into changes of a run.
type runPatch struct{ added, removed *Finder }

// take makes the change that c needs in Removed, and returns the one that it needs in Added.
func (p runPatch) take(c Change) (Change, error) {
	under, isRemoved, err := p.removed.Get(c.Key)
	if err != nil || !isRemoved && c.Old == nil {
		return c, err // patching Added will check that the key is new
	}
	added, isAdded, err := p.added.Get(c.Key)
	if err != nil {
		return Change{}, err
	}
	if !isAdded && !isRemoved {
		under = c.Old
	} else if !SameValue(c.Old, added) {
		return Change{}, fmt.Errorf("%w: key %.64x", ErrMismatch, c.Key)
	}
	asUnder := SameValue(under, c.New)
	switch {
	case asUnder && isRemoved:
		return Change{Key: c.Key, Old: added}, p.removed.editor.Delete(c.Key)
	case asUnder:
		return Change{Key: c.Key, Old: added}, nil
	case under != nil && !isRemoved:
		return Change{Key: c.Key, New: c.New}, p.removed.editor.Put(c.Key, under)
	}
	return Change{Key: c.Key, Old: added, New: c.New}, nil
}

// without returns the run less its entries in some rising ranges.
func (r Run) without(ctx context.Context, ranges []keyRange) (_ Run, err error) {
	empty := Tree{store: r.Added.store}
	if r.Added, err = r.Added.Patch(ctx, Run{empty, r.Added}.changes(ranges...)); err == nil {
		r.Removed, err = r.Removed.Patch(ctx, Run{empty, r.Removed}.changes(ranges...))
	}
	return r, err
}
