package table

import (
	"bytes"
	"iter"

	"tabletrail/internal/storage/tree"
)

// A RowChange is what became of one row. Old is nil if it is new, and New is nil if it has ended.
type RowChange struct {
	OldKey, Old []byte
	NewKey, New []byte
}

// ID returns the row's ID.
func (c RowChange) ID() RowID {
	if c.New == nil {
		return IDOf(c.OldKey, c.Old)
	}
	return IDOf(c.NewKey, c.New)
}

// Moved reports whether the row has got another key.
func (c RowChange) Moved() bool {
	return c.Old != nil && c.New != nil && !bytes.Equal(c.OldKey, c.NewKey)
}

// DiffByID yields what some changes did to each row. A row that was replaced ends before the next comes. They are in
// key order, except that the rows which may have moved come last, since those must be sorted. A change is
// valid until the next.
func DiffByID(changes tree.Changes) iter.Seq2[RowChange, error] {
	return func(yield func(RowChange, error) bool) {
		strays, err := straysIn(changes)
		if err != nil {
			yield(RowChange{}, err)
			return
		}
		defer strays.close()
		for c, err := range halves(changes) {
			if err == nil && strays.mayHave(c) {
				if err = strays.keep(c); err == nil {
					continue
				}
			}
			if !yield(c, err) || err != nil {
				return
			}
		}
		strays.yieldPaired(yield)
	}
}

// halves yields each edit, and each row that leaves a key or comes to one.
func halves(changes tree.Changes) iter.Seq2[RowChange, error] {
	return func(yield func(RowChange, error) bool) {
		for c, err := range changes {
			if err != nil {
				yield(RowChange{}, err)
				return
			}
			if !yieldHalves(c, yield) {
				return
			}
		}
	}
}

func yieldHalves(c tree.Change, yield func(RowChange, error) bool) (more bool) {
	if SameID(c.Old, c.New) {
		return yield(RowChange{c.Key, c.Old, c.Key, c.New}, nil)
	}
	if c.Old != nil && !yield(RowChange{OldKey: c.Key, Old: c.Old}, nil) {
		return false
	}
	return c.New == nil || yield(RowChange{NewKey: c.Key, New: c.New}, nil)
}

// A KeyChange says that the row with one key got another.
type KeyChange struct {
	From, To []byte
	// Replaced says instead that a new row has come to To, which is also From.
	Replaced bool
}

// Replacement returns the change by which a new row comes to a key, in place of any that doesn't leave it.
func Replacement(key []byte) KeyChange { return KeyChange{From: key, To: key, Replaced: true} }

// KeysOf returns the keys at both ends of some changes.
func KeysOf(changes []KeyChange) map[string]bool {
	keys := map[string]bool{}
	for _, c := range changes {
		keys[string(c.From)] = true
		keys[string(c.To)] = true
	}
	return keys
}

// KeyChangesIn lists the rows that some changes moved, and the keys at which they put a new row in another's place.
func KeyChangesIn(changes tree.Changes) (list []KeyChange, err error) {
	reached := map[string]bool{}
	for c, err := range DiffByID(changes) {
		if err != nil {
			return nil, err
		}
		if c.Moved() {
			list = append(list, KeyChange{From: c.OldKey, To: c.NewKey})
			reached[string(c.NewKey)] = true
		}
	}
	for c, err := range changes {
		if err != nil {
			return nil, err
		}
		if c.Old != nil && c.New != nil && !SameID(c.Old, c.New) && !reached[string(c.Key)] {
			list = append(list, Replacement(bytes.Clone(c.Key)))
		}
	}
	return list, nil
}

// WithoutMoves yields the deletions and the insertions among some changes, leaving out the rows that only get another
// key. A row whose key such a row takes is deleted, and one that takes its old key is inserted.
func WithoutMoves(changes tree.Changes) tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		left, came, err := endsOfMoves(changes)
		if err != nil {
			yield(tree.Change{}, err)
			return
		}
		for c, err := range changes {
			if left[string(c.Key)] {
				c.Old = nil
			}
			if came[string(c.Key)] {
				c.New = nil
			}
			if (err != nil || (c.Old == nil) != (c.New == nil)) && !yield(c, err) {
				return
			}
		}
	}
}

// endsOfMoves returns the keys that moved rows have left, and those that they have come to.
func endsOfMoves(changes tree.Changes) (left, came map[string]bool, err error) {
	left, came = map[string]bool{}, map[string]bool{}
	for c, err := range DiffByID(changes) {
		if err != nil {
			return nil, nil, err
		}
		if c.Moved() {
			left[string(c.OldKey)] = true
			came[string(c.NewKey)] = true
		}
	}
	return left, came, nil
}

// Visible returns the changes that are more than another mark.
func Visible(changes tree.Changes) tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		for c, err := range changes {
			if (err != nil || !SameCells(c.Old, c.New)) && !yield(c, err) {
				return
			}
		}
	}
}
