package table

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/storage/tree"
)

// recorderLimit is how many changes of key wait in memory before they are written to the tree.
const recorderLimit = 1 << 20

// A recorder builds a tree of moves. Changes wait in a list, so that a statement pays little for each, and the tree
// is built beside those of the rows. A copy is independent once its list's capacity has been clipped.
type recorder struct {
	built   tree.Tree
	waiting []waitingChange
}

// A waitingChange has the keys of its two entries.
type waitingChange struct {
	KeyChange
	// last ends the changes that were made at once.
	last bool
}

const spaceSize = len(KeySpace{})

func (r *recorder) add(space KeySpace, changes []KeyChange) error {
	for _, c := range changes {
		if spaceSize+max(len(c.From), len(c.To)) > tree.MaxKeySize {
			continue // a merge then goes by what the row looks like
		}
		both := slices.Concat(space[:], c.From, space[:], c.To)
		middle := spaceSize + len(c.From)
		r.waiting = append(r.waiting, waitingChange{KeyChange: KeyChange{both[:middle], both[middle:], c.Replaced}})
	}
	// A clone may share the earlier changes, but the last of those is marked already.
	if n := len(r.waiting); n > 0 && !r.waiting[n-1].last {
		r.waiting[n-1].last = true
	}
	if len(r.waiting) < recorderLimit {
		return nil
	}
	return r.flush(context.Background())
}

func (r *recorder) flush(ctx context.Context) error {
	if len(r.waiting) == 0 {
		return nil
	}
	ends := r.sortedEnds()
	apart, err := r.areApart(ends)
	if err != nil {
		return err
	}
	if !apart {
		return r.edit(ctx, func(*tree.Editor) error { return nil })
	}
	built, err := r.built.Apply(ctx, func(yield func(tree.Edit, error) bool) {
		var data []byte
		for _, end := range ends {
			move := Move{Key: end.entry[spaceSize:], Came: end.other}
			if end.leaves {
				move = move.Undone()
			}
			data = appendMove(data[:0], move)
			if !yield(tree.Edit{Key: end.entry, Value: data}, nil) {
				return
			}
		}
	})
	if err == nil {
		r.built = built
		r.waiting = nil
	}
	return err
}

// A moveEnd is one of the two keys of a change.
type moveEnd struct {
	entry, other []byte
	leaves       bool
}

// sortedEnds returns the ends of the waiting changes in key order. Each half is mostly in order already.
func (r *recorder) sortedEnds() []moveEnd {
	byEntry := func(a, b moveEnd) int { return bytes.Compare(a.entry, b.entry) }
	left := make([]moveEnd, len(r.waiting))
	reached := make([]moveEnd, len(r.waiting))
	for i, c := range r.waiting {
		left[i] = moveEnd{c.From, c.To[spaceSize:], true}
		reached[i] = moveEnd{c.To, c.From[spaceSize:], false}
	}
	slices.SortFunc(left, byEntry)
	slices.SortFunc(reached, byEntry)
	ends := make([]moveEnd, 0, 2*len(left))
	for len(left) > 0 && len(reached) > 0 {
		if byEntry(left[0], reached[0]) < 0 {
			ends = append(ends, left[0])
			left = left[1:]
		} else {
			ends = append(ends, reached[0])
			reached = reached[1:]
		}
	}
	return append(append(ends, left...), reached...)
}

// areApart reports whether no key is in two changes, so that each change is its own net effect.
func (r *recorder) areApart(ends []moveEnd) (bool, error) {
	earlier := r.built.Edit().Finder()
	for i, end := range ends {
		_, found, err := earlier.Get(end.entry)
		if found || err != nil || i > 0 && bytes.Equal(ends[i-1].entry, end.entry) {
			return false, err
		}
	}
	return true, nil
}

// edit makes the waiting changes one after another, and then calls change.
func (r *recorder) edit(ctx context.Context, change func(entries *tree.Editor) error) error {
	entries := r.built.Edit()
	var atOnce []KeyChange
	for _, c := range r.waiting {
		atOnce = append(atOnce, KeyChange{c.From[spaceSize:], c.To[spaceSize:], c.Replaced})
		if !c.last {
			continue
		}
		if err := (moveLog{entries, KeySpace(c.From)}).record(atOnce); err != nil {
			return err
		}
		atOnce = atOnce[:0]
	}
	if err := change(entries); err != nil {
		return err
	}
	built, err := entries.Flush(ctx)
	if err == nil {
		r.built = built
		r.waiting = nil
	}
	return err
}

// A moveLog edits the moves of one table.
type moveLog struct {
	entries *tree.Editor
	space   KeySpace
}

func (log moveLog) get(key []byte) (Move, error) {
	data, ok, err := log.entries.Get(log.space.entry(key))
	if !ok {
		return stays(key), err
	}
	return decodeMove(key, data)
}

func (log moveLog) put(m Move) error {
	entry := log.space.entry(m.Key)
	if bytes.Equal(m.Went, m.Key) && bytes.Equal(m.Came, m.Key) {
		return log.entries.Delete(entry)
	}
	return log.entries.Put(entry, appendMove(nil, m))
}

func (log moveLog) setWent(key, went []byte) error {
	m, err := log.get(key)
	if err != nil {
		return err
	}
	m.Went = went
	return log.put(m)
}

// record makes changes at once: all rows leave their keys before any arrives.
func (log moveLog) record(changes []KeyChange) error {
	origins := make([][]byte, len(changes))
	slices.SortStableFunc(changes, replacementsFirst) // a row that moves to the same key is the one that stays there
	for i, c := range changes {
		if c.Replaced {
			continue
		}
		left, err := log.get(c.From)
		if err != nil {
			return err
		}
		origins[i] = left.Came
		left.Came = nil
		if bytes.Equal(origins[i], c.From) {
			left.Went = c.To
		}
		if err := log.put(left); err != nil {
			return err
		}
	}
	for i, c := range changes {
		if err := log.arrive(origins[i], c); err != nil {
			return err
		}
	}
	return nil
}

func replacementsFirst(a, b KeyChange) int {
	switch {
	case a.Replaced == b.Replaced:
		return 0
	case a.Replaced:
		return -1
	default:
		return 1
	}
}

// arrive completes a change of key. The row first had the key origin, or is new if that is nil.
func (log moveLog) arrive(origin []byte, c KeyChange) error {
	place, err := log.get(c.To)
	if err != nil {
		return err
	}
	displaced := place.Came
	place.Came = origin
	switch {
	case bytes.Equal(origin, c.To):
		place.Went = c.To
	case bytes.Equal(displaced, c.To):
		place.Went = nil
	}
	if err := log.put(place); err != nil {
		return err
	}
	if displaced != nil && !bytes.Equal(displaced, c.To) {
		if err := log.setWent(displaced, nil); err != nil {
			return err
		}
	}
	if origin == nil || bytes.Equal(origin, c.From) || bytes.Equal(origin, c.To) {
		return nil
	}
	return log.setWent(origin, c.To)
}
