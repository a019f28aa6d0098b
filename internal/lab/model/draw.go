package model

import "slices"

// A draw is a fact on which the latest events disagree, as when one person deletes a row, and another deletes it and
// reverts that. A merge may go either way. The events that it went against can't later be asked for.
type draw struct {
	fact       Fact
	seen, lost Events
	// overtaken is the decisions that it went against, for the sake of an edit that they had not seen.
	overtaken Events
	// absorbed is for a value whose column was dropped. It has the events that removed the value, which are then all one change.
	absorbed Events
}

func (m *Model) noteDraws(seen Events, got Version) {
	has := m.plainAll(got.facts)
	for f, r := range m.records(seen) {
		if r.latest.yes == 0 && m.lacksColumnOf(got, f, r.latest.no) {
			m.draws = append(m.draws, draw{fact: f, seen: seen, absorbed: r.latest.no})
		}
		if r.latest.yes == 0 || r.latest.no == 0 {
			continue
		}
		d := draw{fact: f, seen: seen, lost: r.latest.of(!has[f]) & m.ofKind(Edit) &^ m.recounts(f)}
		if m.overtaken(f.Row, r.decided.of(!has[f]), r.latest.of(has[f])) {
			d.overtaken = r.decided.of(!has[f])
		}
		m.draws = append(m.draws, d)
	}
}

// lostADraw reports whether each of the events that a version contradicts has lost one in its past.
func (m *Model) lostADraw(seen Events, f Fact, by Events) bool {
	for _, d := range m.draws {
		if m.plain(d.fact) == f && d.seen&^seen == 0 {
			by &^= d.lost
		}
	}
	return by == 0
}

// overtakenIn returns the decisions about a fact that an edit has overtaken in the past of some events. They have no more say.
func (m *Model) overtakenIn(seen Events, f Fact) (decisions Events) {
	for _, d := range m.draws {
		if m.plain(d.fact) == f && d.seen&^seen == 0 {
			decisions |= d.overtaken
		}
	}
	return decisions
}

// lacksColumnOf reports whether one of several events has dropped a value's column, and a version is without it.
func (m *Model) lacksColumnOf(got Version, value Fact, removers Events) bool {
	for _, e := range m.events {
		if e.bit&removers == 0 || e.bit == removers {
			continue
		}
		if _, touchesRow := e.says[exists(value.Row)]; touchesRow {
			continue
		}
		for f, truth := range e.says {
			if !truth && f.Column == Definition+value.Column && !m.Has(got, f) {
				return true
			}
		}
	}
	return false
}

// wasAbsorbed reports whether the emptying of a cell has been merged with the drop of its column, in the past of some events.
func (m *Model) wasAbsorbed(seen Events, old Fact, emptying Events) bool {
	return slices.ContainsFunc(m.draws, func(d draw) bool {
		return m.plain(d.fact) == old && d.seen&^seen == 0 && d.absorbed&emptying != 0
	})
}
