package counts

import (
	"iter"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// A row that comes back may have additions that still wait on another branch. No commit records which, so a count whose
// change the recorded additions don't explain can't be added up afterwards.

type tableRow struct {
	table table.ID
	key   string
}

// broughtBack reports whether an answer on this side has overruled a deletion of a cell's row.
func (s *side) broughtBack(cell Cell) (bool, error) {
	if s.revivedRows == nil {
		g := s.gained.book.graph
		rows := map[tableRow]bool{}
		work, err := g.WorkIn(s.Commits)
		for _, c := range work {
			if decides(c) && err == nil {
				err = addRevived(rows, g, c)
			}
		}
		if err != nil {
			return false, err
		}
		s.revivedRows = rows
	}
	return slices.ContainsFunc(cell.Rows[:], func(row *table.Row) bool {
		return row != nil && (s.revivedRows[tableRow{cell.Table.ID, string(row.Key())}] || s.revivedRows[tableRow{cell.Table.ID, row.ID().First}])
	}), nil
}

// addRevived adds the rows that a commit's answers brought back, under each key that its notes give them.
func addRevived(rows map[tableRow]bool, g *history.Graph, c *history.Commit) error {
	catalog, err := g.Catalog(c)
	if err != nil {
		return err
	}
	for _, notes := range [...]iter.Seq2[record.Resolution, error]{record.Resolutions(g, c), record.Consequences(g, c)} {
		for r, err := range notes {
			if err != nil {
				return err
			}
			at := catalog.Position(rowops.TextOf(r.Get("table_name")))
			if at < 0 || r.Fate() != record.Revived && !keepsDeletedRow(r, rowops.TextOf(r.Get("take"))) {
				continue
			}
			for _, key := range r.Keys {
				rows[tableRow{catalog.Tables[at].ID, string(key)}] = true
			}
		}
	}
	return nil
}
