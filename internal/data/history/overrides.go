package history

import (
	"bytes"
	"errors"
	"iter"

	"tabletrail/internal/storage/tree"
)

// A loan is the edits that a merge borrows for one table. If listed is set, contested is as in a Draft.
type loan struct {
	sources   []source
	contested [][]byte
	listed    bool
}

// overrides yields the changes between two trees that the borrowed edits don't make by themselves. For a row that
// they edit and that must stay as it is, it yields a change whose two sides are equal. It notes the keys
// under which they have another row.
func overrides(from, to tree.Tree, borrowed iter.Seq2[[]step, error], shifted *shifts) tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		rows := from.Sweeper()
		row := func(key []byte) ([]byte, error) {
			if rows.Seek(key) && bytes.Equal(rows.Key(), key) {
				return rows.Value(), rows.Err()
			}
			return nil, rows.Err()
		}
		overridesOf(tree.Diff(from, to), row, borrowed, shifted)(yield)
	}
}

// overridesOf is overrides, given the changes and a way to look up the rows that they start from, in rising order.
func overridesOf(changes tree.Changes, from func(key []byte) ([]byte, error), borrowed iter.Seq2[[]step, error], shifted *shifts) tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		next, stop := iter.Pull2(borrowed)
		defer stop()
		b := &borrowedRows{from: from, next: next, shifted: shifted}
		b.advance()
		for c, err := range changes {
			if err != nil {
				yield(c, err)
				return
			}
			if !b.cancelBefore(c.Key, yield) {
				return
			}
			if !b.covers(c) && !yield(c, nil) {
				return
			}
		}
		b.cancelBefore(nil, yield)
	}
}

// borrowedRows reads the edits that a merge borrows, a row at a time.
type borrowedRows struct {
	from func(key []byte) ([]byte, error) // the rows that they are applied to
	next func() ([]step, error, bool)
	row  []step
	err  error
	more bool

	shifted *shifts
}

func (b *borrowedRows) advance() { b.row, b.err, b.more = b.next() }

// amountsTo reports whether a row's edits make just this change.
func amountsTo(row []step, c tree.Change) bool {
	sum, chained := net(row, 0)
	return chained && tree.SameValue(sum.Old, c.Old) && tree.SameValue(sum.New, c.New)
}

// covers moves past a change's row, if that is the present one, and reports whether its edits make the change.
func (b *borrowedRows) covers(c tree.Change) bool {
	if !b.more || !bytes.Equal(b.row[0].Key, c.Key) {
		return false
	}
	covered := amountsTo(b.row, c)
	if !covered {
		b.shifted.noteOverruled(b.row, c.New)
	}
	b.advance()
	return covered
}

// cancelBefore moves past the rows before key, or all of them for a nil key. They must stay as they are, so it
// yields a change that does nothing for each that the edits would alter. It reports whether to go on.
func (b *borrowedRows) cancelBefore(key []byte, yield func(tree.Change, error) bool) bool {
	for ; b.more && b.err == nil && (key == nil || bytes.Compare(b.row[0].Key, key) < 0); b.advance() {
		cells, err := b.from(b.row[0].Key)
		unchanged := tree.Change{Key: b.row[0].Key, Old: cells, New: cells}
		if err == nil && amountsTo(b.row, unchanged) {
			continue
		}
		b.shifted.noteOverruled(b.row, cells)
		if !yield(unchanged, err) || err != nil {
			return false
		}
	}
	if b.err != nil {
		yield(tree.Change{}, b.err)
	}
	return b.err == nil
}

// overridesAmong is overrides that looks up only some keys, and the rows whose edits cancel or don't follow from each
// other. If the replay bears it out, it has yielded the same.
func overridesAmong(keys [][]byte, from tree.Tree, to *tree.Editor, borrowed iter.Seq2[[]step, error], shifted *shifts) tree.Changes {
	listed := make(map[string]bool, len(keys))
	for _, key := range keys {
		listed[string(key)] = true
	}
	return func(yield func(tree.Change, error) bool) {
		was, now := from.Edit().Finder(), to.Finder()
		for row, err := range borrowed {
			if err != nil {
				yield(tree.Change{}, err)
				return
			}
			key := row[0].Key
			if !listed[string(key)] && isOneChange(row) {
				continue
			}
			c, err := changeAt(key, was, now)
			if err == nil && amountsTo(row, c) {
				continue
			}
			shifted.noteOverruled(row, c.New)
			if !yield(c, err) || err != nil {
				return
			}
		}
	}
}

// isOneChange reports whether a row's edits follow from each other, and leave it changed.
func isOneChange(row []step) bool {
	sum, chained := net(row, 0)
	return chained && !tree.SameValue(sum.Old, sum.New)
}

func changeAt(key []byte, was, now *tree.Finder) (tree.Change, error) {
	old, _, errOld := was.Get(key)
	cells, _, err := now.Get(key)
	return tree.Change{Key: key, Old: old, New: cells}, errors.Join(errOld, err)
}
