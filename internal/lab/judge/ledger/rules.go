package ledger

import "slices"

// Keys is the table of members' laptops. The ledger follows none of its rows, but only curators may decide about them.
const Keys = "trail_keys"

// Rules are those of a survey that names curators. Under the zero value no rule holds anything.
type Rules struct {
	// Locked is a table that only curators change.
	Locked string `json:",omitempty"`
	// MostRows is how many rows of one table a sync may delete. No survey of the lab's overwrites that many.
	MostRows int `json:",omitempty"`
	// NewRows says whether a table's new rows wait with its deletions. They must since 0.6.0, and so only may in an upgrade.
	NewRows Clash `json:",omitempty"`
}

func (r Rules) namesCurators() bool { return r != Rules{} }

func (r Rules) isExceededBy(deletes int) bool { return r.MostRows > 0 && deletes > r.MostRows }

// forbids reports whether a write needs a curator, whatever comes with it.
func (r Rules) forbids(p Place, w *Write) bool {
	return p.Table == r.Locked || r.isExceededBy(w.Deletes) || w.Defines && r.namesCurators()
}

// guards reports whether any change at a place needs a curator.
func (r Rules) guards(s *story) bool { return s.Table == r.Locked || s.events[0].write.Defines }

// unvouched returns those of some writes that no curator in the history has made or let through.
func (s state) unvouched(writes set) []*event {
	var none set
	return s.unvouchedWith(none, writes)
}

// unvouchedWith is unvouched where members have adopted some nodes, in which no curator's word counts.
func (s state) unvouchedWith(adopted, writes set) []*event {
	for _, e := range s.among(s.seen) {
		if !adopted.has(e.node.number) {
			writes = writes.minus(e.vouches)
		}
	}
	return slices.DeleteFunc(s.among(writes), func(e *event) bool { return e.trusted && !adopted.has(e.node.number) })
}

// adopted returns the nodes that members have merged into what theirs brings.
func (m meeting) adopted() (nodes set) {
	for i := range m.theirs.minus(m.ours).members() {
		nodes = nodes.or(m.nodes[i].adopted)
	}
	return nodes.minus(m.ours)
}

// A tally is what a backlog does to one table.
type tally struct {
	deletes int
	// isSuspect says that a rule may judge it, and mayExceed that most-rows may hold it whatever deletes is.
	isSuspect, mayExceed bool
}

// heldByRules says where rules may or must hold what theirs brings. They may hold a curator's changes beside those of
// others in the same table, and rows that theirs takes out again. In a review they may also ask again about what has
// been let through meanwhile, and about whatever is left of a table that they held.
func (m meeting) heldByRules(inReview bool) map[*story]Clash {
	if m.rules == (Rules{}) {
		return nil
	}
	tables := map[string]*tally{}
	held := map[*story]Clash{}
	adopted := m.adopted()
	for _, s := range m.brought() {
		if tables[s.Table] == nil {
			tables[s.Table] = &tally{isSuspect: inReview}
		}
		if clash := m.countFor(tables[s.Table], s, adopted, inReview); clash != Never {
			held[s] = clash
		}
	}
	for s := range held {
		if t := tables[s.Table]; !t.isSuspect || !m.rules.guards(s) && !t.mayExceed && !m.rules.isExceededBy(t.deletes+m.disputedDeletes(s.Table)) {
			delete(held, s)
		}
	}
	m.holdNewRows(held, tables)
	m.holdStill(held)
	return held
}

// holdStill adds the writes that a rule has held in a split, and that still wait. What they were held with may have been
// accepted or turned down since.
func (m meeting) holdStill(held map[*story]Clash) {
	for _, s := range m.brought() {
		if held[s] != Never || s.switches.isEmpty() {
			continue
		}
		ours, theirs := m.sides(s)
		waiting := theirs.standing().minus(ours.in)
		if slices.ContainsFunc(s.among(theirs.own), func(e *event) bool { return e.byRule && e.on.meets(waiting) }) {
			held[s] = May
		}
	}
}

// holdNewRows adds the new rows of each table in which deletions are held. They must wait if those must. They may also
// wait beside too many deletions that are in dispute, which clash by themselves.
func (m meeting) holdNewRows(held map[*story]Clash, tables map[string]*tally) {
	deletions := map[string]Clash{}
	for name, t := range tables {
		if disputed := m.disputedDeletes(name); t.isSuspect && disputed > 0 && m.rules.isExceededBy(t.deletes+disputed) {
			deletions[name] = min(May, m.rules.NewRows)
		}
	}
	for s, clash := range held {
		deletions[s.Table] = max(deletions[s.Table], min(clash, m.rules.NewRows))
	}
	for _, s := range m.brought() {
		_, theirs := m.sides(s)
		fresh := theirs.standing().minus(s.at(m.base).in)
		switch {
		case s.Table == m.rules.Locked || deletions[s.Table] == Never || held[s] != Never:
		case s.Column != "" || fresh.isEmpty() || slices.Contains(m.deletions, s):
		case fresh.minus(s.at(m.ours).in).isEmpty(): // it has landed by another way
			held[s] = May
		default:
			held[s] = deletions[s.Table]
		}
	}
}

// disputedDeletes counts the rows of a table that ours has, and that theirs and the base both lack, where that may clash.
func (m meeting) disputedDeletes(table string) (rows int) {
	for _, s := range m.deletions {
		disputed := s.at(m.theirs).standing().and(s.at(m.base).in).minus(s.at(m.ours).in)
		if s.Table != table || disputed.isEmpty() || m.clashAt(s) == Never {
			continue
		}
		for _, e := range s.among(disputed) {
			rows += e.write.Deletes
		}
	}
	return rows
}

// countFor adds to a tally what theirs does at a place, and says whether that waits if a rule holds the table.
func (m meeting) countFor(t *tally, s *story, adopted set, inReview bool) (held Clash) {
	_, theirs := m.sides(s)
	base := s.at(m.base)
	isLocked := m.rules.guards(s)
	fresh := theirs.standing().minus(base.in)
	for _, e := range s.among(fresh) {
		t.deletes += e.write.Deletes
		if isLocked || e.write.Deletes > 0 {
			held = May
		}
	}
	for _, e := range s.among(base.standing().minus(theirs.in)) {
		if s.Column == "" && e.write.Deletes == 0 { // rows go, and the ledger doesn't know how many
			t.isSuspect = true
			t.mayExceed = true
			held = May
		}
	}
	for _, e := range s.among(theirs.own) {
		if e.writesAgain() {
			t.isSuspect = true
			t.mayExceed = t.mayExceed || inReview && slices.ContainsFunc(s.among(e.on), (*event).deletes)
		}
	}
	t.isSuspect = t.isSuspect || len(theirs.unvouchedWith(adopted, fresh)) > 0 || slices.ContainsFunc(s.among(theirs.own), (*event).isLayDecision)
	isForbidden := func(e *event) bool { return m.rules.forbids(s.Place, e.write) }
	if slices.ContainsFunc(theirs.unvouchedWith(adopted, fresh.minus(s.at(m.ours).in)), isForbidden) {
		return Must
	}
	return held
}

// writesAgain reports whether it makes held writes again.
func (e *event) writesAgain() bool { return e.take == "" && !e.on.isEmpty() }

func (e *event) deletes() bool { return e.write != nil && e.write.Deletes > 0 }

// isLayDecision reports whether it is an answer of somebody who is no curator. That is a write like any other of theirs.
func (e *event) isLayDecision() bool { return e.take != "" && !e.trusted }

// CheckGuarded notes a fault if a branch that applies the rules gained, between two of its heads, a change that they
// forbid and that no curator let through.
func (l *Ledger) CheckGuarded(branch, from, to string) {
	before, after := l.history(from), l.history(to)
	for _, s := range l.storiesIn(after.minus(before)) {
		now := s.at(after)
		forbidden := slices.ContainsFunc(now.unvouched(now.standing().minus(s.at(before).in)), func(e *event) bool { return l.rules.forbids(s.Place, e.write) })
		l.want(RulesHold, !forbidden, "%s has a change of %v at %.12s, which a rule holds and no curator let through", branch, s.Place, to)
		if s.Table == l.rules.Locked {
			l.want(RulesHold, !s.losesToLayman(s.at(before), now), "%s lost %v at %.12s, by an answer that no curator saw", branch, s.Place, to)
		}
	}
}

// losesToLayman reports whether a write was taken out between two states by the answer of somebody who is no curator, with
// nothing of a curator's to follow. It was not, if a curator's last word is an answer that took it out of the first state.
func (s *story) losesToLayman(before, after state) bool {
	lost := before.standing().minus(after.in)
	since := s.among(after.seen.minus(before.seen))
	var byCurators set
	for _, e := range since {
		if e.trusted {
			byCurators = byCurators.with(e.number)
		}
	}
	for _, d := range s.latest(byCurators) {
		if (d.take == Ours || d.take == Theirs) && before.seen.within(d.seen) {
			lost = lost.minus(d.off)
		}
	}
	return slices.ContainsFunc(since, func(d *event) bool {
		follows := func(e *event) bool { return e.trusted && e.seen.has(d.number) }
		return d.isLayDecision() && d.off.meets(lost) && !slices.ContainsFunc(since, follows)
	})
}

// CheckKept notes a fault if the survey's main lost a write between two of its heads. Only an answer to a conflict row
// can take one away: no hold can, and no rejection.
func (l *Ledger) CheckKept(from, to string) {
	m := l.meet(l.history(from), l.history(to))
	for _, s := range m.brought() {
		before, after := m.sides(s)
		lost := before.standing().minus(after.in)
		for _, e := range s.among(after.own) {
			if e.take == Ours || e.take == Theirs {
				lost = lost.minus(e.off)
			}
			if e.take == Value {
				lost = lost.minus(e.knew)
			}
		}
		isKept := !before.live.meets(lost)
		l.want(DecisionsStay, isKept, "main had %q in %v at %.12s, and it was taken back unasked by %.12s", before.value(), s.Place, from, to)
	}
}
