package model

// A draw is a fact on which the latest events disagree, as when one person deletes a row, and another deletes it and
// reverts that. A merge may go either way. The events that it went against can't later be asked for.
type draw struct {
	fact       Fact
	seen, lost Events
	// overtaken is the decisions that it went against, for the sake of an edit that they had not seen.
	overtaken Events
}

func (m *Model) noteDraws(seen Events, got Version) {
	has := m.plainAll(got.facts)
	for f, r := range m.records(seen) {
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
