package split

import (
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A row that a query made may stand for any that its table lost. If only one of the two landed, the shared branch would
// have that row twice, or not at all. So they wait together, with all the table's changes.

// findUnmarkedRefills notes the tables in which any changed row may be such a one, given the commits that people made.
// A restore or a revert from before format 5 may not tell which row went to which key.
func (s *selection) findUnmarkedRefills(work []*history.Commit) {
	for _, p := range s.parts {
		p.shuffled = slices.ContainsFunc(work, func(c *history.Commit) bool {
			return !c.KeepsIDs() && (c.Fields.Refilled(p.Layout().ID) || c.Fields.WentBack() && len(p.moves) > 0)
		})
	}
}

// followRefill picks a table once such a row waits.
func (s *selection) followRefill(p *part) (err error) {
	if p.whole != "" || !p.holdsAny() {
		return nil
	}
	tied := p.shuffled
	if !tied {
		tied, err = anyChange(p.heldChanges(), func(c tree.Change) bool { return leavesKey(c) || isByQuery(c) })
		if tied {
			tied, err = isRefill(p.tyingChanges())
		}
	}
	if tied {
		s.holdTables([]*part{p}, "its table was filled again, and it may stand for a row that waits")
	}
	return err
}

// isRefill reports whether some changes end a row, and add or end one that a query made.
func isRefill(changes tree.Changes) (bool, error) {
	ends, byQuery := false, false
	for c, err := range table.DiffByID(changes) {
		if err != nil {
			return false, err
		}
		ends = ends || c.New == nil
		byQuery = byQuery || (c.Old == nil || c.New == nil) && c.ID().ByQuery()
		if ends && byQuery {
			return true, nil
		}
	}
	return false, nil
}

// leavesKey reports whether a change ends the row that had its key, or moves that away.
func leavesKey(c tree.Change) bool { return c.Old != nil && !table.SameID(c.Old, c.New) }

// isByQuery reports whether a change brings a row that a query made to its key.
func isByQuery(c tree.Change) bool {
	return c.New != nil && !table.SameID(c.Old, c.New) && table.IDOf(c.Key, c.New).ByQuery()
}

func anyChange(changes tree.Changes, wanted func(tree.Change) bool) (bool, error) {
	for c, err := range changes {
		if err != nil || wanted(c) {
			return err == nil, err
		}
	}
	return false, nil
}
