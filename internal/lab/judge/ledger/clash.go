package ledger

import (
	"iter"
	"slices"
)

// A Clash says whether a merge has a conflict row at a place.
type Clash int

// The design's three answers.
const (
	Never Clash = iota
	May
	Must
)

// A meeting is two histories that are merged.
type meeting struct {
	*Ledger
	ours, theirs, base, both set
}

func (l *Ledger) meet(ours, theirs set) meeting {
	return meeting{l, ours, theirs, ours.and(theirs), ours.or(theirs)}
}

// brought returns the stories to which theirs adds.
func (m meeting) brought() []*story { return m.storiesIn(m.theirs.minus(m.ours)) }

// touched returns those to which either side adds.
func (m meeting) touched() []*story { return m.storiesIn(m.both.minus(m.base)) }

// Clashes returns the places where a merge of two commits may or must have a conflict row.
func (l *Ledger) Clashes(ours, theirs string, pulls bool) map[Place]Clash {
	m := l.meet(l.history(ours), l.history(theirs))
	found := map[Place]Clash{}
	for _, s := range m.touched() {
		if c := m.clashByHand(s, pulls); c != Never {
			found[s.Place] = c
		}
	}
	return found
}

// A side is one side's state, with the events that the other lacks.
type side struct {
	state
	own set
}

func (m meeting) sides(s *story) (ours, theirs side) {
	a, b := s.at(m.ours), s.at(m.theirs)
	return side{a, a.seen.minus(b.seen)}, side{b, b.seen.minus(a.seen)}
}

// clashByHand is clashAt for a merge that a person makes. Unless that is a pull, it may ask before a hold that the
// other side brings takes anything from ours.
func (m meeting) clashByHand(s *story, pulls bool) Clash {
	clash := m.clashAt(s)
	if clash != Never || pulls {
		return clash
	}
	if ours, theirs := m.sides(s); !ours.standing().and(theirs.seen).within(theirs.in) {
		return May
	}
	return Never
}

func (m meeting) clashAt(s *story) Clash {
	ours, theirs := m.sides(s)
	agree := ours.live.equals(theirs.live) || !s.isCount && ours.value() == theirs.value()
	base := s.at(m.base)
	switch {
	case agree && (!s.isCount || ours.onlyDecides() && theirs.onlyDecides()):
		return Never
	case ours.isIdle(base, theirs) || theirs.isIdle(base, ours):
		return m.mayIfDoubted(s, agree)
	case ours.repeats(theirs) || theirs.repeats(ours):
		return May
	case m.outcome(s).hasRivals(), !agree && decideDifferently(ours, theirs):
		return Must
	case m.passEachOther(base, ours, theirs):
		return m.mayIfDoubted(s, false)
	}
	return May
}

// mayIfDoubted is for sides that are not at odds. They may still clash over a rejection, or for want of a base.
func (m meeting) mayIfDoubted(s *story, agree bool) Clash {
	ours, theirs := m.sides(s)
	if m.isContested(s, m.ours, m.theirs) || m.isContested(s, m.theirs, m.ours) || ours.turnsDown(theirs.in) || theirs.turnsDown(ours.in) {
		return May
	}
	if (!agree || s.isCount) && m.hasUnknownBase(s) {
		return May
	}
	return Never
}

// dropped returns the writes that the base has, and that a side has left out. A merge keeps them out, even if the other
// side held them and wrote them again: those two commits come to nothing.
func (m meeting) dropped(s *story) set {
	ours, theirs := m.sides(s)
	return s.at(m.base).in.minus(ours.in.and(theirs.in)).minus(ours.upholds(theirs)).minus(theirs.upholds(ours))
}

// upholds returns what the side's decisions have brought back, which outweighs a hold on the other side.
func (a side) upholds(other side) (events set) {
	if other.decides() {
		return events
	}
	for _, d := range a.among(a.own.and(a.decisions)) {
		events = events.or(d.on.and(a.in))
	}
	return events
}

// outcome is a place as the merge leaves it, unless somebody decides otherwise.
func (m meeting) outcome(s *story) state {
	both := s.at(m.both)
	return s.with(both.seen, both.in.minus(m.dropped(s)))
}

// isIdle reports whether the side did nothing, or only made writes that it holds back, and that the other has never seen.
func (a side) isIdle(base state, other side) bool {
	return a.own.isEmpty() || !a.decides() && a.in.equals(base.in) && !a.leavesOut(other.seen)
}

func (a side) onlyDecides() bool { return a.own.within(a.decisions) }

// repeats reports whether the side only decided what the other had decided too, before that went on. Two decisions that
// leave a count at one number are alike, whichever additions make it up.
func (a side) repeats(other side) bool {
	isAlike := func(d *event) bool {
		return d.result.equals(a.live) || d.result.or(a.live).within(a.additions) && a.valueOf(d.result) == a.value()
	}
	return !a.own.isEmpty() && a.onlyDecides() && slices.ContainsFunc(other.among(other.own.and(other.decisions)), isAlike)
}

func (a side) decides() bool { return a.own.meets(a.decisions) }

// turnsDown reports whether the side has a rejection of any of these events.
func (a side) turnsDown(events set) bool {
	return slices.ContainsFunc(a.among(a.own), func(e *event) bool { return e.take == turnDown && e.off.meets(events) })
}

// isContested reports whether one side did something to a place's row that the other's work has overtaken.
func (m meeting) isContested(s *story, one, other set) bool {
	own := one.minus(other)
	disputes := func(r rejection) bool {
		return own.has(r.node.number) && m.writesRowIn(r.left, s) && m.showsAny(other, r.left)
	}
	overtaken := func(sp *split) bool {
		return sp.second != nil && own.has(sp.second.number) && sp.rows[s.row()] && m.wentOn(other.minus(one), sp, s)
	}
	accepts := func(a acceptance) bool {
		return a.table == s.Table && own.has(a.node.number) && s.seenIn(other.minus(one)).meets(s.decisions)
	}
	return slices.ContainsFunc(m.acceptances, accepts) || slices.ContainsFunc(m.rejections, disputes) || slices.ContainsFunc(m.splits, overtaken)
}

// A rejection is a merge that turned down some nodes, wholly or in part. If the other side of a later merge shows any
// of them, all rows that they wrote may be asked about again.
type rejection struct {
	node *node
	left set
}

// An acceptance is a merge that let through what a rule held of a table. It meets the other side's decisions there.
type acceptance struct {
	node  *node
	table string
}

// eventsInRow yields the events of some nodes in any cell of a place's row.
func (l *Ledger) eventsInRow(nodes set, s *story) iter.Seq[*event] {
	return func(yield func(*event) bool) {
		for _, cell := range l.rows[s.row()] {
			for _, e := range cell.among(cell.seenIn(nodes)) {
				if !yield(e) {
					return
				}
			}
		}
	}
}

func (l *Ledger) writesRowIn(nodes set, s *story) bool {
	for range l.eventsInRow(nodes, s) {
		return true
	}
	return false
}

// wentOn reports whether any of some nodes wrote or decided in a held row, with its work and without its hold.
func (l *Ledger) wentOn(nodes set, sp *split, s *story) bool {
	for e := range l.eventsInRow(nodes, s) {
		if (e.write != nil || e.take != "") && l.showsAny(e.node.history, set{}.with(sp.second.number)) {
			return true
		}
	}
	return false
}

// showsAny reports whether a history has any of some nodes, or has work whose rows they write again, and not its hold.
func (l *Ledger) showsAny(history, nodes set) bool {
	return nodes.meets(history) || slices.ContainsFunc(l.splits, func(sp *split) bool {
		return sp.second != nil && nodes.has(sp.second.number) && !history.has(sp.first.number) && sp.behind.meets(history)
	})
}

// decidesAgainst reports whether a decision of the side's has left out any of some nodes, which sets a count.
func (a side) decidesAgainst(nodes set) bool {
	return slices.ContainsFunc(a.among(a.own), func(e *event) bool { return e.left.meets(nodes) })
}

// leavesOut reports whether the side has ever left out any of these events.
func (a side) leavesOut(events set) bool {
	return slices.ContainsFunc(a.among(a.own), func(e *event) bool { return e.off.meets(events) })
}

// decidesAbout reports whether a decision of the side's has brought back any of these events, or has left one out
// together with the commit that wrote it.
func (a side) decidesAbout(events set) bool {
	return slices.ContainsFunc(a.among(a.own.and(a.decisions)), func(e *event) bool { return e.on.or(e.off.minus(e.stillHeld)).meets(events) })
}

// decideDifferently reports whether the sides' last decisions, which haven't seen each other, disagree.
func decideDifferently(ours, theirs side) bool {
	for _, a := range ours.latest(ours.own.and(ours.in).and(ours.decisions)) {
		for _, b := range theirs.latest(theirs.own.and(theirs.in).and(theirs.decisions)) {
			if ours.hasSay(a, b) && ours.hasSay(b, a) && (overrules(a, b) || overrules(b, a)) {
				return true
			}
		}
	}
	return false
}

// hasSay reports whether a decision has any say in another's matter. A rejection has only in the writes that it turns down.
func (s *story) hasSay(d, other *event) bool {
	return d.take != turnDown || d.off.and(s.writes).meets(other.knew)
}

// overrules reports whether a decision knowingly did without a write that another kept.
func overrules(d, other *event) bool { return other.result.minus(d.result).meets(d.knew) }

// passEachOther reports whether two sides that both did something at a place can't be at odds: what one did came to
// nothing, or both only added. A typed value that is held or was turned down counts as nothing.
func (m meeting) passEachOther(base state, ours, theirs side) bool {
	if ours.bearsOn(base, theirs) || theirs.bearsOn(base, ours) || ours.decidesAgainst(m.theirs) || theirs.decidesAgainst(m.ours) {
		return false
	}
	mine, yours := ours.standing().minus(base.in), theirs.standing().minus(base.in)
	return mine.isEmpty() || yours.isEmpty() || !mine.meets(yours) && mine.or(yours).within(base.additions)
}

// bearsOn reports whether the side leaves out something of the other's, or decides beside anything but additions.
func (a side) bearsOn(base state, other side) bool {
	if a.leavesOut(base.in.or(other.in)) || a.decidesAbout(base.seen.minus(base.in)) {
		return true
	}
	onlyAdds := base.isCount && !other.decides() && other.standing().minus(base.in).within(base.additions)
	return a.decides() && !onlyAdds
}

// hasUnknownBase reports whether the sides have several nearest ancestors, which may clash at a place.
func (m meeting) hasUnknownBase(s *story) bool {
	if s.seenIn(m.base).within(s.additions) {
		return false
	}
	key := m.base.key()
	unknown, found := s.unknownBases[key]
	if !found {
		unknown = m.mayClashAmong(m.nearest(), s)
		s.unknownBases[key] = unknown
	}
	return unknown
}

// nearest returns the histories of the sides' nearest common ancestors.
func (m meeting) nearest() (histories []set) {
	for left := m.base; !left.isEmpty(); left = left.minus(histories[len(histories)-1]) {
		histories = append(histories, m.nodes[left.last()].history)
	}
	return histories
}

// mayClashAmong reports whether some histories may clash at a place. The product merges them in an order of its own, so
// each meets each other one, those before it, and all others.
func (l *Ledger) mayClashAmong(histories []set, s *story) bool {
	for i, one := range histories {
		before := union(histories[:i])
		for _, other := range append([]set{before, before.or(union(histories[i+1:]))}, histories[:i]...) {
			if !other.isEmpty() && l.meet(other, one).clashAt(s) != Never {
				return true
			}
		}
	}
	return false
}
