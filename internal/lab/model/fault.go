package model

import (
	"fmt"
	"slices"
)

// A Harm is a way in which the tables can be wrong.
type Harm string

// The harms.
const (
	Doubled    Harm = "doubled"    // a row, a value or a sighting is there twice
	Miscounted Harm = "miscounted" // a count holds a sighting twice, or less than never
	Lost       Harm = "lost"       // something is gone that nobody removed
	Back       Harm = "back"       // something is there that was removed
	Strayed    Harm = "strayed"    // a value is in a row, or a child under a parent, where nobody put it
	Summed     Harm = "summed"     // a sighting was added to a typed count, whose author may have included it
	Picked     Harm = "picked"     // one person emptied a cell and another wrote in it, and the value simply stands
	Overruled  Harm = "overruled"  // two decisions differ, and one of them was dropped
	TakenBack  Harm = "taken back" // a rejection removed what the shared branch had
	Unreturned Harm = "unreturned" // a deletion was overruled, and a value that it ended is still gone
	Halved     Harm = "halved"     // the deletion of a parent waits or was overruled, and what a foreign key's action made of it stands
)

// A Fault is one thing that is wrong with a version.
type Fault struct {
	Harm Harm
	Fact Fact
	// by is the events that the version contradicts.
	by Events
}

func (f Fault) String() string { return fmt.Sprintf("%s: %s", f.Harm, f.Fact) }

// Faults returns what is wrong with the tables of a copy, and remembers how they settle any draw.
func (m *Model) Faults(at Viewpoint, got Version) []Fault {
	if len(at.Waiting) == 0 {
		m.noteDraws(at.Seen, got)
	}
	return slices.DeleteFunc(m.faults(at.Seen, got), func(f Fault) bool { return m.waits(at, f) })
}

// faults is Faults without regard to work that waits.
func (m *Model) faults(seen Events, got Version) []Fault {
	if len(got.flaws) > 0 {
		return slices.Clone(got.flaws)
	}
	var faults []Fault
	has := m.plainAll(got.facts)
	records := m.records(seen)
	for _, f := range sortedFacts(has) {
		if records[f].latest == (words{}) {
			faults = append(faults, Fault{Harm: Strayed, Fact: f})
		}
	}
	for _, f := range sortedFacts(records) {
		r := records[f]
		r.decided = r.decided.without(m.overtakenIn(seen, f))
		if harm, by := m.against(f, r, has[f]); harm != "" && !m.lostADraw(seen, f, by) && !m.isMoot(seen, f, by, got) {
			faults = append(faults, Fault{Harm: harm, Fact: f, by: by})
		}
	}
	return slices.Concat(faults, m.summed(seen, got), m.overwritten(seen, records, has))
}

// isMoot reports whether a fact may be as it is, whatever some events said of it.
func (m *Model) isMoot(seen Events, f Fact, by Events, got Version) bool {
	gone := !m.hasRow(got, f.Row)
	_, isNull := f.nullIn()
	switch {
	case f.isTrait() && m.wasDropped(seen, f.Defined()):
		return true // a NULL, a type or a constraint goes with its column, and need not come back with it
	case isNull:
		return !m.hasPlace(got, f) || m.wasRemoved(seen, f.Row)
	case isDefinition(f) || f.Column == Keyed || m.isAmong(m.unwritten, f): // it goes with its table or its row, and need not come back with it
		return gone || m.wasRemoved(seen, f.Row)
	case gone: // a decision that keeps a column says nothing about which rows there are
		return by&m.ofKind(Edit) == 0 && m.wasDropped(seen, f.Column)
	case m.wentWithItsColumn(f, by, got): // nor does one that keeps a row say which columns there are
		return true
	default: // a row that was joined with another may have the key or the parent which that one gave up
		return m.Has(got, f) && passes(f.Column) && m.isJoined(f.Row)
	}
}

// wentWithItsColumn reports whether some decisions differ on a value only because one has dropped its column, and the
// others, which kept its row, were not asked about that column.
func (m *Model) wentWithItsColumn(f Fact, by Events, got Version) (dropped bool) {
	if by&^m.ofKind(Decision) != 0 || m.Has(got, f) {
		return false
	}
	isAboutIt := func(a Answer) bool { return a.Column == f.Column || a.Only == f.Column }
	for _, e := range m.events {
		switch {
		case e.bit&by == 0:
		case m.wasDropped(e.past|e.bit, f.Column) && !m.plainAll(e.rules)[f]:
			dropped = dropped || slices.ContainsFunc(e.answers, func(a Answer) bool { return a.Only == f.Column })
		case slices.ContainsFunc(e.answers, isAboutIt):
			return false
		}
	}
	return dropped
}

// hasPlace reports whether a version has the row and the column of a NULL.
func (m *Model) hasPlace(v Version, null Fact) bool {
	table, _ := null.nullIn()
	return m.hasRow(v, null.Row) && m.Has(v, Fact{table, Definition + null.Column, null.Column})
}

// wasRemoved reports whether any of some events has removed a row.
func (m *Model) wasRemoved(seen Events, row string) bool {
	return slices.ContainsFunc(m.events, func(e event) bool {
		stays, touched := e.says[exists(row)]
		return e.bit&seen != 0 && touched && !stays
	})
}

// wasDropped reports whether any of some events has dropped a column, and kept its table.
func (m *Model) wasDropped(seen Events, column string) bool {
	for _, e := range m.events {
		for f, truth := range e.says {
			_, touchesTable := e.says[exists(f.Row)]
			if e.bit&seen != 0 && !truth && f.Column == Definition+column && !touchesTable && !passes(column) && column != Name {
				return true
			}
		}
	}
	return false
}

// against returns the harm, if there is any, of a fact's being true or false, and the events that say otherwise.
func (m *Model) against(f Fact, r record, truth bool) (Harm, Events) {
	switch {
	case !truth && r.latest.yes != 0 && r.latest.no == 0:
		return Lost, r.latest.yes
	case !truth && r.latest.yes&m.recounts(f) != 0:
		return Lost, r.latest.yes & m.recounts(f)
	case truth && r.latest.no != 0 && r.latest.yes == 0:
		return Back, r.latest.no
	case r.decided.yes != 0 && r.decided.no != 0 && !m.overtaken(f.Row, r.decided.of(!truth), r.latest.of(truth)):
		return Overruled, r.decided.yes | r.decided.no
	default:
		return "", 0
	}
}

// overtaken reports whether any of some events is a plain edit that some decisions had not seen in a row. Such an edit may
// change what they chose without a clash, so it is the edit that has overruled them.
func (m *Model) overtaken(row string, decisions, by Events) bool {
	for _, e := range m.events {
		if e.bit&decisions != 0 {
			by &^= m.shownTo(e, row)
		}
	}
	return by&m.ofKind(Edit) != 0
}

// summed finds the counts that hold a typed value and a sighting, though nobody who wrote either had seen the other.
func (m *Model) summed(seen Events, got Version) (faults []Fault) {
	writers := map[Fact][]event{}
	for f := range got.facts {
		for _, e := range m.events {
			if f.Column == Count && e.bit&seen != 0 && m.plainAll(e.says)[m.plain(f)] {
				writers[f] = append(writers[f], e)
			}
		}
	}
	met := func(a, b Fact) bool {
		return slices.ContainsFunc(writers[a], func(e event) bool {
			return slices.ContainsFunc(writers[b], func(other event) bool { return e.bit == other.bit || e.orderedWith(other) })
		})
	}
	facts := sortedFacts(writers)
	for _, typed := range facts {
		for _, other := range facts {
			if !m.added[typed.Value] && other.Row == typed.Row && !met(typed, other) {
				faults = append(faults, Fault{Harm: Summed, Fact: m.plain(typed)})
			}
		}
	}
	return faults
}

// overwritten finds the cells that one edit has emptied, and in which another has written over the same value. An empty
// cell is no fact, so the one rule can't see that the two disagree.
func (m *Model) overwritten(seen Events, records map[Fact]record, has map[Fact]bool) (faults []Fault) {
	for _, old := range sortedFacts(records) {
		latest := records[old].latest
		for _, e := range m.events {
			if latest.yes != 0 || latest.no&e.bit == 0 || !m.leavesEmpty(seen, e, old) {
				continue
			}
			for f := range has {
				writers := records[f].latest.yes
				replaces := f.Row == old.Row && f.Column == old.Column && writers != 0 && writers&^latest.no == 0
				if replaces && m.passedEachOther(writers, e, old) && !m.wasWeighed(seen, old, f) && !m.wasRewritten(seen, f, records[f], e) {
					faults = append(faults, Fault{Harm: Picked, Fact: old, by: e.bit})
				}
			}
		}
	}
	return faults
}

// wasWeighed reports whether a person has chosen a value in a conflict row whose other side had emptied that cell of the
// old one. A second emptying equals the first, and so is no new change.
func (m *Model) wasWeighed(seen Events, old, stands Fact) bool {
	weighs := func(a Answer) bool {
		isAtCell := a.Column == old.Column && m.isOneOf(a.Rows, old.Row)
		return isAtCell && a.ShowedEmpty && slices.Contains(a.Shown, old.Value) && slices.Contains(a.Chosen, stands.Value)
	}
	return slices.ContainsFunc(m.events, func(e event) bool { return e.bit&seen != 0 && slices.ContainsFunc(e.answers, weighs) })
}

// wasRewritten reports whether a value was written again by someone who saw its cell empty, and has since been removed
// only by work that was held back.
func (m *Model) wasRewritten(seen Events, stands Fact, r record, emptying event) bool {
	if r.latest.no == 0 || r.latest.no&^m.heldBack[stands] != 0 {
		return false
	}
	writers := m.records(seen &^ r.latest.no)[stands].latest.yes
	return slices.ContainsFunc(m.events, func(e event) bool { return e.bit&writers != 0 && m.shownTo(e, stands.Row)&emptying.bit != 0 })
}

// leavesEmpty reports whether an event is the one that emptied a cell.
func (m *Model) leavesEmpty(seen Events, e event, old Fact) bool {
	if !e.empties(old) || slices.Contains(e.Withdrawn, old) || e.bit&m.reverted != 0 || m.lostADraw(seen, old, e.bit) {
		return false
	}
	return !m.Said(e.past, old, false) && !m.wasAbsorbed(seen, old, e.bit)
}

// passedEachOther reports whether some writers and the event that emptied a cell each started from its old value. They
// may not have, if that was put back by an edit which one of them lacked.
func (m *Model) passedEachOther(writers Events, emptying event, old Fact) bool {
	shared := m.shownTo(emptying, old.Row)
	var restorings Events
	for _, e := range m.events {
		if e.bit&writers != 0 {
			shared &= m.shownTo(e, old.Row)
		}
		if e.kind == Edit && m.plainAll(e.says)[old] {
			restorings |= e.bit
		}
	}
	restorings &= restorings - 1 // the first only wrote it
	return !m.follows(writers, emptying) && restorings&^shared == 0
}

// shownTo returns the events that an author had, and that were not held back in a row.
func (m *Model) shownTo(e event, row string) Events { return e.past &^ m.putBack(e.waiting)[row] }

// follows reports whether the author of any of some events had another.
func (m *Model) follows(events Events, earlier event) bool {
	return slices.ContainsFunc(m.events, func(e event) bool { return e.bit&events != 0 && e.past&earlier.bit != 0 })
}

// empties reports whether an event has put nothing in the place of a value, though its row and its column stay.
func (e event) empties(old Fact) bool {
	if _, said := e.says[old]; !said || e.kind != Edit || old.Column == Key || old.Column == Code || isDefinition(old) {
		return false
	}
	if old.Column == Parent && !slices.Contains(e.Cleared, old) {
		return false // the child may only have followed its parent
	}
	for f, truth := range e.says {
		if f.Column == Definition+old.Column || f.Row == old.Row && (f.Column == Name || f.Column == old.Column && (truth || f.Column == Count)) {
			return false
		}
	}
	return true
}

// TakenBack returns what the shared branch has lost in one step, for no other reason than a rejection. An answer to a conflict
// row about that very fact, given with the rejection in sight, is another reason.
func (m *Model) TakenBack(seen Events, before, after Version) (faults []Fault) {
	rejections := m.ofKind(Rejection)
	records := m.records(seen)
	changes := Changes(Version{facts: m.plainAll(before.facts)}, Version{facts: m.plainAll(after.facts)})
	for _, f := range sortedFacts(changes) {
		r, truth := records[f], changes[f]
		by := r.latest.of(truth)
		wasAsked := slices.ContainsFunc(m.events, func(e event) bool { return e.kind == Decision && e.bit&r.decided.of(truth) != 0 && by&^e.past == 0 })
		if by != 0 && by&^rejections == 0 && r.latest.of(!truth) == 0 && !wasAsked {
			faults = append(faults, Fault{Harm: TakenBack, Fact: f, by: by})
		}
	}
	return faults
}

// Reach counts the facts that any event but the first has touched. Some are demanded by people's edits, some were chosen by
// an answer, and the rest could be the other way in these tables without a fault.
func (m *Model) Reach(seen Events, got Version) (demanded, chosen, open int) {
	has := m.plainAll(got.facts)
	for f, r := range m.records(seen) {
		harm, by := m.against(f, r, !has[f])
		switch {
		case r.latest.yes|r.latest.no == m.events[0].bit:
		case harm == "" || m.lostADraw(seen, f, by) || has[f] && m.isMoot(seen, f, by, got):
			open++
		case by&m.ofKind(Edit) == 0:
			chosen++
		default:
			demanded++
		}
	}
	return demanded, chosen, open
}
