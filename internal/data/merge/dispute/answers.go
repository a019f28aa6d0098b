package dispute

import (
	"context"
	"slices"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// A spot is a row under one of its keys or, with an empty key, the definition of a table or view.
type spot struct{ name, key string }

func (p Place) spots() []spot {
	spots := slices.Repeat([]spot{{name: table.Fold(p.Name)}}, max(len(p.Keys), 1))
	for i, key := range p.Keys {
		spots[i].key = string(key)
	}
	return spots
}

// meets reports whether two answers at one spot are both writes to one thing. Two that settle a definition alike are
// not, since to clash there is to clash over all of its table.
func (p Place) meets(other Place) bool {
	if p.Keys != nil {
		return p.Column < 0 || other.Column < 0 || p.Column == other.Column
	}
	own, others := p.Answer.Get("column_name"), other.Answer.Get("column_name")
	return (own.IsNull() || others.IsNull() || own.Equal(others)) && !p.Answer.Get("result").Equal(other.Answer.Get("result"))
}

func (p Place) keepsRow() bool {
	r := p.Answer
	return r.Fate() == record.Revived || rowops.TextOf(r.Get("kind")) == record.Cell.String() || !r.Get("result").IsNull()
}

// markAnswers marks whatever both sides have given an answer about.
func (m Merge) markAnswers(ctx context.Context) error {
	decides := func(c *history.Commit) bool { return !c.Resolutions.IsZero() || c.WaitsForReview() }
	if len(m.Open) == 0 && !slices.ContainsFunc(m.Commits[record.Ours], decides) {
		return nil
	}
	theirs, err := m.answersIn(m.Commits[record.Theirs], nil)
	if len(theirs) == 0 || err != nil {
		return err
	}
	ours, err := m.answersIn(m.Commits[record.Ours], m.Open)
	if err != nil {
		return err
	}
	doubts := slices.Concat(underWholeTables(ours, theirs), underWholeTables(theirs, ours))
	var agreed []bases.Doubt
	for at, answers := range theirs {
		for _, a := range answers {
			for _, b := range ours[at] {
				if d, meets, err := m.meeting(a, b); err != nil {
					return err
				} else if d.Becomes != nil {
					agreed = append(agreed, d)
				} else if meets {
					doubts = append(doubts, d)
				}
			}
		}
	}
	for _, d := range append(agreed, doubts...) { // two other answers may differ where these agree
		if err := m.Marker.Mark(ctx, d); err != nil {
			return err
		}
	}
	return nil
}

// underWholeTables returns the rows that one side answered about, in the tables that the other answered about as a whole.
func underWholeTables(own, other map[spot][]Place) (doubts []bases.Doubt) {
	isWhole := func(p Place) bool { return p.Answer.Get("column_name").IsNull() }
	for at, answers := range own {
		if at.key != "" && slices.ContainsFunc(other[spot{name: at.name}], isWhole) {
			for _, a := range answers {
				doubts = append(doubts, a.Doubt)
			}
		}
	}
	return doubts
}

// meeting returns what two answers at one spot are both about. If they agree on a cell, the base gets its value, so that
// what either side has done since is the only change. But equal counts may hold different people's work, so for that one
// of the two must have decided about nothing but what both have.
func (m Merge) meeting(a, b Place) (d bases.Doubt, meets bool, err error) {
	d = a.Doubt
	d.Keys = slices.Concat(a.Keys, b.Keys)
	d.Column = max(a.Column, b.Column)
	d.Existence = a.keepsRow() != b.keepsRow()
	result := a.Answer.Get("result")
	if !a.meets(b) || d.Existence || !result.Equal(b.Answer.Get("result")) {
		return d, a.meets(b), nil
	}
	d.Unless = result.Equal
	for _, p := range [...]Place{a, b} {
		if p.Commit == nil || p.Column < 0 || p.Answer.Amended || p.Answer.IsConsequence() {
			continue
		}
		if common, err := m.hasOnlyCommonWork(p.Commit); common || err != nil {
			d.Becomes = &result
			return d, true, err
		}
	}
	return d, !a.Answer.IsConsequence() || !b.Answer.IsConsequence(), nil
}

func (m Merge) hasOnlyCommonWork(c *history.Commit) (bool, error) {
	for _, h := range c.Parents {
		if parent, err := m.Common.Find(h); parent == nil {
			return false, err
		}
	}
	return true, nil
}

// answersIn returns the answers that one side gave, in commits and since, in the terms of the base. It leaves out those
// to rules, which take work in or out.
func (m Merge) answersIn(commits []*history.Commit, open []record.Resolution) (map[spot][]Place, error) {
	catalog, err := m.Base.Catalog(m.Graph)
	if err != nil {
		return nil, err
	}
	toBase := rowops.NewConverters(catalog)
	answers := map[spot][]Place{}
	add := func(p Place) {
		var ok bool
		if p.Doubt, ok = p.In(toBase); ok && !p.Answer.IsOverRule() {
			for _, at := range p.spots() {
				answers[at] = append(answers[at], p)
			}
		}
	}
	for _, r := range open {
		add(placeOf(r, nil, m.Catalog.Table(rowops.TextOf(r.Get("table_name")))))
	}
	for _, c := range commits {
		deciders, err := m.decidersOf(c)
		if err != nil {
			return nil, err
		}
		for p, err := range Places(m.Graph, deciders...) {
			if err != nil {
				return nil, err
			}
			add(p)
		}
	}
	return answers, nil
}
