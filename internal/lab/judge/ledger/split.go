package ledger

import (
	"maps"
	"slices"
)

// A Hold is what is known of a split's first commit, which puts some rows of a backlog back.
type Hold struct {
	// Onto is what the shared branch had when the backlog met it.
	Onto []string
	// Shows is what the commit's tables hold. It tells which rows were put back, where the design leaves a choice.
	// If it is nil, they are taken to be those that must be.
	Shows Values
}

type split struct {
	first, second *node
	// behind is its backlog, and that of each earlier split whose rows it holds anew.
	backlog, behind set
	rows            map[Place]bool
}

func (l *Ledger) hold(hash string, c Commit) *node {
	m := l.meet(l.history(c.Holds.Onto...), l.history(c.Parents...))
	n := l.newNode(hash, m.theirs)
	sp := &split{first: n, backlog: m.theirs.minus(m.ours), rows: map[Place]bool{}}
	sp.behind = sp.backlog
	for _, earlier := range l.splits {
		if earlier.second != nil && sp.backlog.has(earlier.second.number) {
			sp.behind = sp.behind.or(earlier.behind)
		}
	}
	stories := m.brought()
	waits := m.rowsThatWait(m.touchedInRowsOf(stories), true)
	for _, s := range stories {
		differs := c.Holds.Shows != nil && c.Holds.Shows[s.Place] != s.at(m.theirs).value()
		if differs || c.Holds.Shows == nil && waits[s.row()] == Must {
			sp.rows[s.row()] = true
		}
	}
	l.want(OnlyClashesWait, len(sp.rows) > 0, "%.12s splits work, and holds nothing that clashes", hash)
	byRules := m.heldByRules(false)
	for _, s := range stories {
		if !sp.rows[s.row()] {
			l.want(RulesHold, byRules[s] != Must, "%.12s lets %v land, which a rule holds", hash, s.Place)
			continue
		}
		l.want(OnlyClashesWait, waits[s.row()] != Never, "%.12s holds %v, whose row clashes with nothing", hash, s.Place)
		l.want(DecisionsStay, !m.isDecided(s), "%.12s puts back %v, which a decision touched", hash, s.Place)
		l.want(DecisionsStay, !m.hasRivalBase(s), "%.12s puts back %v, whose base is unknown", hash, s.Place)
		tip, base := s.at(m.theirs).in, s.at(m.base).in
		s.add(n, &event{off: tip.minus(base), on: base.minus(tip), byRule: byRules[s] != Never})
	}
	l.splits = append(l.splits, sp)
	return n
}

func (l *Ledger) writeAgain(hash string, c Commit) *node {
	n := l.newNode(hash, l.history(c.Parents...))
	at := slices.IndexFunc(l.splits, func(sp *split) bool { return sp.first.hash == c.Parents[0] })
	l.want(OnlyClashesWait, at >= 0, "%.12s writes rows again that its parent didn't hold", hash)
	if at < 0 {
		return n
	}
	sp := l.splits[at]
	sp.second = n
	for _, s := range sp.first.stories {
		held := s.events[s.seenIn(sp.first.history).last()]
		s.add(n, &event{off: held.on, on: held.off, byRule: held.byRule})
	}
	return n
}

// isDecided reports whether theirs brings a decision about a place.
func (m meeting) isDecided(s *story) bool {
	_, theirs := m.sides(s)
	return theirs.decides()
}

// hasRivalBase reports whether the base surely has no one value at a place.
func (m meeting) hasRivalBase(s *story) bool { return s.at(m.base).hasRivals() }

// touchedInRowsOf returns those of touched that share a row with some stories. In a storm the others are very many.
func (m meeting) touchedInRowsOf(stories []*story) (found []*story) {
	apart := m.both.minus(m.base)
	for _, s := range stories {
		for _, cell := range m.rows[s.row()] {
			if !cell.seenIn(apart).isEmpty() {
				found = append(found, cell)
			}
		}
	}
	return found
}

// rowsThatWait says which rows of some touched stories may or must wait, if theirs is a backlog and ours a shared branch.
func (m meeting) rowsThatWait(touched []*story, guarded bool) map[Place]Clash {
	rows := map[Place]Clash{}
	var held map[*story]Clash
	if guarded {
		held = m.heldByRules(false)
	}
	for _, s := range touched {
		rows[s.row()] = max(rows[s.row()], m.clashAt(s), held[s])
	}
	// A copy of a folder may have another version of a row that waits already.
	for _, sp := range m.splits {
		if sp.isOpenIn(m.ours) && !m.theirs.has(sp.first.number) && sp.behind.meets(m.theirs) {
			for _, s := range m.brought() {
				if sp.rows[s.row()] {
					rows[s.row()] = max(rows[s.row()], May)
				}
			}
		}
	}
	m.spreadOverAltered(rows)
	return rows
}

// spreadOverAltered lets all of a backlog's rows in a table wait, if it has altered that table and any of them waits.
func (m meeting) spreadOverAltered(rows map[Place]Clash) {
	for i := range m.theirs.minus(m.ours).members() {
		table := m.nodes[i].deed.Alters
		if table == "" {
			continue
		}
		inTable := slices.DeleteFunc(m.brought(), func(s *story) bool { return s.Table != table })
		if !slices.ContainsFunc(inTable, func(s *story) bool { return rows[s.row()] != Never }) {
			continue
		}
		for _, s := range inTable {
			rows[s.row()] = max(rows[s.row()], May)
		}
	}
}

func (sp *split) isOpenIn(history set) bool {
	return history.has(sp.first.number) && (sp.second == nil || !history.has(sp.second.number))
}

// A Branch says how a shared branch treats work. At home each is Guarded by the rules, and only main Splits.
type Branch struct{ Guarded, Splits bool }

// MayWaitWhole reports whether a backlog had cause to wait whole, on a shared branch that went from one commit to
// another meanwhile. Where work is split, that takes a row which can't be put back.
func (l *Ledger) MayWaitWhole(tip string, b Branch, from, to string) bool {
	if slices.ContainsFunc(l.joins[tip], func(joined string) bool { return l.MayWaitWhole(joined, b, from, to) }) {
		return true
	}
	earliest := l.byHash[from]
	for i := range l.history(to).members() {
		shared := l.nodes[i].history
		if (earliest == nil || shared.has(earliest.number)) && l.meet(shared, l.history(tip)).mayWaitWhole(b) {
			return true
		}
	}
	return false
}

func (m meeting) mayWaitWhole(b Branch) bool {
	if b.Guarded && m.rules.namesCurators() && slices.ContainsFunc(m.splits, m.writesOverHeld) {
		return true
	}
	touched := m.touched()
	waits := m.rowsThatWait(touched, b.Guarded)
	ruled := map[string]bool{} // a rule holds all of the changes to these tables, decided or not
	for s := range m.heldByRules(false) {
		ruled[s.Table] = b.Guarded
	}
	return slices.ContainsFunc(touched, func(s *story) bool {
		if ruled[s.Table] && m.staysWhole(s) {
			return true
		}
		return waits[s.row()] != Never && (!b.Splits || m.staysWhole(s))
	})
}

// writesOverHeld reports whether a member, in theirs, replaces what somebody else wrote in a row that a split holds,
// without having heard of that split.
func (m meeting) writesOverHeld(sp *split) bool {
	if !sp.isOpenIn(m.ours) {
		return false
	}
	for i := range m.theirs.minus(m.ours).members() {
		edit := m.nodes[i]
		if edit.deed.Curator || edit.history.has(sp.first.number) {
			continue
		}
		if edit.overrules(func(s *story, e *event) bool { return sp.rows[s.row()] && sp.behind.has(e.node.number) }) {
			return true
		}
		for j := range sp.behind.and(edit.history).members() {
			if held := m.nodes[j]; held.author != edit.author && sp.replaces(edit.deed, held.deed) {
				return true
			}
		}
	}
	return false
}

// OverrulesWaiting reports whether a member's answer, in the history of tip, drops something that an author did in a sync
// which waits whole. Nothing waits that the shared heads have.
func (l *Ledger) OverrulesWaiting(tip, waiting, author string, shared ...string) bool {
	landed := l.history(shared...)
	work := l.history(waiting).minus(landed)
	waits := func(_ *story, e *event) bool { return work.has(e.node.number) && e.node.author == author }
	for i := range l.history(tip).minus(landed).members() {
		if l.nodes[i].overrules(waits) {
			return true
		}
	}
	return false
}

// overrules reports whether it has a member's answer that drops a write or a decision of somebody else's, which waits.
func (n *node) overrules(waits func(*story, *event) bool) bool {
	for _, s := range n.stories {
		answer := s.events[s.seenIn(n.history).last()]
		dropped := answer.off
		if answer.take == Value {
			dropped = answer.knew
		}
		isOthersAndWaits := func(e *event) bool { return e.node.author != n.author && waits(s, e) }
		if answer.isLayDecision() && slices.ContainsFunc(s.among(dropped), isOthersAndWaits) {
			return true
		}
	}
	return false
}

// replaces reports whether one deed sets a place that another wrote in a held row, or deletes that row.
func (sp *split) replaces(later, earlier Deed) bool {
	for p := range earlier.Writes {
		write, written := later.Writes[p]
		_, deleted := later.Writes[p.row()]
		if sp.rows[p.row()] && (written && write.Kind != Adds || deleted) {
			return true
		}
	}
	return false
}

// staysWhole reports whether a place may be one that can't be put back: it was decided, or has no known base.
func (m meeting) staysWhole(s *story) bool {
	ours, theirs := m.sides(s)
	isContested := m.isContested(s, m.ours, m.theirs) || m.isContested(s, m.theirs, m.ours)
	return theirs.decides() || ours.turnsDown(theirs.in) || isContested || m.hasUnknownBase(s)
}

// A Split is two commits, of which the first puts some rows back and the second writes them again.
type Split struct {
	// Second is empty if it was never added.
	First, Second string
	Rows          []Place
	backlog       set
}

// Splits returns all that there have been.
func (l *Ledger) Splits() []Split { return l.listSplits(func(*split) bool { return true }) }

// OpenSplits returns those whose rows a head holds back.
func (l *Ledger) OpenSplits(head string) []Split {
	history := l.history(head)
	return l.listSplits(func(sp *split) bool { return sp.isOpenIn(history) })
}

func (l *Ledger) listSplits(wanted func(*split) bool) (found []Split) {
	for _, sp := range l.splits {
		if !wanted(sp) {
			continue
		}
		listed := Split{First: sp.first.hash, Rows: slices.SortedFunc(maps.Keys(sp.rows), Place.Compare), backlog: sp.backlog}
		if sp.second != nil {
			listed.Second = sp.second.hash
		}
		found = append(found, listed)
	}
	return found
}

// Divides reports whether a commit is part of the backlog that a split divided.
func (l *Ledger) Divides(sp Split, hash string) bool {
	n := l.byHash[hash]
	return n != nil && sp.backlog.has(n.number)
}

// Decides reports whether a head's history has a decision about the writes that a split holds in a row.
func (l *Ledger) Decides(head string, sp Split, row Place) bool {
	second := l.byHash[sp.Second]
	since := l.history(head).minus(second.history)
	return slices.ContainsFunc(second.stories, func(s *story) bool {
		isAboutIt := func(d *event) bool { return d.knew.or(d.off).meets(s.events[s.seenIn(second.history).last()].on) }
		return s.row() == row && slices.ContainsFunc(s.among(s.seenIn(since).and(s.decisions)), isAboutIt)
	})
}
