package merge

import (
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/dispute"
	"tabletrail/internal/data/table"
)

// A merge's moves start from one parent. If the base came in by another, and has the answer to a tangle, the route from it
// goes back behind that answer and loses the tangle's rows. But a merge that nobody had a hand in only repeats others'
// moves. So if none of a side's own commits has moved a row of the table, each row is where the base has it.

// skipIdleMoves takes each such table off a side's route.
func (s *step) skipIdleMoves(side Side) error {
	route := s.routes[side]
	if len(s.bases) != 1 || route.IsEmpty() || route.Turn() == nil || side == Ours && s.handled {
		return nil
	}
	tables, err := s.knottedSince(route.Turn())
	if len(tables) == 0 || err != nil {
		return err
	}
	commits, err := s.commitsOf(side, mayReshape().Or(history.Deciding()))
	for _, l := range tables {
		moved := false
		for i := 0; i < len(commits) && !moved && err == nil; i++ {
			moved, err = s.mayMoveRows(commits[i], l)
		}
		if !moved {
			route.Skip(l)
		}
	}
	return err
}

// knottedSince returns the tables in which the base has answers to tangles that a commit lacks.
func (s *step) knottedSince(c *history.Commit) (tables []*table.Layout, err error) {
	if c.Hash == s.bases[0].Hash {
		return nil, nil
	}
	answers, err := s.graph.Ancestry(c).MissingOf(history.Tagged(history.TagKnots), s.bases[0])
	if err != nil {
		return nil, err
	}
	for knot, err := range dispute.Knots(s.graph, answers...) {
		if err != nil {
			return nil, err
		}
		if knot.Table != nil && !slices.ContainsFunc(tables, func(l *table.Layout) bool { return l.ID == knot.Table.ID }) {
			tables = append(tables, knot.Table)
		}
	}
	return tables, nil
}

// mayMoveRows reports whether a commit itself may have moved or replaced a row of a table. If the table's key has a
// reference, its rows follow their parents, even in a merge.
func (s *step) mayMoveRows(c *history.Commit, l *table.Layout) (bool, error) {
	catalog, err := s.graph.Catalog(c)
	if err != nil {
		return false, err
	}
	own := history.RefTo(l).In(catalog)
	follows := func(link *table.Link) bool {
		return link.Child == own && slices.ContainsFunc(link.ChildColumns, own.InKey)
	}
	switch {
	case own == nil || own.KeySpace() != l.KeySpace() || c.Holding() != nil || c.TurnsDown() || slices.ContainsFunc(catalog.Links(), follows):
		return true, nil
	case len(c.Parents) > 1 && c.Resolutions.IsZero() && !c.IsChosen():
		return false, nil
	}
	return s.movesOrDecidesRows(c, l)
}

// movesOrDecidesRows reports whether a commit has moves in a table, or an answer about more than a cell of it.
func (s *step) movesOrDecidesRows(c *history.Commit, l *table.Layout) (bool, error) {
	for p, err := range dispute.Places(s.graph, c) {
		if err != nil || p.Table == nil || p.Table.ID == l.ID && p.Column < 0 {
			return true, err
		}
	}
	spaces, err := s.graph.Env.MovedSpaces(c.Fields.Moves())
	return slices.Contains(spaces, l.KeySpace()), err
}
