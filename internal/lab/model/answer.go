package model

import "slices"

// An Answer is a conflict row, and what someone said to it.
type Answer struct {
	// Column is set if it was about one cell. Shown then has the values or sightings that it showed for either side or
	// the base, and Chosen those that the answer asked for.
	Column        string
	Shown, Chosen []string

	// Otherwise it was about Rows, along with any that share keys or references with them, or about Everything.
	Rows       []string
	Everything bool
	// Took has the tables of the side that was taken. It is empty if the answer could have meant any earlier version.
	Took []Version
	// Both says that it asked for each side's row, under any key, and so for no loss.
	Both bool
	// Disputed has what the sides disagreed on.
	Disputed []Fact
}

// Decide judges the tables after some answers. It returns the faults that none of them asked for, and the decision,
// which has made true or false whatever they did ask for. at includes the sides that were merged.
func (m *Model) Decide(at Viewpoint, got Version, answers []Answer) (decision Events, faults []Fault) {
	has := m.plainAll(got.facts)
	says, faults := m.overrule(at, got, func(f Fault) bool {
		return slices.ContainsFunc(answers, func(a Answer) bool { return m.asks(a, f, has[f.Fact]) })
	})
	confirms := map[Fact]bool{}
	for f := range m.records(at.Seen) {
		if slices.ContainsFunc(answers, func(a Answer) bool { return m.disputes(a, f) }) {
			confirms[f] = has[f]
		}
	}
	decision = m.Record(Decision, at, says)
	m.events[len(m.events)-1].confirms = confirms
	return decision, faults
}

// Reject is Decide for a commit that turns all of a branch down.
func (m *Model) Reject(at Viewpoint, got Version, branch Waiting) (rejection Events, faults []Fault) {
	says, faults := m.overrule(at, got, func(f Fault) bool {
		return f.Harm == Overruled || m.waits(Viewpoint{Waiting: []Waiting{branch}}, f)
	})
	return m.Record(Rejection, at, says), faults
}

// overrule sorts a version's faults into what a decision has said, and what is wrong. What still waits is neither.
func (m *Model) overrule(at Viewpoint, got Version, asked func(Fault) bool) (says map[Fact]bool, faults []Fault) {
	putBack := m.putBack(at.Waiting)
	says = map[Fact]bool{}
	for _, f := range m.faults(at.Seen, got) {
		switch waits := m.waits(at, f); {
		case waits && f.by&^putBack[f.Fact.Row] == 0:
		case asked(f):
			says[f.Fact] = m.Has(got, f.Fact)
		case !waits:
			faults = append(faults, f)
		}
	}
	return says, faults
}

// asks reports whether an answer accounts for a fault, whose fact has come out true or false.
func (m *Model) asks(a Answer, f Fault, truth bool) bool {
	switch {
	case f.Harm == Doubled || f.Harm == Miscounted:
		return false
	case a.Column != "":
		shown := f.Fact.Column == a.Column && slices.Contains(slices.Concat(a.Shown, a.Chosen), f.Fact.Value)
		return shown && (f.Harm == Overruled || slices.Contains(a.Chosen, f.Fact.Value) == truth) && !m.misplaced(f)
	case !a.Everything && !m.Tangle(a.Rows)[f.Fact.Row]:
		return false
	case a.Both:
		return f.Fact.Column == Key || f.Harm == Back
	case len(a.Took) == 0:
		return f.Harm != Strayed
	default:
		return f.Harm == Overruled || slices.ContainsFunc(a.Took, func(v Version) bool { return m.Has(v, f.Fact) == truth })
	}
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

func (m *Model) disputes(a Answer, f Fact) bool {
	return slices.ContainsFunc(a.Disputed, func(d Fact) bool {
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
			value := Fact{f.Row[:1], f.Column, f.Value} // a name starts with its table's letter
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
