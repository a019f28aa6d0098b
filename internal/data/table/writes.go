package table

import "slices"

// Noted are the rows that were put in the tables between two editors. Without building any tree, they say which rows may be
// new or changed. Neither editor may be written to.
type Noted struct {
	Before, After *Editor
	// Tables has them by position in the catalog, in the order of writing. One may have been replaced since.
	Tables [][]Write
}

// A Write is one row that was put in a table.
type Write struct{ Key, Cells []byte }

// MostNoted is how many rows of one table an editor notes.
const MostNoted = 1 << 17

// A note is one of a list that an editor shares with its clones.
type note struct {
	Write
	earlier *note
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
		r.noted = &note{Write: Write{Key: both[:len(key)], Cells: both[len(key):]}, earlier: r.noted, count: count}
	}
}

// NotedSince ends the noting, and returns all rows that were put since Noting gave an editor. It returns nil if e doesn't
// stem from that one, or there were too many.
func (e *Editor) NotedSince(start *Editor) *Noted {
	defer e.setNoting(nil)
	if e.noting != start {
		return nil
	}
	all := &Noted{Before: start, After: e, Tables: make([][]Write, len(e.opened))}
	for i, r := range e.opened {
		if r == nil || r.noted == nil {
			continue
		}
		if r.noted.count == MostNoted {
			return nil
		}
		all.Tables[i] = make([]Write, r.noted.count)
		for n := r.noted; n != nil; n = n.earlier {
			all.Tables[i][n.count-1] = n.Write
		}
	}
	return all
}
