package dispute

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// Ben's 14 waits, and he then makes the cell 12, as the base has it. To a three-way merge nothing has happened there, and
// his older 14 would win unasked.

// A cell is a column of a row or, with no column, the row's existence.
type cell struct {
	table  table.ID
	key    string
	column table.ID
}

// cell returns the place of a write. That of a definition has only its name, in place of a key.
func (w write) cell() cell {
	if w.Keys == nil {
		return cell{key: table.Fold(w.Name)}
	}
	at := cell{table: w.Table.ID, key: string(w.Keys[0])}
	if w.Column >= 0 {
		at.column = w.Table.Columns[w.Column].ID
	}
	return at
}

// lastWords holds the last write of each cell of some rows.
type lastWords map[cell]write

// enter keeps a write. One that adds a row writes all of its cells.
func (last lastWords) enter(w write) error {
	w.Keys = [][]byte{bytes.Clone(w.Keys[0])}
	w.Cells = bytes.Clone(w.Cells)
	w.now = w.now.Clone()
	last[w.cell()] = w
	if w.Column >= 0 || w.now.IsNull() {
		return nil
	}
	row, err := rowops.Decode(w.Table, w.Keys[0], w.Cells)
	if row == nil {
		return err
	}
	w.Existence = false
	for _, w.Column = range rowops.CellColumns(w.Table) {
		w.now = row[w.Column].Clone()
		last[w.cell()] = w
	}
	return nil
}

// against returns the words that an older write would override. One that adds or deletes a row overrides any in it.
func (last lastWords) against(old write) (words []write) {
	overrides := []int{old.Column}
	if old.Column < 0 {
		overrides = append(overrides, rowops.CellColumns(old.Table)...)
	}
	for _, old.Column = range overrides {
		if w, found := last[old.cell()]; found {
			words = append(words, w)
		}
	}
	return words
}

// markLaterWords marks the places that a review writes, and in which some later commits of its authors leave what the base has.
func (m Merge) markLaterWords(ctx context.Context, held *Holdings, review *history.Commit, later []*history.Commit) error {
	last, err := m.lastWords(ctx, held, review, later)
	if len(last) == 0 || err != nil {
		return err
	}
	return m.eachChange(ctx, held.first, review, func(ctx context.Context, old write) error {
		if old.Keys == nil {
			return nil
		}
		for _, w := range last.against(old) {
			if err := m.markIfLikeBase(ctx, w); err != nil {
				return err
			}
		}
		return nil
	})
}

// lastWords returns the last thing that a review's authors have set in each cell of its rows, in some later commits.
func (m Merge) lastWords(ctx context.Context, held *Holdings, review *history.Commit, later []*history.Commit) (lastWords, error) {
	later = slices.DeleteFunc(later, func(c *history.Commit) bool { return len(c.Parents) != 1 || c.Holding() != nil })
	if len(later) == 0 {
		return nil, nil
	}
	authors, err := m.Graph.AuthorsIn([]*history.Commit{review})
	last := lastWords{}
	for i := 0; i < len(later) && err == nil; i++ {
		c := later[i]
		if !slices.ContainsFunc(authors, func(author string) bool { return history.AddressOf(author) == history.AddressOf(c.Author) }) {
			continue
		}
		err = m.eachWrite(ctx, c, func(ctx context.Context, w write) error {
			if waits, err := held.has(ctx, w.Doubt); !waits || w.Keys == nil {
				return err
			}
			if added, err := m.onlyAdded(c, w); added || err != nil {
				return err
			}
			return last.enter(w)
		})
	}
	return last, err
}

// onlyAdded reports whether a commit's write was an addition to a count, which says nothing against another.
func (m Merge) onlyAdded(c *history.Commit, w write) (bool, error) {
	if w.Column < 0 {
		return false, nil
	}
	return counts.AddedTo(m.Graph.Env, c.Fields, w.Table, w.Column, w.Keys[0])
}
