package history

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"math"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/extsort"
	"tabletrail/internal/storage/tree"
)

// sortMemory bounds the sort that joins one table's edits; the rest spills to disk.
const sortMemory = 6 << 20

// maxSortedEdit is the largest edit that goes through the sort. Larger ones would fill the disk with copies of photos.
const maxSortedEdit = 16 << 10

// maxCursors is the most edit trees that are read side by side, which spares the sort.
const maxCursors = 8

// An edit tree maps a row's key to its old and its new cells: each a uvarint, 0 for no row or else 1 more than the
// length, followed by the bytes.
func appendEdit(dst []byte, c tree.Change) []byte { return appendSide(appendSide(dst, c.Old), c.New) }

func appendSide(dst, cells []byte) []byte {
	if cells == nil {
		return append(dst, 0)
	}
	return append(binary.AppendUvarint(dst, uint64(len(cells))+1), cells...)
}

// DecodeEdit reads an entry of an edit tree. The result shares its memory.
func DecodeEdit(key, edit []byte) (tree.Change, error) {
	var sides [2][]byte
	for i := range sides {
		size, n := binary.Uvarint(edit)
		if n <= 0 || size > uint64(len(edit)-n)+1 {
			return tree.Change{}, fmt.Errorf("%w: the edit of row %.40x is malformed", chunk.ErrCorrupt, key)
		}
		edit = edit[n:]
		if size > 0 {
			sides[i] = edit[:size-1]
			edit = edit[size-1:]
		}
	}
	return tree.Change{Key: key, Old: sides[0], New: sides[1]}, nil
}

// SameRow reports whether two states of a row are equal; nil, for no row, differs from a row with no cells.
func SameRow(a, b []byte) bool { return (a == nil) == (b == nil) && bytes.Equal(a, b) }

// changeOf returns what c itself holds for a table, or nothing unless c declares that table alike.
func (g *Graph) changeOf(c *Commit, l *table.Layout) (TableChange, error) {
	if len(c.tables) == 0 {
		return TableChange{}, nil
	}
	catalog, err := g.Catalog(c)
	if err != nil {
		return TableChange{}, err
	}
	at := catalog.Position(l.Name)
	own := c.ChangeAt(at)
	if own.IsZero() || !table.SameSchema(catalog.Tables[at], l) {
		return TableChange{}, nil
	}
	return own, nil
}

// A step is one row's edit in one source.
type step struct {
	source int
	tree.Change
}

// steps yields, for each row that the sources edit and in key order, its edits that count. They are valid only
// during the yield.
func (g *Graph) steps(sources []source) iter.Seq2[[]step, error] {
	read := g.stepsSorted
	if len(sources) <= maxCursors {
		read = g.stepsByCursors
	}
	return func(yield func([]step, error) bool) {
		if err := read(sources, func(row []step) bool { return yield(row, nil) }); err != nil {
			yield(nil, err)
		}
	}
}

// appendStep adds a row's edit in source number i, in place of those that it overrides.
func appendStep(row []step, sources []source, i int, key, edit []byte) ([]step, error) {
	change, err := DecodeEdit(key, edit)
	for len(row) > 0 && row[len(row)-1].source >= i-sources[i].overrides {
		row = row[:len(row)-1]
	}
	return append(row, step{i, change}), err
}

// stepsByCursors is steps for a few sources. It keeps a cursor in each, and copies nothing.
func (g *Graph) stepsByCursors(sources []source, yield func([]step) bool) (err error) {
	cursors := make([]*tree.Cursor, len(sources))
	due := make([]int, len(sources))
	for i, s := range sources {
		cursors[i] = g.Env.Trees.Open(s.root).Cursor()
		due[i] = i
	}
	for row := []step(nil); ; row = row[:0] {
		for _, i := range due {
			if c := cursors[i]; !c.Next() {
				cursors[i] = nil
				if c.Err() != nil {
					return c.Err()
				}
			}
		}
		due = appendLeast(due[:0], cursors)
		for _, i := range due {
			if row, err = appendStep(row, sources, i, cursors[i].Key(), cursors[i].Value()); err != nil {
				return err
			}
		}
		if len(row) == 0 || !yield(row) {
			return nil
		}
	}
}

// appendLeast fills an empty list with the numbers of the cursors that are on the least key. It passes over nil ones.
func appendLeast(least []int, cursors []*tree.Cursor) []int {
	for i, c := range cursors {
		if c == nil {
			continue
		}
		order := 0
		if len(least) > 0 {
			order = bytes.Compare(c.Key(), cursors[least[0]].Key())
		}
		if order < 0 {
			least = least[:0]
		}
		if order <= 0 {
			least = append(least, i)
		}
	}
	return least
}

// stepsSorted is steps for any number of sources. It sorts their entries by key and then by source.
func (g *Graph) stepsSorted(sources []source, yield func([]step) bool) error {
	sorter := extsort.New(g.Env.TempDir(), sortMemory)
	defer sorter.Close()
	if err := g.sortEdits(sorter, sources); err != nil {
		return err
	}
	var held []byte
	var row []step
	for e, err := range sorter.Sorted() {
		if err != nil {
			return err
		}
		if len(row) > 0 && !bytes.Equal(row[0].Key, e.Key) {
			if !yield(row) {
				return nil
			}
			row, held = row[:0], held[:0]
		}
		from, n := binary.Uvarint(e.Value)
		start := len(held)
		held = append(append(held, e.Key...), e.Value[n:]...)
		edit, err := g.sortedEdit(sources[from], e.Key, held[start+len(e.Key):])
		if err != nil {
			return err
		}
		if row, err = appendStep(row, sources, int(from), held[start:start+len(e.Key)], edit); err != nil {
			return err
		}
	}
	if len(row) > 0 {
		yield(row)
	}
	return nil
}

// sortEdits adds the entries of some sources to a sort, each with its source's number in front.
func (g *Graph) sortEdits(sorter *extsort.Sorter, sources []source) error {
	var value []byte
	scanner := g.Env.Trees.Scanner()
	for i, s := range sources {
		_, err := scanner.Scan(s.root, math.MaxInt64, func(key, edit []byte) error {
			value = binary.AppendUvarint(value[:0], uint64(i))
			if len(edit) <= maxSortedEdit {
				value = append(value, edit...)
			}
			return sorter.Add(key, value)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// sortedEdit returns an edit that came out of the sort, or reads one that was too large to go in.
func (g *Graph) sortedEdit(from source, key, sorted []byte) ([]byte, error) {
	if len(sorted) > 0 {
		return sorted, nil
	}
	edit, _, err := g.Env.Trees.Open(from.root).Get(key)
	return edit, err
}

// net returns the effect of a row's edits, and whether each starts from what the one before left. The edits of the
// first undone sources are played backwards, last first.
func net(row []step, undone int) (c tree.Change, chained bool) {
	back := 0
	for back < len(row) && row[back].source < undone {
		back++
	}
	c, chained = row[0].Change, true
	for i := 1; i < len(row); i++ {
		left := row[i-1].New
		if i == back {
			left = row[0].Old // both directions start from the same state
		}
		chained = chained && SameRow(left, row[i].Old)
	}
	c.New = row[len(row)-1].New
	if back == len(row) {
		c.New = row[0].Old
	}
	if back > 0 {
		c.Old = row[back-1].New
	}
	return c, chained
}

// netChanges returns the net changes of undoing the first undone sources and then applying the rest.
func (g *Graph) netChanges(sources []source, undone int) tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		for row, err := range g.steps(sources) {
			if err != nil {
				yield(tree.Change{}, err)
				return
			}
			c, chained := net(row, undone)
			if !chained {
				yield(tree.Change{}, fmt.Errorf("%w: the edits of row %.40x don't follow from each other", chunk.ErrCorrupt, c.Key))
				return
			}
			if !SameRow(c.Old, c.New) && !yield(c, nil) {
				return
			}
		}
	}
}
