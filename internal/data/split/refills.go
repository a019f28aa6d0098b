package split

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/moves"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A row that a refill made (see moves.Refills) may stand for any that its table lost.
// If only one of the two landed, the shared branch would have that row twice, or not at all.
// So they wait together, with all the table's changes.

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
func (s *selection) followRefill(ctx context.Context, p *part) (err error) {
	if p.whole != "" || !p.holdsAny() {
		return nil
	}
	tied := p.shuffled
	if !tied {
		tied, err = anyChange(p.heldChanges(), func(c tree.Change) bool { return leavesKey(c) || isByQuery(c) })
		if tied {
			tied, err = s.isRefill(ctx, p)
		}
	}
	if tied {
		s.holdTables([]*part{p}, "its table was filled again, and it may stand for a row that waits")
	}
	return err
}

// isRefill reports whether the backlog ends a row of a table, and has a new one that may stand for it: a refill made that,
// or it has come back in place of a query's.
func (s *selection) isRefill(ctx context.Context, p *part) (bool, error) {
	commits := func(history.Filter) ([]*history.Commit, error) { return s.work, nil }
	refills, err := moves.FindRefills(ctx, s.graph, p.Layout(), p.tyingChanges(), commits)
	if err != nil {
		return false, err
	}
	inserted := map[uint32]bool{}
	for _, c := range s.work {
		for _, stem := range c.Fields.Stems() {
			inserted[stem] = true
		}
	}
	var ends, endsCopy, copies, revives bool
	for c, err := range table.DiffByID(p.tyingChanges()) {
		switch {
		case err != nil:
			return false, err
		case c.New == nil:
			ends = true
			endsCopy = endsCopy || c.ID().ByQuery()
		case c.Old == nil:
			copies = copies || refills.Made(c.ID())
			revives = revives || !inserted[c.ID().Birth.Stem()]
		}
		if ends && copies || endsCopy && revives {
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
