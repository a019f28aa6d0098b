package model

import (
	"slices"
	"strings"
)

// An Answer is a conflict row, and what someone said to it.
type Answer struct {
	// Rows are those that it was about, and Only the one column of them, if it named one. Unless it was about one cell, it
	// may also reach rows that share keys or references with them. Those may come or go whole, or get another key or parent.
	Rows []string
	Only string

	// Column is set if it was about one cell. Shown then has the values or sightings that it showed for either side or
	// the base, and Chosen those that the answer asked for.
	Column        string
	Shown, Chosen []string
	// ShowedEmpty says that ours or theirs had NULL in that cell.
	ShowedEmpty bool
	// StillHeld has what ours lacked only because it waits on another branch of the same review, which may yet bring it.
	StillHeld []string

	// Otherwise Took has the tables of the side that was taken, and Before those just before the answer. Chosen has the values
	// that it showed for that side. Of the base only those are known, and Took is empty.
	Took   []Version
	Before Version
	// Source names its branch. A review of many takes those in order of name, and shows only the state after the last.
	Source string
	// earlier and later are the other answers in its merge.
	earlier, later []Answer
	// Removes has the rows that it showed for one side only, if it took the other.
	Removes []string
	// Copies has the rows of a tangle that a query has copied, and those of a table that clashes whole. Turning one side's
	// copy down ends what was written in it.
	Copies []string
	// Tangled says that the product chose which rows to show together. That is no reason for any of them to change.
	Tangled bool
	// OnlyInCopies is for a delete conflict whose taken side lacks the copy that a query has since made of the row. It has the
	// values that were never committed under that side's ID. Whoever deleted the copy deleted another row, and is not overruled.
	OnlyInCopies []Fact
	// Declines has the rows that a tangle showed only for the side that was not taken, and that the base lacks.
	Declines []string
	// Unheard has the rows in which a side has work that the other had not seen, though the events don't show that. A file follows
	// an earlier import, and has seen none of the edits by hand in that commit. And a UUID that a new column drew is no fact.
	Unheard []string
	// Orphan says that it was about a row whose parent is gone.
	Orphan bool
	// Both says that it asked for each side's row, under any key, and so for no loss.
	Both bool
	// TurnsDown says that it left some work out, without choosing anything in its place.
	TurnsDown bool
	// DoesWithout says that it turned down a drop, and that its conflict row said that the work which went with that stays gone.
	// So it does if a rule held that drop.
	DoesWithout bool
	// Accepts says that it let in work which a rule held. That may overrule a decision, but nobody's edit.
	Accepts bool

	// Disputed has what the sides disagreed on, and Accepted what it let in from work that a rule held.
	Disputed, Accepted []Fact
}

// Decide judges the tables after some answers, which began with ours. It returns the faults that none of them asked for,
// and the decision, which has made true or false whatever they did ask for. at includes the sides that were merged.
func (m *Model) Decide(at Viewpoint, ours, got Version, answers []Answer) (decision Events, faults []Fault) {
	had, has := m.plainAll(ours.facts), m.plainAll(got.facts)
	var all Answer
	for _, a := range answers {
		all.Rows = append(all.Rows, a.Rows...)
		all.Disputed = append(all.Disputed, a.Disputed...)
		all.Accepted = append(all.Accepted, a.Accepted...)
	}
	rules := map[Fact]bool{}
	parents := m.parentsBroughtBack(all.Disputed, ours, got)
	overturned := func(f Fact) bool { return had[f] != has[f] && m.isAtStake(f, all.Disputed, parents) }
	says, faults := m.overrule(at, got, overturned, func(f Fault) (asked bool) {
		for i, a := range answers {
			a.earlier = answers[:i]
			a.later = answers[i+1:]
			if !m.asks(at.Seen, a, f, got) {
				continue
			}
			asked = true
			if !a.TurnsDown || m.isTurnedDown(f) {
				rules[f.Fact] = has[f.Fact]
			}
		}
		return asked
	})
	faults = slices.Concat(faults, m.bereaved(at, got, answers, says), m.unreturned(at, got, answers, says))
	for f, r := range m.records(at.Seen) {
		if m.takesAStand(all, f, r, had[f], has[f]) {
			rules[f] = has[f]
		}
		onlyWaits := r.latest.no != 0 && r.latest.no&^m.PutBack(at, f.Row) == 0
		if m.isAmong(all.Disputed, f) && (had[f] || onlyWaits) && !has[f] {
			says[f] = false // work that still waits may have said so too, and may yet be turned down
		}
	}
	m.settleRecounts(at.Seen, func(f Fact) bool { return m.isAboutCountOf(answers, f.Row) })
	decision = m.decision(Decision, m.showing(at, parents), says, rules)
	m.events[len(m.events)-1].answers = answers
	return decision, faults
}

// parentsBroughtBack returns the rows that ours lacked, and that are there as the parents of disputed children.
func (m *Model) parentsBroughtBack(disputed []Fact, ours, got Version) (parents []string) {
	for _, f := range disputed {
		if f.Column == Parent && m.Has(got, f) && !m.hasRow(ours, f.Value) {
			parents = append(parents, f.Value)
		}
	}
	return parents
}

func (m *Model) isAtStake(f Fact, disputed []Fact, parents []string) bool {
	return m.isAmong(disputed, f) || m.isOneOf(parents, f.Row)
}

// takesAStand reports whether an answer has decided a fact, which was true or false before it and is so now.
func (m *Model) takesAStand(a Answer, f Fact, r record, was, is bool) bool {
	thinksAgain := was != is && r.decided.of(was) != 0 && slices.Contains(a.Rows, f.Row)
	return thinksAgain || m.isAmong(a.Disputed, f) || is && m.isAmong(a.Accepted, f)
}

// Reject is Decide for a commit that turns all of a branch down.
func (m *Model) Reject(at Viewpoint, got Version, branch Waiting) (rejection Events, faults []Fault) {
	rules := map[Fact]bool{}
	overturned := func(Fact) bool { return false } // it changes no table
	says, faults := m.overrule(at, got, overturned, func(f Fault) bool {
		asked := f.Harm == Overruled || m.waits(Viewpoint{Waiting: []Waiting{branch}}, f)
		if asked && m.isTurnedDown(f) {
			rules[f.Fact] = m.Has(got, f.Fact)
		}
		return asked
	})
	m.settleRecounts(branch.Work, func(Fact) bool { return true })
	return m.decision(Rejection, at, says, rules), faults
}

func (m *Model) decision(kind Kind, at Viewpoint, says, rules map[Fact]bool) Events {
	bit := m.Record(kind, at, says)
	m.events[len(m.events)-1].rules = rules
	return bit
}

// isTurnedDown reports whether leaving work out takes a stand on a fault's fact. It does on what that work alone has
// brought, and on a row that it deleted, but not on the values that stay in their place.
func (m *Model) isTurnedDown(f Fault) bool {
	isExistence := f.Fact.Column == Name && !m.isJoined(f.Fact.Row) // a joined row may go on under its other name
	if passes(f.Fact.Column) || f.Harm == Back && !isExistence {
		return false
	}
	return !m.Repeated(f.Fact.Column, f.Fact.Value, f.Harm != Back)
}

// overrule sorts a version's faults into what a decision has said, and what is wrong. What still waits is neither, unless
// ours showed that work, and the decision has overturned it.
func (m *Model) overrule(at Viewpoint, got Version, overturned func(Fact) bool, asked func(Fault) bool) (says map[Fact]bool, faults []Fault) {
	putBack := m.putBack(at.Waiting)
	says = map[Fact]bool{}
	for _, f := range m.faults(at.Seen, got) {
		switch waits := m.waits(at, f); {
		case waits && f.by&^putBack[f.Fact.Row] == 0 && m.wasPutBack(at, f.Fact) && !overturned(f.Fact):
		case asked(f):
			says[f.Fact] = m.Has(got, f.Fact)
		case !waits:
			faults = append(faults, f)
		}
	}
	return says, faults
}

// asks reports whether an answer accounts for a fault of the tables that it has left.
func (m *Model) asks(seen Events, a Answer, f Fault, got Version) bool {
	switch {
	case f.Harm == Doubled || f.Harm == Miscounted:
		return false
	case a.Column != "":
		return f.Fact.Column == a.Column && m.cellAsks(a, f, m.Has(got, f.Fact))
	case !m.reaches(a, f.Fact, got):
		return false
	case a.Tangled && m.isBystander(seen, a, f.Fact.Row):
		return false
	case a.Accepts && f.by&m.ofKind(Edit) != 0:
		return false
	default:
		return m.rowAsks(seen, a, f, got)
	}
}

// reaches reports whether a fact is at the place of a conflict row.
func (m *Model) reaches(a Answer, f Fact, got Version) bool {
	if m.isOneOf(a.Rows, f.Row) && (a.Only == "" || f.Column == a.Only || f.Defined() == a.Only) {
		return true
	}
	comesOrGoes := m.wasAbsent(a, f.Row) || !m.hasRow(got, f.Row)
	return (comesOrGoes || passes(f.Column)) && m.Tangle(a.Rows)[f.Row]
}

// wasAbsent reports whether an answer may have found a row missing. It can't have if an earlier answer had brought that
// back, unless that one was for a later branch.
func (m *Model) wasAbsent(a Answer, row string) bool {
	lacked := func(other Answer) bool { return !m.hasRow(other.Before, row) }
	broughtBack := func(other Answer) bool {
		return lacked(other) && m.tookRow(other, row) && other.Source <= a.Source
	}
	removes := func(other Answer) bool { return m.isOneOf(other.Removes, row) }
	if lacked(a) || slices.ContainsFunc(a.later, lacked) {
		return true
	}
	wasGone := slices.ContainsFunc(a.earlier, lacked) || slices.ContainsFunc(a.earlier, removes)
	return wasGone && !slices.ContainsFunc(a.earlier, broughtBack)
}

func (m *Model) rowAsks(seen Events, a Answer, f Fault, got Version) bool {
	truth := m.Has(got, f.Fact)
	switch {
	case f.Harm == Picked, f.Harm == Lost && m.isOneOf(a.Removes, f.Fact.Row):
		return true
	case m.wasDeletedForItself(a, f):
		return false
	case a.Both:
		return f.Fact.Column == Key || f.Harm == Back
	case len(a.Took) == 0:
		return f.Harm != Strayed && m.suitsBase(a, f.Fact, truth)
	case f.Harm == Back && m.givesBack(a, f), f.Harm == Lost && m.yieldsToOriginal(a, f.Fact, got):
		return true
	case f.Harm == Back && m.wasDropped(seen, f.Fact.Column) && m.isTakenWhole(a, f.Fact):
		return true // though the side that had the row lacks this column
	default:
		return f.Harm == Overruled || slices.ContainsFunc(a.Took, func(v Version) bool { return m.Has(v, f.Fact) == truth })
	}
}

// isTakenWhole reports whether a fact's row has come back, or was shown with that value on the side that was taken.
func (m *Model) isTakenWhole(a Answer, f Fact) bool {
	return m.wasAbsent(a, f.Row) || slices.Contains(a.Chosen, f.Value)
}

// suitsBase reports whether a fact is true or false as in the base, as far as a conflict row has shown that.
func (m *Model) suitsBase(a Answer, f Fact, truth bool) bool {
	_, isNull := f.nullIn()
	isShown := len(a.Chosen) > 0 && m.isOneOf(a.Rows, f.Row) && !passes(f.Column) && !isNull
	return !isShown || slices.Contains(a.Chosen, f.Value) == truth
}

func (m *Model) cellAsks(a Answer, f Fault, truth bool) bool {
	if f.Harm == Overruled || f.Harm == Picked {
		return m.isOneOf(a.Rows, f.Fact.Row)
	}
	shown := slices.Contains(slices.Concat(a.Shown, a.Chosen), f.Fact.Value)
	isWanted := slices.Contains(a.Chosen, f.Fact.Value) == truth || truth && slices.Contains(a.StillHeld, f.Fact.Value)
	return shown && isWanted && !m.misplaced(f)
}

// misplaced reports whether a fault's value was first written in another row.
func (m *Model) misplaced(f Fault) bool {
	for other := range m.records(^Events(0)) {
		if other.Column == f.Fact.Column && other.Value == f.Fact.Value {
			return other.Row != f.Fact.Row
		}
	}
	return false
}

// isAmong reports whether a fact is one of some, of which those without a row stand for any row's.
func (m *Model) isAmong(facts []Fact, f Fact) bool {
	return slices.ContainsFunc(facts, func(d Fact) bool {
		return d.Row == "" && d.Column == f.Column && d.Value == f.Value || m.plain(d) == f
	})
}

// Tangle returns some rows with all that have ever shared a key or a code with them, or been their parent or child.
func (m *Model) Tangle(rows []string) map[string]bool {
	holders := map[Fact][]string{}
	for f := range m.records(^Events(0)) {
		switch f.Column {
		case Parent:
			holders[f] = []string{f.Row, f.Value}
		case Key, Code:
			value := Fact{f.Row[:1], f.Column, strings.ToLower(f.Value)} // a name starts with its table's letter
			holders[value] = append(holders[value], f.Row)
		}
	}
	tangle := map[string]bool{}
	for _, row := range rows {
		tangle[m.row(row)] = true
	}
	for size := -1; size != len(tangle); {
		size = len(tangle)
		for _, group := range holders {
			if slices.ContainsFunc(group, func(row string) bool { return tangle[row] }) {
				for _, row := range group {
					tangle[row] = true
				}
			}
		}
	}
	return tangle
}
