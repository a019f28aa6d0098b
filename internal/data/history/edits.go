package history

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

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
	old, rest, hasOld := readSide(edit)
	now, _, hasNew := readSide(rest)
	if !hasOld || !hasNew {
		return tree.Change{}, fmt.Errorf("%w: the edit of row %.40x is malformed", chunk.ErrCorrupt, key)
	}
	return tree.Change{Key: key, Old: old, New: now}, nil
}

// readSide reads what appendSide wrote, and reports whether that is whole.
func readSide(data []byte) (cells, rest []byte, ok bool) {
	size, n := binary.Uvarint(data)
	switch {
	case n <= 0 || size > uint64(len(data)-n)+1:
		return nil, nil, false
	case size == 0:
		return nil, data[n:], true
	}
	end := n + int(size) - 1
	return data[n:end], data[end:], true
}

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
		chained = chained && tree.SameValue(left, row[i].Old)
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

// chainedNet is net for edits that must follow from each other.
func chainedNet(row []step, undone int) (tree.Change, error) {
	c, chained := net(row, undone)
	if !chained {
		return c, fmt.Errorf("%w: the edits of row %.40x don't follow from each other", chunk.ErrCorrupt, c.Key)
	}
	return c, nil
}

// netChanges returns the net changes of undoing the first undone sources and then applying the rest.
func (g *Graph) netChanges(sources []source, undone int) tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		for row, err := range g.steps(sources) {
			var c tree.Change
			if err == nil {
				c, err = chainedNet(row, undone)
			}
			if err != nil {
				yield(tree.Change{}, err)
				return
			}
			if !tree.SameValue(c.Old, c.New) && !yield(c, nil) {
				return
			}
		}
	}
}

// EachStoredRow visits the rows that a commit itself holds for the wanted tables: both sides of each edit, and every row of a
// table that it has whole. Every row that any version has had is stored by some commit, though perhaps in other columns.
// It builds nothing. A row is valid until the next.
func (g *Graph) EachStoredRow(ctx context.Context, c *Commit, wanted func(*table.Layout) bool, visit func(l *table.Layout, row *table.Row, isOld bool)) error {
	if len(c.tables) == 0 {
		return nil
	}
	catalog, err := g.Catalog(c)
	for i := 0; i < len(c.tables) && err == nil; i++ {
		if t := c.tables[i]; t.position >= len(catalog.Tables) {
			err = fmt.Errorf("%w: commit %s changes a table that it lacks", chunk.ErrCorrupt, c.Hash.Short())
		} else if l := catalog.Tables[t.position]; wanted(l) {
			err = g.eachRowIn(ctx, l, t, visit)
		}
	}
	return err
}

func (g *Graph) eachRowIn(ctx context.Context, l *table.Layout, t TableChange, visit func(*table.Layout, *table.Row, bool)) (err error) {
	row, entries := l.NewRow(), g.Env.Trees.Open(t.Root).Cursor()
	for err == nil && entries.Next() {
		edit := tree.Change{Key: entries.Key(), New: entries.Value()}
		if !t.Whole {
			edit, err = DecodeEdit(edit.Key, edit.New)
		}
		for side, cells := range [...][]byte{edit.Old, edit.New} {
			if cells == nil || err != nil {
				continue
			}
			if err = row.Reset(edit.Key, cells); err == nil {
				visit(l, row, side == 0)
			}
		}
	}
	return cmp.Or(err, entries.Err(), ctx.Err())
}
