// Package model says what any merge must give, and shares no code with the one that it checks.
//
// Every row has a true identity, its name, whatever its key. The tables are a set of facts about those rows, such as
// "S1 has the key 3", "C4 belongs to S1" or "S1's count holds the sighting 16". Each value and each sighting is used
// once in a story, so a fact shows where it came from.
//
// Whatever a person does is an event, which makes some facts true and others false. There is one rule:
//
//	Where the latest events to touch a fact agree, the tables agree with them.
//
// The model has no merge of its own, and never says where a clash must be. Two people who give one cell two values make
// two facts true that no table can hold. So any clean result has a [Fault], and only an [Answer] to a conflict row
// at that place, or work that waits for review, can excuse it.
package model

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
)

// Events is a set of a model's events, with a bit for each.
type Events uint64

// MostEvents is how many events one model can have.
const MostEvents = 64

// A Kind says how an event's writes meet those of others.
type Kind int

// The kinds of event.
const (
	Edit      Kind = iota // anything not named below
	Decision              // answers to conflict rows
	Rejection             // a decision that turns a whole branch down
)

type event struct {
	kind Kind
	bit  Events
	// past is the events that its author had, and waiting what was held back of them.
	past    Events
	waiting []Waiting
	// says has the facts that it made true or false. rules has those on which a decision took a stand, also by leaving them.
	says, rules map[Fact]bool
	// answers are those that a decision gave.
	answers []Answer
	Traces
}

// A Model is everything that people have done in one story.
type Model struct {
	// LacksIDs says that some of the work is by a release that gave rows no IDs. Nothing then tells what a deletion removed,
	// and a row comes back as the side that was taken has it.
	LacksIDs bool
	// TableOf, if it is set, returns the table of a row. Two tables may have columns of one name.
	TableOf func(row string) string

	events []event
	// joined leads from a row to one that has been taken for the same.
	joined map[string]string
	// added has the sightings that were added to a count. Any other is part of a number that someone typed.
	added map[string]bool
	// unwritten has the facts that came about without a write to their row.
	unwritten []Fact
	draws     []draw
	// reverted has the events that anybody has reverted.
	reverted Events
	// heldBack has for each fact the work that was ever kept from changing it on a shared branch.
	heldBack map[Fact]Events
}

// New returns a model in which nothing has happened.
func New() *Model {
	return &Model{joined: map[string]string{}, added: map[string]bool{}, heldBack: map[Fact]Events{}}
}

// Add notes that a sighting is added to a count, and not typed as part of its value.
func (m *Model) Add(amount int64) { m.added[strconv.FormatInt(amount, 10)] = true }

// Unwritten notes that a child has got another parent though its reference is as it was. That is no edit of the child, so
// it need not clash with a deletion.
func (m *Model) Unwritten(parent Fact) { m.unwritten = append(m.unwritten, parent) }

// Revert notes that some events were reverted. If they were held, no later event says that a cell which they emptied may stay full.
func (m *Model) Revert(events Events) { m.reverted |= events }

// Full reports whether there is room for fewer than n more events.
func (m *Model) Full(n int) bool { return len(m.events)+n > MostEvents }

// Record adds an event that made each of some facts true or false, and returns it.
func (m *Model) Record(kind Kind, at Viewpoint, says map[Fact]bool) Events {
	bit := Events(1) << len(m.events)
	m.events = append(m.events, event{kind: kind, bit: bit, past: at.Seen, waiting: at.Waiting, says: says})
	return bit
}

// Forget drops the newest event. It is for one that was only supposed, such as the undoing that a revert merges in.
func (m *Model) Forget() { m.events = m.events[:len(m.events)-1] }

// Join takes two rows for one from now on: two new rows with one key, or a row and what an import by key wrote over it.
func (m *Model) Join(a, b string) {
	if a, b = m.row(a), m.row(b); a != b {
		m.joined[b] = a
	}
}

// Same reports whether two names are those of one row.
func (m *Model) Same(a, b string) bool { return m.row(a) == m.row(b) }

func (m *Model) isJoined(row string) bool {
	return m.isOneOf(slices.Collect(maps.Values(m.joined)), row)
}

func (m *Model) isOneOf(rows []string, row string) bool {
	return slices.ContainsFunc(rows, func(other string) bool { return m.Same(row, other) })
}

// Repeated reports whether people's own edits have put a value in, or taken it out, more than once, as when someone
// types a count that another has added. No merge can know that those are one.
func (m *Model) Repeated(column, value string, truth bool) bool {
	times := 0
	for _, e := range m.events {
		for f, said := range e.says {
			if e.kind == Edit && said == truth && f.Column == column && f.Value == value {
				times++
			}
		}
	}
	return times > 1
}

// Said reports whether the latest of some events to touch a fact have made it true, or false.
func (m *Model) Said(events Events, f Fact, truth bool) bool {
	return m.records(events)[m.plain(f)].latest.of(truth) != 0
}

func (m *Model) ofKind(kind Kind) (events Events) {
	for _, e := range m.events {
		if e.kind == kind {
			events |= e.bit
		}
	}
	return events
}

func (e event) orderedWith(other event) bool { return e.past&other.bit != 0 || other.past&e.bit != 0 }

// row returns the one name that stands for a row and all those joined with it.
func (m *Model) row(name string) string {
	for m.joined[name] != "" {
		name = m.joined[name]
	}
	return name
}

// plain returns a fact with the names that stand for its rows.
func (m *Model) plain(f Fact) Fact {
	f.Row = m.row(f.Row)
	if f.Column == Parent {
		f.Value = m.row(f.Value)
	}
	if table, isNull := f.nullIn(); isNull {
		f.Value = Null(table, f.Row)
	}
	return f
}

func (m *Model) plainAll(facts map[Fact]bool) map[Fact]bool {
	if len(m.joined) == 0 {
		return facts
	}
	all := map[Fact]bool{}
	for f, truth := range facts {
		all[m.plain(f)] = all[m.plain(f)] || truth
	}
	return all
}

// words holds the events that called a fact true, and those that called it false.
type words struct{ yes, no Events }

func (w words) without(events Events) words { return words{w.yes &^ events, w.no &^ events} }

func (w words) with(bit Events, truth bool) words {
	if truth {
		return words{w.yes | bit, w.no}
	}
	return words{w.yes, w.no | bit}
}

func (w words) of(truth bool) Events {
	if truth {
		return w.yes
	}
	return w.no
}

// A record is what is known of one fact: the latest events to touch it, and the latest decisions about it.
type record struct{ latest, decided words }

// records returns one for each fact that any of some events has touched.
func (m *Model) records(seen Events) map[Fact]record {
	records := map[Fact]record{}
	for _, e := range m.events {
		if e.bit&seen == 0 {
			continue
		}
		hidden := m.putBack(e.waiting) // nobody writes over what they can't see
		for f, truth := range m.plainAll(e.says) {
			r := records[f]
			r.latest = r.latest.without(e.past&^hidden[f.Row]).with(e.bit, truth)
			r.decided = r.decided.without(e.past)
			records[f] = r
		}
		for _, f := range e.Orphaned { // it is now gone only by the deletion that took its parent
			if r := records[m.plain(f)]; r.latest.no&^e.Undone != 0 {
				r.latest.no &^= e.Undone
				records[m.plain(f)] = r
			}
		}
		for f, truth := range m.plainAll(e.rules) {
			r := records[f]
			r.decided = r.decided.without(e.past).with(e.bit, truth)
			records[f] = r
		}
	}
	return records
}

func sortedFacts[T any](facts map[Fact]T) []Fact {
	return slices.SortedFunc(maps.Keys(facts), func(a, b Fact) int {
		return cmp.Or(cmp.Compare(a.Row, b.Row), cmp.Compare(a.Column, b.Column), cmp.Compare(a.Value, b.Value))
	})
}
