package model

// A draw is a fact on which the latest events disagree, as when one person deletes a row, and another deletes it and
// reverts that. A merge may go either way. The events that it went against can't later be asked for.
type draw struct {
	fact       Fact
	seen, lost Events
}

func (m *Model) noteDraws(seen Events, got Version) {
	has := m.plainAll(got.facts)
	for f, r := range m.records(seen) {
		if r.latest.yes != 0 && r.latest.no != 0 {
			m.draws = append(m.draws, draw{f, seen, r.latest.of(!has[f]) & m.ofKind(Edit)})
		}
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
