package counts

import (
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/moves"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
)

// A commit records an addition under the key that the row had then. Another row may have that key by now.

// hasMoved reports whether a cell is in a row of the base that has had to do with a move: on the way to a side, or to any
// commit that adds. Such a commit may be older than a move that the base has.
func (c *Comparison) hasMoved(cell Cell) (bool, error) {
	base := cell.Rows[record.Base]
	if base == nil || cell.Moved {
		return base != nil, nil
	}
	if err := c.findAdders(); err != nil {
		return false, err
	}
	for stop := range c.adders {
		trail, err := stop.Trail(cell.Table)
		if err != nil {
			return false, err
		}
		if touched, err := trail.Touches(base.Key()); touched || err != nil {
			return touched, err
		}
	}
	return false, nil
}

// followAdditions is findAdditions for a row of the base that has had to do with moves.
func (c *Comparison) followAdditions(cell Cell, column *column, to *table.Converter) error {
	if err := c.findAdders(); err != nil {
		return err
	}
	enter := func(row *table.Row, numbers map[int]bool) error {
		key, err := keyIn(to, row)
		if key == nil || err != nil {
			return err
		}
		l := &c.locator
		before := len(l.past.single)
		err = column.addSomeTo(&l.past, key, numbers)
		if len(l.past.single) > before { // whatever left those additions out may know the row by that key too
			l.places = append(l.places, string(record.RowPlace(column.table.Name, key)))
		}
		return err
	}
	for stop, numbers := range c.adders {
		row, err := rowAt(stop, cell)
		if err == nil {
			err = enter(row, numbers)
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(
		enter(cell.Rows[record.Ours], map[int]bool{c.sides[record.Ours].factsNumber: true}),
		enter(cell.Rows[record.Theirs], map[int]bool{c.sides[record.Theirs].factsNumber: true}),
	)
}

// rowAt returns the base's row of a cell under the key that it has at a stop, or nil if another row has taken its place.
func rowAt(stop *moves.Stop, cell Cell) (*table.Row, error) {
	base := cell.Rows[record.Base]
	trail, err := stop.Trail(cell.Table)
	if err != nil {
		return nil, err
	}
	key, err := trail.Went(base.Key())
	if key == nil || err != nil {
		return nil, err
	}
	row := cell.Table.NewRow()
	return row, row.Reset(key, cell.Table.AppendCells(nil, base.AppendValues(nil)))
}

// findAdders lists, by their stops, the numbers of the commits that add on either side. Both must have been read.
func (c *Comparison) findAdders() error {
	if c.adders != nil {
		return nil
	}
	ours, theirs := c.sides[record.Ours], c.sides[record.Theirs]
	adders := map[*moves.Stop]map[int]bool{}
	seen := map[int]bool{}
	for commits := slices.Concat(ours.Commits, ours.Undone, theirs.Commits, theirs.Undone); len(commits) > 0; commits = commits[1:] {
		commit := commits[0]
		number, tells := c.book.numbers[commit.Hash]
		if !tells || seen[number] {
			continue
		}
		seen[number] = true
		commits = append(commits, c.book.backlogs[commit.Hash]...)
		if err := c.enterAdder(adders, commit, number); err != nil {
			return err
		}
	}
	c.adders = adders
	return nil
}

func (c *Comparison) enterAdder(adders map[*moves.Stop]map[int]bool, commit *history.Commit, number int) error {
	if !Recorded(commit.Fields) {
		return nil
	}
	stop, err := c.stops.Of(commit)
	if err != nil {
		return err
	}
	if adders[stop] == nil {
		adders[stop] = map[int]bool{}
	}
	adders[stop][number] = true
	return nil
}
