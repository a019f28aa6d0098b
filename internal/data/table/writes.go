package table

import (
	"iter"
	"slices"
)

// Writes are the rows that have been put in one table of an editor, the latest first. One may have been replaced since.
type Writes struct {
	Table *Layout
	Rows  iter.Seq2[[]byte, []byte]
}

// MostNoted is how many rows of one table an editor notes.
const MostNoted = 1 << 17

// A write is one of a list that an editor shares with its clones.
type write struct {
	key, cells []byte
	earlier    *write
	// count is the length of the list.
	count int
}

// Noting returns a clone that notes the rows which are put in it, and whose own clones go on with that.
func (e *Editor) Noting() *Editor {
	clone := e.Clone()
	clone.setNoting(clone)
	return clone
}

func (e *Editor) setNoting(since *Editor) {
	e.noting = since
	for _, r := range e.opened {
		if r != nil {
			r.noting = since != nil
			r.noted = nil
		}
	}
}

func (r *Rows) note(key, cells []byte) {
	count := 1
	if r.noted != nil {
		count += r.noted.count
	}
	if count <= MostNoted {
		both := slices.Concat(key, cells)
		r.noted = &write{key: both[:len(key)], cells: both[len(key):], earlier: r.noted, count: count}
	}
}

// WritesSince ends the noting, and returns all rows that were put since Noting gave an editor. Without building any tree,
// that says which rows may be new or changed. It reports false if e doesn't stem from that editor, or there were too many.
func (e *Editor) WritesSince(start *Editor) (all []Writes, ok bool) {
	defer e.setNoting(nil)
	for _, r := range e.opened {
		if r == nil || r.noted == nil {
			continue
		}
		latest := r.noted
		if latest.count == MostNoted {
			return nil, false
		}
		all = append(all, Writes{Table: r.Layout, Rows: func(yield func(key, cells []byte) bool) {
			for w := latest; w != nil && yield(w.key, w.cells); {
				w = w.earlier
			}
		}})
	}
	return all, e.noting == start
}
