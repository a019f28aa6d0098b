package dispute

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
)

// A spot is a row under one of its keys or, with an empty key, the definition of a table or view.
type spot struct {
	name, key string
	// unplaced stands for the rows whose keys can't be told in the base, since their table has had another key since.
	unplaced bool
}

// answers are those of one side.
type answers map[spot][]Place

func (p Place) spots() []spot {
	spots := slices.Repeat([]spot{{name: table.Fold(p.Name)}}, max(len(p.Keys), 1))
	for i, key := range p.Keys {
		spots[i].key = string(key)
	}
	return spots
}

// cover reports whether any of the answers is about a place, or about its whole table.
func (all answers) cover(d bases.Doubt) bool {
	return all[spot{name: table.Fold(d.Name)}] != nil || all[unplacedIn(d.Name)] != nil || slices.ContainsFunc(Place{Doubt: d}.spots(), func(at spot) bool { return all[at] != nil })
}

// coverWhole reports whether any of the answers is about all of a place's table or row.
func (all answers) coverWhole(d bases.Doubt) bool {
	tookTable := func(p Place) bool { return p.Answer.IsOverWholeTable() }
	settledRow := func(at spot) bool {
		return slices.ContainsFunc(all[at], func(p Place) bool { return p.Column < 0 })
	}
	return slices.ContainsFunc(all[spot{name: table.Fold(d.Name)}], tookTable) ||
		d.Keys != nil && slices.ContainsFunc(append(Place{Doubt: d}.spots(), unplacedIn(d.Name)), settledRow)
}

// meets reports whether two answers at one spot are both writes to one thing. Two that settle a definition alike are
// not. But answers that take a table whole settle its rows too, and those may differ if they were about different work.
func (p Place) meets(other Place) bool {
	if p.Keys != nil {
		return p.Column < 0 || other.Column < 0 || p.Column == other.Column
	}
	if p.Answer.IsOverRule() || other.Answer.IsOverRule() || p.isBeside(other) {
		return false
	}
	own, others := p.Answer.Get("column_name"), other.Answer.Get("column_name")
	if own.IsNull() && others.IsNull() && p.Answer.TheirCommit != other.Answer.TheirCommit {
		return true
	}
	oneColumn := own.Equal(others) || p.Answer.Object != "" && p.Answer.Object == other.Answer.Object
	return (own.IsNull() || others.IsNull() || oneColumn) && !p.Answer.Get("result").Equal(other.Answer.Get("result"))
}

// isBeside reports whether one of two answers is about a column, and the other about its table's name or constraints.
func (p Place) isBeside(other Place) bool {
	return p.Parts != nil && other.Parts != nil && (p.Parts[0].Column == nil) != (other.Parts[0].Column == nil)
}

// under returns the doubt about an answer's place, given another answer that covers its table.
func (p Place) under(other Place) bases.Doubt {
	d := p.Doubt
	d.Existence = !other.Answer.IsOverRule() // the table that was taken may have a row that the answer removed
	if other.Answer.IsOverWholeTable() {
		d.Parts = nil
	}
	return d
}

// leavesOutDefinition reports whether an answer took a table whole, or turned down what theirs made of a definition.
func (p Place) leavesOutDefinition() bool {
	return p.Answer.IsOverWholeTable() || p.Answer.Object != "" && rowops.TextOf(p.Answer.Get("take")) != record.Theirs.String()
}

// settlesCell reports whether an answer gave one cell the value that its commit has.
func (p Place) settlesCell() bool {
	return p.Column >= 0 && !p.Answer.Amended && !p.Answer.IsConsequence()
}

// isOverFilesCount reports whether an answer was about a count in a file. That is work which no other side has.
func (p Place) isOverFilesCount() bool {
	tookFile := p.Commit.Fields.HasImports() || len(p.Commit.Fields.Tagged(history.TagLinked)) > 0
	return tookFile && p.Column >= 0 && p.Table.Columns[p.Column].Type.Kind == value.KindCounter
}

// hasSidesOf reports whether two answers chose between the same two values.
func (p Place) hasSidesOf(other Place) bool {
	has := func(side, otherSide string) bool { return p.Answer.Get(side).Equal(other.Answer.Get(otherSide)) }
	return has("ours", "ours") && has("theirs", "theirs") || has("ours", "theirs") && has("theirs", "ours")
}

// rowAt returns the doubt whether the table has a row with a key, and which.
func (p Place) rowAt(key []byte) bases.Doubt {
	return bases.Doubt{Name: p.Name, Table: p.Table, Keys: [][]byte{key}, Column: -1, Existence: true}
}

// keptBeside returns a doubt about each row of an answer that kept both, if the other answer took them for one.
func (p Place) keptBeside(other Place) (doubts []bases.Doubt) {
	keptBoth := func(p Place) bool { return rowops.TextOf(p.Answer.Get("take")) == "both" }
	for i := 0; i < len(p.Keys) && keptBoth(p) && !keptBoth(other); i++ {
		doubts = append(doubts, p.rowAt(p.Keys[i]))
	}
	return doubts
}

func (p Place) turnsDown() bool {
	return p.Answer.IsOverRule() && rowops.TextOf(p.Answer.Get("take")) != record.Theirs.String()
}

func (p Place) keepsRow() bool {
	r := p.Answer
	return r.Fate() == record.Revived || rowops.TextOf(r.Get("kind")) == record.Cell.String() || !r.Get("result").IsNull()
}

// markAnswers marks whatever both sides have given an answer about.
func (m Merge) markAnswers(ctx context.Context) error {
	decides := func(c *history.Commit) bool { return !c.Resolutions.IsZero() || c.WaitsForReview() }
	if !slices.ContainsFunc(m.Commits[record.Ours], decides) {
		return nil
	}
	theirs, err := m.answersBy[record.Theirs]()
	if len(theirs) == 0 || err != nil {
		return err
	}
	ours, err := m.answersBy[record.Ours]()
	if err != nil {
		return err
	}
	ourBreaches, theirBreaches := ours.breaches(), theirs.breaches()
	return cmp.Or(
		m.markPairs(ctx, ours, theirs),
		m.markConstraints(ctx, ourBreaches, theirBreaches),
		m.markConstraints(ctx, theirBreaches, ourBreaches),
		m.markMoved(ctx, ours, theirs),
		m.markUnderTables(ctx, ours, theirs),
		m.markUnderTables(ctx, theirs, ours),
		m.markUnplaced(ctx, ours, theirs),
		m.markUnplaced(ctx, theirs, ours),
	)
}

// markPairs marks where two answers meet. Those that agree go first, since two others may differ in the same place.
func (m Merge) markPairs(ctx context.Context, ours, theirs answers) (err error) {
	var agreed, others []bases.Doubt
	common := map[chunk.Hash]bool{}
	for at, list := range theirs {
		for _, a := range list {
			for _, b := range ours[at] {
				if d, meets, err := m.meeting(a, b, at, common); err != nil {
					return err
				} else if d.Becomes != nil {
					agreed = append(agreed, d)
				} else if meets {
					others = append(append(others, d), slices.Concat(a.keptBeside(b), b.keptBeside(a))...)
				}
			}
		}
	}
	for _, d := range append(agreed, others...) {
		err = cmp.Or(err, m.Marker.Mark(ctx, d))
	}
	return err
}

// markUnderTables marks the rows that one side answered about, or the definition in which it alone left work out, if the other's answer
// about that table covers them.
func (m Merge) markUnderTables(ctx context.Context, own, other answers) error {
	for at, list := range own {
		for _, a := range list {
			others := other[spot{name: at.name}]
			if at.key == "" && (!a.leavesOutDefinition() || slices.ContainsFunc(others, Place.leavesOutDefinition)) {
				continue
			}
			for _, b := range others {
				covers, err := m.covers(ctx, b, a)
				if covers {
					err = m.Marker.Mark(ctx, a.under(b))
				}
				if err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// meeting returns what two answers at one spot are both about. If they agree on a cell, the base gets its value, so that
// what either side has done since is the only change. But equal counts may hold different people's work, so for that one
// of the two must have decided about nothing but what both have. common remembers that for each commit.
func (m Merge) meeting(a, b Place, at spot, common map[chunk.Hash]bool) (d bases.Doubt, meets bool, err error) {
	d = a.Doubt
	if at.key != "" && (a.Answer.IsOverTangle() || b.Answer.IsOverTangle()) { // which may leave any row under the key, or none
		return a.rowAt([]byte(at.key)), true, nil
	}
	d.Keys = slices.Concat(a.Keys, b.Keys)
	d.Column = max(a.Column, b.Column)
	d.Parts = nil
	if a.Parts != nil && b.Parts != nil {
		d.Parts = slices.Concat(a.Parts, b.Parts)
	}
	d.Existence = a.keepsRow() != b.keepsRow()
	if !a.meets(b) || d.Existence || a.Keys == nil || !a.Answer.Get("result").Equal(b.Answer.Get("result")) {
		return d, a.meets(b), nil
	}
	return m.agreement(d, a, b, common)
}

// agreement is meeting for two answers that gave the place of a doubt the same result.
func (m Merge) agreement(d bases.Doubt, a, b Place, common map[chunk.Hash]bool) (_ bases.Doubt, meets bool, err error) {
	if retaken, err := m.tookInLater(a, b); retaken || err != nil {
		return d, true, err
	}
	result := a.Answer.Get("result")
	d.Unless = result.Equal
	for _, p := range [...]Place{a, b} {
		if !a.hasSidesOf(b) || !p.settlesCell() || a.isOverFilesCount() || b.isOverFilesCount() {
			continue
		}
		only, err := remember(&common, p.Commit.Hash, func() (bool, error) { return m.hasOnlyCommonWork(p.Commit) })
		if only || err != nil {
			d.Becomes = &result
			return d, true, err
		}
	}
	return d, !a.Answer.IsConsequence() || !b.Answer.IsConsequence(), nil
}

// tookInLater reports whether one of two answers was given in a review of work that the other's side took in only after
// its own answer. What that work then wrote is no new word on the cell, since the review has decided about it.
func (m Merge) tookInLater(a, b Place) (bool, error) {
	for _, pair := range [...][2]Place{{a, b}, {b, a}} {
		review, other := pair[0], pair[1]
		if !review.Commit.IsChosen() {
			continue
		}
		work, err := m.Common.Find(review.Answer.TheirCommit)
		had := true
		if work != nil {
			had, err = remember(&m.Memory.descends, [2]chunk.Hash{other.Commit.Hash, work.Hash}, func() (bool, error) {
				return m.Graph.IsAncestor(work, other.Commit)
			})
		}
		if !had || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// hasOnlyCommonWork reports whether both sides have all that a decision was about. Work that has since been held back is in
// their history, and may yet be missing from a count.
func (m Merge) hasOnlyCommonWork(c *history.Commit) (bool, error) {
	for _, h := range c.Parents {
		if parent, err := m.Common.Find(h); parent == nil {
			return false, err
		}
	}
	decided := m.Graph.Ancestry(c)
	holds, errTheirs := decided.MissingOf(history.Tagged(history.TagHolding), m.Heads[record.Theirs])
	ours, err := m.Own(record.Ours, history.Tagged(history.TagHolding))
	if err := errors.Join(errTheirs, err); err != nil {
		return false, err
	}
	for _, hold := range history.Union(holds, ours) {
		backlog, err := m.Graph.WorkBehind(hold)
		held := false
		for i := 0; i < len(backlog) && !held && err == nil; i++ {
			held, err = decided.Contains(backlog[i])
		}
		if held || err != nil {
			return false, err
		}
	}
	return true, nil
}

// answersIn returns the answers that one side gave in some commits, in the terms of the base.
func (m Merge) answersIn(commits []*history.Commit) (answers, error) {
	catalog, err := m.Base.Catalog(m.Graph)
	if err != nil {
		return nil, err
	}
	all := answers{}
	for _, c := range commits {
		own, err := remember(&m.Memory.answers, [2]chunk.Hash{c.Hash, catalog.Hash()}, func() (answers, error) { return m.answersOf(c, catalog) })
		if err != nil {
			return nil, err
		}
		for at, list := range own {
			if all[at] == nil {
				all[at] = slices.Clip(list)
			} else {
				all[at] = append(all[at], list...)
			}
		}
	}
	return all, nil
}

// answersOf returns one commit's answers, in the terms of a catalog. It leaves out those that turn work down, which a
// commit of its own takes out, and those that are only edits.
func (m Merge) answersOf(c *history.Commit, catalog *table.Catalog) (answers, error) {
	deciders, err := m.decidersOf(c)
	if err != nil {
		return nil, err
	}
	converters := rowops.NewConverters(catalog)
	all := answers{}
	for p, err := range Places(m.Graph, deciders...) {
		if err != nil {
			return nil, err
		}
		if !p.turnsDown() && !p.isOnlyAnEdit() {
			all.add(p, converters)
		}
	}
	return all, nil
}
