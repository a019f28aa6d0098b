package conflict

import (
	"bytes"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// A conflict in a cell or over a constraint names its row by the merged key, which the writers may never have known.
// If the row has moved, they are found by its ID. A move writes only the key.
//
// Nor is a row that leaves its key deleted. Whoever deleted it, under whichever key, is found by its ID too.

// A movedRow is the row of such conflicts, with the key that they have for it.
type movedRow struct {
	id  table.RowID
	key []byte
}

func namesMergedRow(c *record.Conflict) bool { return c.InCell() || c.Kind.IsConstraint() }

// commitsOfMovedRows is commitsToRead, after it has filled in f.moved and f.followed. A row that is back under its first
// key shows no sign of its moves, so only the commits tell of those.
func (f *authorFinder) commitsOfMovedRows(merged merge.Result) (commits []sourcedCommit, sole map[int]string, err error) {
	if commits, sole, err = f.commitsToRead(merged); err != nil {
		return nil, nil, err
	}
	movers := slices.DeleteFunc(slices.Clone(commits), func(c sourcedCommit) bool { return !c.MovesRows() })
	if err := f.findMovedRows(movers); len(f.followed)+len(f.endedAt) == 0 || err != nil {
		return commits, sole, err
	}
	return f.commitsToRead(merged)
}

// mayHaveMoved reports whether any of some commits may have moved a row from a conflict's key, or to it.
func mayHaveMoved(movers []sourcedCommit, c *record.Conflict) bool {
	return slices.ContainsFunc(movers, func(mover sourcedCommit) bool {
		digests, listed := mover.Shifted(c.Table.ID)
		return !listed || slices.Contains(digests, history.KeyDigest(c.Key))
	})
}

func (f *authorFinder) findMovedRows(movers []sourcedCommit) error {
	for c, err := range f.conflicts.All(nil) {
		if err != nil {
			return err
		}
		if lacksRow(c, Ours) || lacksRow(c, Theirs) {
			f.noteIfMovedAndEnded(c, movers)
		}
		if !namesMergedRow(c) || !table.SameSchema(f.editor.Catalog().Table(c.Table.Name), c.Table) {
			continue
		}
		row, err := f.rowNamedBy(c)
		if err != nil {
			return err
		}
		place := string(record.RowPlace(c.Table.Name, c.Key))
		if row.Data != nil && !f.followed[place] && (row.ID().MovedFrom(c.Key) || mayHaveMoved(movers, c)) {
			f.followed[place] = true
			name := rowName{c.Table.ID, row.ID().First}
			f.moved[name] = append(f.moved[name], movedRow{row.ID(), bytes.Clone(c.Key)})
		}
	}
	return nil
}

// rowNamedBy returns the row of such a conflict, with its ID. A later source may have given it another key.
func (f *authorFinder) rowNamedBy(c *record.Conflict) (rowops.Row, error) {
	if c.Mark != nil {
		return rowops.Row{Key: c.Key, Data: table.WithID(c.Key, []byte{}, table.IDOf(nil, c.Mark))}, nil
	}
	return f.rowAt(c.Table, c.Key)
}

func (f *authorFinder) noteIfMovedAndEnded(c *record.Conflict, movers []sourcedCommit) {
	row := firstOf(c.Sides[Base], c.Sides[Ours], c.Sides[Theirs])
	if row.Data != nil && (row.ID().MovedFrom(c.Key) || mayHaveMoved(movers, c)) {
		f.endedAt[string(record.RowPlace(c.Table.Name, c.Key))] = true
		name := rowName{c.Table.ID, row.ID().First}
		f.ended[name] = append(f.ended[name], movedRow{row.ID(), bytes.Clone(c.Key)})
	}
}

func (f *authorFinder) isFoundByID(place []byte) bool {
	return f.followed[string(place)] || f.endedAt[string(place)]
}

// readMovedRows assigns the commit's author to the conflicts in those rows of a table that it changed.
func (f *authorFinder) readMovedRows(t table.TableDelta, to *table.Converter) error {
	for c, err := range table.DiffByID(rowops.Fitting(rowops.ConvertChanges(to, t.Rows))) {
		if err != nil {
			return err
		}
		sought, key := f.moved, c.NewKey
		if c.New == nil {
			sought, key = f.ended, c.OldKey
		}
		rows := sought[rowName{to.To.ID, c.ID().First}]
		at := slices.IndexFunc(rows, func(row movedRow) bool { return row.id.Is(c.ID()) })
		if at < 0 {
			continue
		}
		counts, err := f.part.has(f.graph.Env, t.To.Name, key)
		if counts {
			err = f.readMovedRow(to.To, rows[at].key, c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *authorFinder) readMovedRow(l *table.Layout, key []byte, c table.RowChange) error {
	if c.New == nil {
		return f.assign(record.RowPlace(l.Name, key), func(c *record.Conflict, side Side) (bool, bool) {
			return lacksRow(c, side), true
		})
	}
	var was *table.Row
	now := l.NewRow()
	err := now.Reset(c.NewKey, c.New)
	if c.Old != nil {
		was = l.NewRow()
		err = errors.Join(err, was.Reset(c.OldKey, c.Old))
	}
	if err != nil {
		return err
	}
	return f.assignRow(l, key, was, now, true)
}
