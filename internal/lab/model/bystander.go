package model

import "slices"

// isBystander reports whether nothing that people did ties a row to a tangle. They tie it if two of them, who had not seen
// each other's work, changed it or its relatives. A query that copies rows ties them all, since only its author knows which is which.
func (m *Model) isBystander(seen Events, a Answer, row string) bool {
	if m.LacksIDs || len(a.Copies) > 0 {
		return false
	}
	relatives := m.Tangle([]string{row})
	if slices.ContainsFunc(a.Unheard, func(edited string) bool { return relatives[m.row(edited)] }) {
		return false
	}
	var earlier Events
	for _, e := range m.events {
		if e.bit&seen == 0 || !m.worksOn(e, relatives) {
			continue
		}
		for relative := range relatives {
			if earlier&^m.shownTo(e, relative) != 0 {
				return false
			}
		}
		earlier |= e.bit
	}
	return true
}

// worksOn reports whether an event has changed any of some rows, or answered a conflict row about one.
func (m *Model) worksOn(e event, rows map[string]bool) bool {
	changes := slices.ContainsFunc(sortedFacts(m.plainAll(e.says)), func(f Fact) bool { return rows[f.Row] })
	return changes || slices.ContainsFunc(e.Answered, func(row string) bool { return rows[m.row(row)] })
}
