package merge

import (
	"slices"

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
	return s.recordsOfCopies(side, commits).CopiesOf(original), err
}

// everCopied reports whether either of two tables was filled from the other, by a side or before the base.
func (s *step) everCopied(a, b table.ID, side Side) (bool, error) {
	commits, err := s.copyingCommits(side)
	if err != nil {
		return false, err
	}
	bases := s.bases
	if bases == nil && s.base.Commit != nil {
		bases = []*history.Commit{s.base.Commit}
	}
	for c, err := range s.graph.LogOf(history.Tagged(history.TagReadFrom), bases...) {
		if err != nil {
			return false, err
		}
		commits = append(slices.Clip(commits), c)
	}
	facts := s.recordsOfCopies(side, commits)
	return slices.Contains(facts.CopiesOf(a), b) || slices.Contains(facts.CopiesOf(b), a), nil
}

// recordsOfCopies returns those of some commits, and of a side's work that is not committed.
func (s *step) recordsOfCopies(side Side, commits []*history.Commit) history.Fields {
	facts := s.version(side).Facts.Tagged(history.TagReadFrom)
	for _, c := range commits {
		facts = append(facts, c.Fields.Tagged(history.TagReadFrom)...)
	}
	return facts
}
