package merge

import (
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
)

// This file asks a side's commits which tables it has filled from which.

// copyingCommits returns a side's work that may have filled one table from another.
func (s *step) copyingCommits(side Side) ([]*history.Commit, error) {
	commits, err := s.commitsOf(side, history.Tagged(history.TagReadFrom, history.TagHolding))
	if err != nil {
		return nil, err
	}
	return s.graph.WorkIn(commits)
}

// copiesOf returns the tables that a side's queries have filled from one.
func (s *step) copiesOf(original table.ID, side Side) ([]table.ID, error) {
	commits, err := s.copyingCommits(side)
	facts := s.version(side).Facts.Tagged(history.TagReadFrom)
	for _, c := range commits {
		facts = append(facts, c.Fields.Tagged(history.TagReadFrom)...)
	}
	return facts.CopiesOf(original), err
}
