package model

import "slices"

// Traces are what the statements of one commit have done, and the tables before and after it don't show.
type Traces struct {
	// Recounted has the sightings that were taken out of a count, and added again. Nobody else has seen the new ones, so
	// nobody's emptying of that count can remove them.
	Recounted []Fact
	// Remade has the definitions of the columns that were dropped, and added again. Nobody else's drop is of the new ones either.
	Remade []Fact
	// Cleared has the parents of children whose references were set to NULL by hand.
	Cleared []Fact
	// Cascaded has the parents of children that a foreign key's action deleted, or left without one.
	Cascaded []Child
	// Forced has those of children that somebody deleted because a foreign key forbade deleting the parent alone.
	Forced []Child
	// Withdrawn has the values that a revert took out of work that waits. Their cells held something else all the while.
	Withdrawn []Fact
	// Answered has the rows of a revert's conflict rows. To keep ours there changes nothing, and is work on them all the same.
	Answered []string
	// Orphaned has the facts that a revert of the events in Undone would have brought back, but for a parent that is gone.
	Orphaned []Fact
	Undone   Events
}

// A Child is the fact that a row has a parent, with the row's table.
type Child struct {
	Fact
	Table string
}

// Trace adds to the newest event what its statements have done.
func (m *Model) Trace(traces Traces) {
	e := &m.events[len(m.events)-1]
	e.Traces = traces
	for _, f := range slices.Concat(traces.Recounted, traces.Remade) {
		e.says[f] = true
	}
	for _, child := range slices.Concat(traces.Cascaded, traces.Forced) {
		if _, said := e.says[child.Fact]; !said && e.takesParentOf(child.Row) {
			e.says[child.Fact] = false // it had this one only within the commit
		}
	}
}

// takesParentOf reports whether an event has left a child without the parent that it had.
func (e event) takesParentOf(row string) (takes bool) {
	for f, truth := range e.says {
		if f.Row == row && f.Column == Parent {
			if truth {
				return false
			}
			takes = true
		}
	}
	return takes
}

// recounts returns the events that have added a sighting or a column again, and that nobody has reverted.
func (m *Model) recounts(f Fact) (events Events) {
	for _, e := range m.events {
		if m.isAmong(e.Recounted, f) || slices.Contains(e.Remade, f) {
			events |= e.bit
		}
	}
	return events &^ m.reverted
}

// settleRecounts forgets those of some events' recounts that a decision was about. The number doesn't show if it kept them.
func (m *Model) settleRecounts(events Events, isAbout func(Fact) bool) {
	for i, e := range m.events {
		if e.bit&events != 0 {
			m.events[i].Recounted = slices.DeleteFunc(e.Recounted, isAbout)
		}
	}
}

// isAboutCountOf reports whether any answer was about a row's count, or about all of that row.
func (m *Model) isAboutCountOf(answers []Answer, row string) bool {
	return slices.ContainsFunc(answers, func(a Answer) bool { return (a.Column == "" || a.Column == Count) && m.isOneOf(a.Rows, row) })
}

// Halved returns the children that the shared branch has lost in one step, by a cascade whose cause waits for review.
func (m *Model) Halved(at Viewpoint, before Branch, after Version) (faults []Fault) {
	held := m.Held(at, after)
	news := at.Seen &^ before.Seen
	for _, e := range m.events {
		if e.bit&news == 0 {
			continue
		}
		others := m.records(news &^ e.bit)
		for _, child := range slices.Concat(e.Cascaded, e.Forced) {
			causeWaits := m.isAmong(held, exists(m.row(child.Value))) && m.hasRow(after, child.Value)
			for _, f := range []Fact{child.Fact, exists(child.Row)} { // the commit may first have given the child that parent
				_, isShared := others[m.plain(f)]
				if causeWaits && !isShared && m.Has(before.Tables, f) && !m.Has(after, f) {
					faults = append(faults, Fault{Harm: Halved, Fact: f, by: e.bit})
				}
			}
		}
	}
	return faults
}

// bereaved returns the children that a foreign key alone has taken from a parent which some answers have kept. says is what
// they have decided. It is for the one rule to say whether their table may be gone.
func (m *Model) bereaved(at Viewpoint, got Version, answers []Answer, says map[Fact]bool) (faults []Fault) {
	records := m.records(at.Seen)
	for _, e := range m.events {
		for _, cascaded := range slices.Concat(e.Cascaded, e.Forced) {
			child := cascaded.Fact
			latest := records[m.plain(child)].latest
			_, isDecided := says[m.plain(child)]
			isKept := m.hasRow(got, cascaded.Table) && says[m.plain(exists(child.Value))]
			isLost := isKept && !isDecided && latest == (words{no: e.bit}) && !m.hasCell(got, child.Row, Parent)
			stands := m.wasDeletedAgain(at.Seen, e, m.plain(exists(child.Value)), m.plain(child))
			stands = stands || m.staysDeletedBeside(at.Seen, e, child, got)
			if isLost && !stands && !m.isAskedAbout(answers, child) && m.mustComeBack(answers, child) {
				faults = append(faults, Fault{Harm: Halved, Fact: child, by: e.bit})
			}
		}
	}
	return faults
}

// staysDeletedBeside reports whether another edit than a cascade has deleted a child under another parent, and no answer has
// overruled that: it left that parent, or that is still gone.
func (m *Model) staysDeletedBeside(seen Events, cascade event, child Fact, got Version) bool {
	for _, e := range m.events {
		if e.bit&seen&^cascade.bit == 0 || !m.deletes(e, child.Row) {
			continue
		}
		for f := range m.plainAll(e.says) {
			isOther := f.Column == Parent && m.Same(f.Row, child.Row) && !m.Same(f.Value, child.Value)
			if isOther && (!m.deletes(e, f.Value) || !m.hasRow(got, f.Value)) {
				return !m.hasRow(got, child.Row)
			}
		}
	}
	return false
}

func (m *Model) hasCell(v Version, row, column string) bool {
	for f := range v.facts {
		if f.Column == column && m.Same(f.Row, row) {
			return true
		}
	}
	return false
}

// mustComeBack reports whether a child comes back with its parent. It does, unless the parent is only there as the copy of
// a side that never had the child.
func (m *Model) mustComeBack(answers []Answer, child Fact) bool {
	wasTaken := false
	for _, a := range answers {
		hasChild := slices.ContainsFunc(a.Took, func(side Version) bool { return m.Has(side, child) })
		tookCopy := m.isOneOf(a.Copies, child.Value) && (len(a.Took) == 0 || m.tookRow(a, child.Value))
		if !hasChild && (tookCopy || m.LacksIDs && m.tookRow(a, child.Value)) {
			return false
		}
		wasTaken = wasTaken || hasChild
	}
	return wasTaken || !m.LacksIDs
}

func (m *Model) tookRow(a Answer, row string) bool {
	return slices.ContainsFunc(a.Took, func(side Version) bool { return m.hasRow(side, row) })
}

// isAskedAbout reports whether a child has had a conflict row without its parent, and the answer took a side that lacks it.
// So has a new row that a tangle showed as part of the side that lost.
func (m *Model) isAskedAbout(answers []Answer, child Fact) bool {
	lacks := func(side Version) bool { return !m.Has(side, child) }
	return slices.ContainsFunc(answers, func(a Answer) bool {
		isItsOwn := m.isOneOf(a.Rows, child.Row) && !m.isOneOf(a.Rows, child.Value)
		return isItsOwn && (len(a.Took) == 0 || slices.ContainsFunc(a.Took, lacks)) || m.isOneOf(a.Declines, child.Row)
	})
}
