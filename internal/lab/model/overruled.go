package model

import "slices"

// An overruled deletion gives back all that it ended. The side that kept the row or the column may never have had that.

// endedWithItsPlace reports whether some events made a fact false only by deleting its row or its parent, or by dropping its column.
func (m *Model) endedWithItsPlace(f Fact, by Events) bool {
	return by != 0 && !slices.ContainsFunc(m.events, func(e event) bool {
		return e.bit&by != 0 && (e.kind != Edit || len(m.placesEnded(e, f)) == 0)
	})
}

// placesEnded returns the facts that an event made false, and without which another can't be true.
func (m *Model) placesEnded(e event, f Fact) (places []Fact) {
	for place, truth := range m.plainAll(e.says) {
		isOfTable := m.TableOf == nil || m.TableOf(f.Row) == place.Row
		isColumn := isOfTable && place.Column == Definition+f.Column && !m.namesColumn(e, place)
		if !truth && (place == m.plain(exists(f.Row)) || f.Column == Parent && place == m.plain(exists(f.Value)) || isColumn) {
			places = append(places, place)
		}
	}
	return places
}

// namesColumn reports whether an event has given a column a name, and so has not dropped it.
func (m *Model) namesColumn(e event, column Fact) bool {
	for f, truth := range e.says {
		if truth && f.Row == column.Row && f.Column == column.Column {
			return true
		}
	}
	return false
}

// unreturned returns the values that are still gone, though some answers have overruled the deletion that ended them. says is
// what they have decided.
func (m *Model) unreturned(at Viewpoint, got Version, answers []Answer, says map[Fact]bool) (faults []Fault) {
	records := m.records(at.Seen)
	for _, f := range sortedFacts(records) {
		latest := records[f].latest
		if m.LacksIDs || !f.isValue() || latest.yes != 0 || m.Has(got, f) || !m.hasRow(got, f.Row) || !m.endedWithItsPlace(f, latest.no) {
			continue
		}
		stands := func(e event) bool {
			isLeft := func(place Fact) bool { return !says[place] || m.wasDeletedAgain(at.Seen, e, place, f) }
			// A file may delete a row in which the value has been overwritten since.
			return e.bit&latest.no != 0 && (m.Said(e.past, f, false) || slices.ContainsFunc(m.placesEnded(e, f), isLeft))
		}
		drops := func(a Answer) bool { return m.endsValue(a, f) }
		if !slices.ContainsFunc(m.events, stands) && !slices.ContainsFunc(answers, drops) && !m.isGoneAnyway(at.Seen, got, f, latest.no) {
			faults = append(faults, Fault{Harm: Unreturned, Fact: f, by: latest.no})
		}
	}
	return faults
}

// endsValue reports whether an answer may leave a value gone.
func (m *Model) endsValue(a Answer, f Fact) bool {
	return m.mayDrop(a, f) || m.dropsAsShown(a, f) || m.doesWithout(a, f)
}

// isGoneAnyway reports whether something besides some deletions has ended a value.
func (m *Model) isGoneAnyway(seen Events, got Version, f Fact, deletions Events) bool {
	return m.lacksColumn(seen, got, f) || m.wasMadeAgain(seen, f, deletions) || m.wasAnsweredAway(seen, f)
}

// lacksColumn reports whether somebody has dropped a value's column, and a version lacks that. It is for the one rule to say
// whether it may.
func (m *Model) lacksColumn(seen Events, got Version, f Fact) bool {
	if m.TableOf == nil || !m.wasDropped(seen, f.Column) {
		return false
	}
	return !m.hasCell(got, m.TableOf(f.Row), Definition+f.Column)
}

// wasMadeAgain reports whether somebody who had all of a row's deletions has then put it in again without a value, as a reload does.
func (m *Model) wasMadeAgain(seen Events, f Fact, deletions Events) bool {
	return slices.ContainsFunc(m.events, func(e event) bool {
		return e.bit&seen != 0 && e.kind == Edit && deletions&^m.shownTo(e, f.Row) == 0 && m.plainAll(e.says)[m.plain(exists(f.Row))]
	})
}

// wasAnsweredAway reports whether an earlier answer about a value's cell showed it, and chose another. That decision has said
// nothing of the value, if a deletion that waited had ended it already.
func (m *Model) wasAnsweredAway(seen Events, f Fact) bool {
	drops := func(a Answer) bool {
		return a.Column == f.Column && m.isOneOf(a.Rows, f.Row) && slices.Contains(a.Shown, f.Value) && !slices.Contains(a.Chosen, f.Value)
	}
	return slices.ContainsFunc(m.events, func(e event) bool { return e.bit&seen != 0 && slices.ContainsFunc(e.answers, drops) })
}

// wasDeletedAgain reports whether somebody who had a deletion has deleted its place once more, when that no longer had some value.
// An answer then overrules only the later one.
func (m *Model) wasDeletedAgain(seen Events, deletion event, place, value Fact) bool {
	return slices.ContainsFunc(m.events, func(e event) bool {
		says := m.plainAll(e.says)
		stays, touched := says[place]
		_, hadValue := says[value]
		return e.bit&seen != 0 && e.kind == Edit && e.past&deletion.bit != 0 && touched && !stays && !hadValue
	})
}

func (f Fact) isValue() bool {
	return !passes(f.Column) && f.Column != Name && f.Column != Keyed && !isDefinition(f) && !f.isTrait()
}

// mayDrop reports whether an answer is about a value's very cell, takes the base, or turns down the copy that had it.
// A table has one name, and its conflict row shows which each side would give it.
func (m *Model) mayDrop(a Answer, f Fact) bool {
	if f.Column == Titled && m.isOneOf(a.Rows, f.Row) {
		return !slices.ContainsFunc(a.Took, func(side Version) bool { return m.Has(side, f) })
	}
	isOfCopy := m.isOneOf(a.Copies, f.Row) || m.isAmong(a.OnlyInCopies, f)
	tookBase := a.Column == "" && len(a.Took) == 0 && !a.Both
	return a.Column == f.Column && m.isOneOf(a.Rows, f.Row) || tookBase && m.Tangle(a.Rows)[f.Row] || isOfCopy
}

// dropsAsShown reports whether a value was back before an answer, which took a side that it showed without that value.
func (m *Model) dropsAsShown(a Answer, f Fact) bool {
	showsRow := m.isOneOf(a.Rows, f.Row) && len(a.Chosen) > 0 && a.Only == "" && a.Column == ""
	return showsRow && m.Has(a.Before, f) && !slices.Contains(a.Chosen, f.Value)
}

// doesWithout reports whether ours lacked a value, and an answer about its table or column has turned down all the work there.
func (m *Model) doesWithout(a Answer, f Fact) bool {
	isDropped := a.DoesWithout && m.isOneOf(a.Rows, f.Row) && (a.Only == "" || a.Only == f.Column)
	return isDropped && !slices.ContainsFunc(a.Took, func(side Version) bool { return m.Has(side, f) })
}

// givesBack reports whether an answer has overruled the deletion that ended a fault's fact. That may be the deletion of a
// copy's original, which comes back as a tangle showed it, whatever was written in the copy since.
func (m *Model) givesBack(a Answer, f Fault) bool {
	isOriginals := a.Tangled && m.isOneOf(a.Copies, f.Fact.Row) && slices.Contains(a.Chosen, f.Fact.Value)
	accepting := m.acceptances(a, f)
	f.by &^= m.neverHadAddition(f.Fact) | accepting
	return isOriginals || accepting != 0 && f.by == 0 || m.endedWithItsPlace(f.Fact, f.by) && m.tookPlaceOf(a, f)
}

// yieldsToOriginal reports whether a value of a copy has gone, since the original is back with another in that cell, as a tangle showed it.
func (m *Model) yieldsToOriginal(a Answer, f Fact, got Version) bool {
	if !a.Tangled || !m.isOneOf(a.Copies, f.Row) || !f.isValue() || f.Column == Count || slices.Contains(a.Chosen, f.Value) {
		return false
	}
	return slices.ContainsFunc(a.Chosen, func(shown string) bool { return m.Has(got, Fact{f.Row, f.Column, shown}) })
}

// acceptances returns the decisions that ended a fault's fact only by letting the deletion of a row stand, if an answer now
// keeps that row. It is the fact's own, or one above it.
func (m *Model) acceptances(a Answer, f Fault) (decisions Events) {
	for _, e := range m.events {
		accepts := func(old Answer) bool {
			return old.Column == "" && !old.TurnsDown && m.wentWithKept(e, a, f.Fact.Row, old.Rows)
		}
		if e.bit&f.by != 0 && slices.ContainsFunc(e.answers, accepts) {
			decisions |= e.bit
		}
	}
	return decisions
}

// wentWithKept reports whether an answer keeps a row or one above it, about whose deletion a decision was asked.
func (m *Model) wentWithKept(decision event, a Answer, row string, asked []string) bool {
	says := m.plainAll(decision.says)
	for _, e := range m.events {
		for f := range m.plainAll(e.says) {
			isAccepted := e.bit&decision.past != 0 && f.Column == Name && m.deletes(e, f.Row) && !says[f]
			if isAccepted && m.tookRow(a, f.Row) && m.heads(f.Row, a.Rows...) && m.heads(f.Row, asked...) && m.heads(f.Row, row) {
				return true
			}
		}
	}
	return false
}

// heads reports whether a row is one of some, or has ever been the parent or the grandparent of one.
func (m *Model) heads(row string, rows ...string) bool {
	for f := range m.records(^Events(0)) {
		if f.Column == Parent && m.Same(f.Value, row) && m.isAtOrAbove(f.Row, rows) {
			return true
		}
	}
	return m.isOneOf(rows, row)
}

// neverHadAddition returns the events that left an added sighting's row, and had not heard of the addition. They can only
// have removed a typed number that equals it.
func (m *Model) neverHadAddition(f Fact) (events Events) {
	first := slices.IndexFunc(m.events, func(e event) bool { return m.plainAll(e.says)[f] })
	if f.Column != Count || !m.added[f.Value] || first < 0 {
		return 0
	}
	for _, e := range m.events {
		if e.past&m.events[first].bit == 0 && len(m.placesEnded(e, f)) == 0 {
			events |= e.bit
		}
	}
	return events
}

// tookPlaceOf reports whether an answer took a side that has something which went in one event with a fault's fact: its
// row, its column, or an ancestor of its row.
func (m *Model) tookPlaceOf(a Answer, f Fault) bool {
	return slices.ContainsFunc(m.events, func(e event) bool { return e.bit&f.by != 0 && m.tookWhatEnded(a, e, f.Fact) })
}

func (m *Model) tookWhatEnded(a Answer, e event, f Fact) bool {
	took := func(place Fact) bool {
		return slices.ContainsFunc(a.Took, func(side Version) bool { return m.Has(side, place) })
	}
	for other, truth := range m.plainAll(e.says) {
		isParent := other.Row == f.Row && other.Column == Parent
		isTable := isDefinition(other) && m.isOneOf(a.Rows, other.Row) && m.isOneOf(a.Rows, f.Row)
		if !truth && (isParent && m.tookWhatEnded(a, e, exists(other.Value)) || isTable && slices.ContainsFunc(m.placesEnded(e, exists(other.Row)), took)) {
			return true
		}
	}
	return slices.ContainsFunc(m.placesEnded(e, f), took)
}

// wasDeletedForItself reports whether a row that is back went with its parent, and was also deleted by somebody who left
// the parent. Only an answer about that row, or about one below it, overrules both.
func (m *Model) wasDeletedForItself(a Answer, f Fault) bool {
	if f.Harm != Back || m.LacksIDs || f.Fact.Column != Name || m.isAtOrAbove(f.Fact.Row, a.Rows) {
		return false
	}
	for _, cascade := range m.events {
		for _, child := range slices.Concat(cascade.Cascaded, cascade.Forced) {
			leftParent := func(e event) bool {
				_, touched := m.plainAll(e.says)[m.plain(exists(child.Value))]
				return e.bit&f.by != 0 && e.kind == Edit && !touched && len(e.Cascaded) == 0 && !m.clearsWay(e, cascade, child)
			}
			if cascade.bit&f.by != 0 && m.Same(child.Row, f.Fact.Row) && slices.ContainsFunc(m.events, leftParent) {
				return true
			}
		}
	}
	return false
}

// clearsWay reports whether a child had to go before its parent, and an event or the very next edit has deleted that.
func (m *Model) clearsWay(first, cascade event, child Child) bool {
	deletesNext := func(e event) bool { return e.past == first.past|first.bit && m.deletes(e, child.Value) }
	return slices.Contains(cascade.Forced, child) && (first.bit == cascade.bit || slices.ContainsFunc(m.events, deletesNext))
}

func (m *Model) deletes(e event, row string) bool {
	stays, touched := m.plainAll(e.says)[m.plain(exists(row))]
	return e.kind == Edit && touched && !stays
}

// isAtOrAbove reports whether a row is one of some, or has ever been the parent of one.
func (m *Model) isAtOrAbove(row string, rows []string) bool {
	for f := range m.records(^Events(0)) {
		if f.Column == Parent && m.Same(f.Value, row) && m.isOneOf(rows, f.Row) {
			return true
		}
	}
	return m.isOneOf(rows, row)
}
