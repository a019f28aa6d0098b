package model

import "slices"

// Traces are what the statements of one commit have done, and the tables before and after it don't show.
type Traces struct {
	// Recounted has the sightings that were taken out of a count, and added again. Nobody else has seen the new ones, so
	// nobody's emptying of that count can remove them.
	Recounted []Fact
	// Cleared has the parents of children whose references were set to NULL by hand.
	Cleared []Fact
	// Cascaded has the parents of children that a foreign key's action deleted, or left without one.
	Cascaded []Fact
}

// Trace adds to the newest event what its statements have done.
func (m *Model) Trace(traces Traces) {
	e := &m.events[len(m.events)-1]
	e.Traces = traces
	for _, f := range traces.Recounted {
		e.says[f] = true
	}
}

// recounts returns the events that have added a sighting again, and that nobody has reverted.
func (m *Model) recounts(f Fact) (events Events) {
	for _, e := range m.events {
		if m.isAmong(e.Recounted, f) {
			events |= e.bit
		}
	}
	return events &^ m.reverted
}

// Halved returns the children that the shared branch has lost in one step, by a cascade whose cause waits for review.
func (m *Model) Halved(at Viewpoint, before Branch, after Version) (faults []Fault) {
	held := m.Held(at, after)
	for _, e := range m.events {
		news := at.Seen &^ before.Seen
		if e.bit&news == 0 {
			continue
		}
		others := m.records(news &^ e.bit)
		for _, child := range e.Cascaded {
			_, isShared := others[m.plain(child)]
			causeWaits := slices.ContainsFunc(held, func(f Fact) bool {
				_, said := e.says[f]
				return said && m.Same(f.Row, child.Value)
			})
			if causeWaits && !isShared && m.Has(before.Tables, child) && !m.Has(after, child) {
				faults = append(faults, Fault{Halved, child, e.bit})
			}
		}
	}
	return faults
}
