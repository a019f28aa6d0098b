package model

import "slices"

// A Viewpoint is what one copy of the tables has heard of.
type Viewpoint struct {
	Seen Events
	// Waiting is the work that was saved for review, and whose outcome this copy lacks.
	Waiting []Waiting
}

// Waiting is one review branch.
type Waiting struct {
	// Work is the events that the shared branch has seen, and of which it may show only a part.
	Work   Events
	Tables Version
	// Heard says that a copy has the shared branch from after the hold.
	Heard bool
	// rows are those in which the shared branch lacks some of the work.
	rows []string
}

// Hold returns the review branch that has some work, given what the shared branch has seen and the tables of both.
// Two changes can clash though they agree on a fact, as two equal counts do, so those may wait too.
func (m *Model) Hold(work, seen Events, shared, branch Version) Waiting {
	w := Waiting{Work: work, Tables: branch}
	all := m.records(seen)
	for f, r := range m.records(work) {
		has := m.Has(branch, f)
		twice := all[f].latest.of(has)&^work != 0
		if r.latest.of(has) != 0 && (twice || has != m.Has(shared, f)) {
			w.rows = append(w.rows, f.Row)
		}
	}
	return w
}

// putBack returns for each row the events that a copy has seen, and yet may not show.
func (m *Model) putBack(waiting []Waiting) map[string]Events {
	events := map[string]Events{}
	for _, w := range waiting {
		for _, row := range w.rows {
			if w.Heard {
				events[m.row(row)] |= w.Work
			}
		}
	}
	return events
}

// PutBack returns the events that a copy has seen, and yet may not show in a row.
func (m *Model) PutBack(at Viewpoint, row string) Events { return m.putBack(at.Waiting)[m.row(row)] }

// waits reports whether a review branch has what the tables lack.
func (m *Model) waits(at Viewpoint, f Fault) bool {
	return slices.ContainsFunc(at.Waiting, func(w Waiting) bool {
		held := w.Work&f.by != 0 && slices.ContainsFunc(w.rows, func(row string) bool { return m.Same(row, f.Fact.Row) })
		return held && (f.Harm == Overruled || m.Has(w.Tables, f.Fact) == (f.Harm == Lost))
	})
}

// HeldRows returns the rows of which a copy lacks something only because it waits.
func (m *Model) HeldRows(at Viewpoint, got Version) (rows []string) {
	for _, f := range m.faults(at.Seen, got) {
		if m.waits(at, f) {
			rows = append(rows, f.Fact.Row)
		}
	}
	return rows
}
