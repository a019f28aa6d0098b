package write

import "bytes"

// Followed knows where the actions of foreign keys have taken the rows of one table.
type Followed struct {
	table *Table
	// now has a row's key by the one that it had first, and first is the reverse.
	now, first map[string]string
}

// Follow starts to keep track of a table's rows. It does so for one table at a time.
func (t *Table) Follow() *Followed {
	t.writer.followed = &Followed{table: t, now: map[string]string{}, first: map[string]string{}}
	return t.writer.followed
}

// Key returns the key to which actions have taken the row that had this one.
func (f *Followed) Key(first []byte) []byte {
	if now, ok := f.now[string(first)]; ok {
		return []byte(now)
	}
	return first
}

// note is told of each row that an action has written. f may be nil.
func (f *Followed) note(t *Table, from, to []byte) {
	if f == nil || f.table != t || to == nil || bytes.Equal(from, to) {
		return
	}
	first, hasMoved := f.first[string(from)]
	if !hasMoved {
		first = string(from)
		if _, isAnothers := f.now[first]; isAnothers { // the row came there after the key's first row had left
			return
		}
	}
	delete(f.first, string(from))
	f.now[first] = string(to)
	f.first[string(to)] = first
}
