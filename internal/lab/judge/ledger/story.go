package ledger

import (
	"slices"
	"strconv"

	"tabletrail/internal/base/must"
)

// A story is all that has happened at one place, on any branch.
type story struct {
	Place
	isCount bool
	events  []*event
	// These sort the events.
	writes, additions, decisions, switches set
	// unknownBases remembers, for a set of nodes, whether it is an unknown base.
	unknownBases map[string]bool
}

// An event is what one node does at a place. Its sets are of the same story's events.
type event struct {
	node   *node
	number int
	// seen is what came before it, and knew what of that was in effect for its author.
	seen, knew set

	write *Write
	// trusted says that a curator made it.
	trusted bool
	// off is what it leaves out, and on what it brings back.
	off, on set
	// byRule says, in either commit of a split, that a rule may have held the place.
	byRule bool
	// stillHeld is what of off the side that it took was only holding back. That may yet come from another review branch.
	stillHeld set
	// left is, if it takes a side, the nodes that only the other had.
	left set
	// vouches is the writes that a curator let through with it.
	vouches set

	// take is set if it is a decision, and result is then the writes that made up the value which it left.
	take   Take
	result set
}

func (s *story) add(n *node, e *event) {
	e.node = n
	e.number = len(s.events)
	e.seen = s.seenIn(n.history)
	s.events = append(s.events, e)
	n.stories = append(n.stories, s)
	if e.write != nil {
		s.writes = s.writes.with(e.number)
	}
	if e.write != nil && e.write.Kind == Adds {
		s.additions = s.additions.with(e.number)
	}
	if !e.off.or(e.on).isEmpty() {
		s.switches = s.switches.with(e.number)
	}
	if e.take != "" {
		s.decisions = s.decisions.with(e.number)
		e.result = s.at(n.history).live
	}
}

func (s *story) seenIn(nodes set) (seen set) {
	for i, e := range slices.Backward(s.events) {
		if nodes.has(e.node.number) {
			seen.bits.SetBit(&seen.bits, i, 1)
		}
	}
	return seen
}

func (s *story) among(events set) (found []*event) {
	for i := range events.members() {
		found = append(found, s.events[i])
	}
	return found
}

// latest returns those of some events that no other of them has seen.
func (s *story) latest(events set) []*event {
	var seen set
	for _, e := range s.among(events) {
		seen = seen.or(e.seen)
	}
	return s.among(events.minus(seen))
}

// A state is a story as some history has it.
type state struct {
	*story
	seen set
	// in is the writes and decisions that are not left out, and live the writes among those that none has overwritten.
	in, live set
}

func (s *story) at(nodes set) state {
	seen := s.seenIn(nodes)
	return s.with(seen, seen.and(s.writes.or(s.decisions)).minus(s.leftOut(seen.and(s.switches))))
}

func (s *story) with(seen, in set) state {
	live := in.and(s.writes)
	for _, e := range s.among(live.minus(s.additions)) {
		live = live.minus(e.knew)
	}
	return state{s, seen, in, live}
}

// leftOut returns what some events leave out in the end. Where they haven't seen each other, a decision outweighs the
// commits of a split, and writing rows again outweighs holding them.
func (s *story) leftOut(switches set) set {
	var held, freed, refused set
	events := s.among(switches)
	for i, e := range events {
		var later set
		for _, other := range events[i+1:] {
			if other.seen.has(e.number) {
				later = later.or(other.off).or(other.on)
			}
		}
		freed = freed.or(e.on.minus(later))
		held = held.or(e.off.minus(later))
		if e.take != "" {
			refused = refused.or(e.off.minus(later).minus(e.stillHeld))
		}
	}
	return held.minus(freed).or(refused)
}

// standing is the writes that are not left out.
func (s state) standing() set { return s.in.and(s.writes) }

func (s state) value() string { return s.valueOf(s.live) }

// valueOf returns what some writes make up.
func (s *story) valueOf(writes set) string {
	if writes.isEmpty() {
		return ""
	}
	if !s.isCount {
		return s.events[writes.last()].write.Value
	}
	var sum int64
	for _, e := range s.among(writes) {
		sum += must.Get(strconv.ParseInt(e.write.Value, 10, 64))
	}
	return strconv.FormatInt(sum, 10)
}

// hasRivals reports whether no one value follows from the live writes.
func (s state) hasRivals() bool {
	live := s.among(s.live)
	for _, setter := range s.among(s.live.minus(s.additions)) {
		if slices.ContainsFunc(live, func(other *event) bool { return other != setter && !s.goTogether(setter, other) }) {
			return true
		}
	}
	return false
}

// goTogether reports whether a value that was set can stand beside another write.
func (s state) goTogether(setter, other *event) bool {
	switch other.write.Kind {
	case Sets:
		return other.write.Value == setter.write.Value
	case Types:
		return false
	}
	return other.knew.has(setter.number) || slices.ContainsFunc(s.among(s.in.and(s.decisions)), func(d *event) bool {
		return d.take == Add && d.result.has(setter.number) && d.result.has(other.number)
	})
}
