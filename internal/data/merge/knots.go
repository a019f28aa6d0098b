package merge

import (
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/dispute"
	"tabletrail/internal/data/merge/rowops"
)

func hasKnots(c *history.Commit) bool { return len(c.Fields.Tagged(history.TagKnots)) > 0 }

// findKnots gives each table the keys of the tangles that a side has settled since the base.
func (s *step) findKnots(side Side) error {
	knots, err := s.knotsOf(side)
	if len(knots) == 0 || err != nil {
		return err
	}
	toMerged := rowops.NewConverters(s.merged.Catalog())
	for _, knot := range knots {
		d, ok := knot.In(toMerged)
		if !ok || toMerged.From(knot.Table) == nil {
			continue
		}
		idle, err := knot.IsIdle(s.graph, s.graph.Ancestry(s.bases...))
		if err != nil {
			return err
		}
		if !idle {
			t := s.planOf(d.Table).moves
			t.Knots[side] = append(t.Knots[side], d.Keys)
		}
	}
	return nil
}

// knotsOf returns the knots of a side's commits.
func (s *step) knotsOf(side Side) (knots []dispute.Place, err error) {
	commits, err := s.commitsOf(side, history.Tagged(history.TagKnots))
	if err != nil {
		return nil, err
	}
	for _, c := range commits {
		if !hasKnots(c) {
			continue
		}
		for knot, err := range dispute.Knots(s.graph, c) {
			if err != nil {
				return nil, err
			}
			knots = append(knots, knot)
		}
	}
	return knots, nil
}
