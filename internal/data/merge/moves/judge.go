package moves

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// A group is the rows that stand or fall together. Each row leads to the one that speaks for its group.
type group struct {
	leader *row
	// joined says that the group has more than one row, and tangled that something in it clashes. The leader's count.
	joined, tangled bool
	// hasNewRow says which sides have a new row of their own in the group. That may stand for a row of the base, or for
	// the one that the other side has.
	hasNewRow [3]bool
	// cause says that the clash was found in this very row.
	cause bool
}

func (r *row) lead() *row {
	for r.leader != nil {
		if r.leader.leader != nil {
			r.leader = r.leader.leader
		}
		r = r.leader
	}
	return r
}

// join makes one group of those of two rows, and reports whether they were two.
func join(a, b *row) bool {
	a, b = a.lead(), b.lead()
	if a == b {
		return false
	}
	b.leader = a
	a.joined = true
	a.tangled = a.tangled || b.tangled
	return true
}

// share is join for two rows that have had one key or referenced value, unless they are one row.
func share(a, b *row) bool {
	if a != b {
		a.passed = true
		b.passed = true
	}
	return join(a, b)
}

func (r *row) isTangled() bool { return r.lead().tangled }

// tangle makes a tangle of a row's group, and reports whether it was none.
func (r *row) tangle() bool {
	if r.isTangled() {
		return false
	}
	r.cause = true
	r.lead().tangled = true
	return true
}

// judge finds the tangles, and tracks the keys that the rows need.
func (m *merger) judge(ctx context.Context) error {
	var rows []*row
	for _, t := range m.tables {
		slices.SortFunc(t.rows, compareRows)
		rows = append(rows, t.rows...)
	}
	findClashes(rows)
	for again := true; again; {
		again = false
		for _, r := range rows {
			again = r.joinLine() || again
		}
		for i := 0; i < len(m.tables) && !again; i++ {
			again = m.tables[i].joinRivals()
		}
	}
	for _, r := range rows {
		if r.pairedAt != nil && r.isTangled() {
			r.pairedAt.parted = true
			m.grew = true
		}
		err := r.trackNeeds(ctx)
		if err == nil && r.isTangled() {
			err = r.trackOriginals(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findClashes makes a tangle of each group in which a row clashes.
func findClashes(rows []*row) {
	for _, r := range rows {
		r.findChanges()
		for _, side := range bothSides {
			if !r.has(Base) && !r.has(side.Other()) {
				r.lead().hasNewRow[side] = true
			}
		}
	}
	for _, r := range rows {
		if r.clashes() {
			r.tangle()
			r.cause = true
		}
		r.needy = r.table.Orphans != nil && slices.ContainsFunc(r.keys(), func(key []byte) bool { return r.table.Orphans[string(key)] })
	}
}

// trackNeeds tracks the keys that a row may come to. If an answer may put it, it also tracks the parents that are gone.
func (r *row) trackNeeds(ctx context.Context) error {
	for _, key := range r.keys() {
		if err := r.table.trackIfUsed(ctx, key); err != nil {
			return err
		}
	}
	for _, side := range bothSides {
		for i := 0; i < len(r.table.links) && r.has(side) && (r.needy || r.isTangled()); i++ {
			l := r.table.links[i]
			if err := l.trackGoneLine(ctx, rowops.Pick(r.sides[side].values, l.ChildColumns)); err != nil {
				return err
			}
		}
	}
	return nil
}

// compareRows orders the rows of one table, alike in both directions of a merge: the base's come first.
func compareRows(a, b *row) int {
	if a.has(Base) != b.has(Base) && a.has(Base) {
		return -1
	} else if a.has(Base) != b.has(Base) {
		return 1
	}
	return bytes.Compare(a.place(), b.place())
}

// place returns the key under which a row's conflict is listed.
func (r *row) place() []byte {
	ours, theirs := r.sides[Ours].Key, r.sides[Theirs].Key
	switch {
	case r.has(Base):
		return r.sides[Base].Key
	case ours == nil || theirs != nil && bytes.Compare(theirs, ours) < 0:
		return theirs
	default:
		return ours
	}
}

// clashes reports whether the sides did things to a row that don't go together, other than in cells that nothing
// depends on. A move against an edit is such a clash: the edit may have been meant for what the old key stood for.
func (r *row) clashes() bool {
	anyNew := r.lead().hasNewRow != [3]bool{}
	switch {
	case r.misfit || r.mayBeAnother() || r.losesUUID(Ours) || r.losesUUID(Theirs):
		return true
	case r.has(Base) && (!r.touched(Ours) || !r.touched(Theirs) || r.onlyRegainsColumns()):
		return false
	case !r.has(Ours) || !r.has(Theirs):
		return r.has(Base) && (r.has(Ours) || r.has(Theirs) || anyNew)
	default:
		return r.isDisputed()
	}
}

// onlyRegainsColumns reports whether a revert does no more to a row than give it back its own values in dropped columns.
// Those are meant for the row, whatever its key is by now.
func (r *row) onlyRegainsColumns() bool {
	if !r.table.merger.Undoes || !r.has(Ours) || !r.has(Theirs) || r.moved(Theirs) || rowops.HasUnknown(r.sides[Base].Data) {
		return false
	}
	for i, changed := range r.changed[Theirs] {
		if changed && !slices.Contains(r.table.Gained, i) {
			return false
		}
	}
	return slices.Contains(r.changed[Theirs], true)
}

// mayBeAnother reports whether a row and a new one of its group may be the same.
func (r *row) mayBeAnother() bool {
	isNew := r.lead().hasNewRow
	if r.has(Base) {
		return r.twin || (isNew[Ours] || isNew[Theirs]) && rowops.HasUnknown(r.sides[Base].Data)
	}
	return r.twin || isNew[Ours] && isNew[Theirs]
}

// isDisputed reports whether two sides that both changed a row disagree on its key, a parent or what its children refer to.
func (r *row) isDisputed() bool {
	if !bytes.Equal(r.key(Theirs, as(Ours)), r.sides[Ours].Key) && !r.table.Keyless() {
		return true
	}
	for n := range r.table.links {
		if r.passedToHeir(Ours, n) || r.passedToHeir(Theirs, n) {
			return true
		}
		if r.gave(Ours, n) && r.gave(Theirs, n) && r.sides[Ours].parents[n] != r.sides[Theirs].parents[n] {
			return true
		}
	}
	return slices.ContainsFunc(r.table.referred, func(l *link) bool {
		return slices.ContainsFunc(l.TargetColumns, func(i int) bool { return r.changed[Ours][i] && r.changed[Theirs][i] && r.differs(i) })
	})
}

// passedToHeir reports whether a side has ended the row's parent, and has the row under one that took that one's place.
// It may then be another row that only equals the old one.
func (r *row) passedToHeir(side Side, link int) bool {
	if !r.has(Base) {
		return false
	}
	was, now := r.sides[Base].parents[link], r.sides[side].parents[link]
	return was != nil && now != nil && !was.has(side) && was.lead() == now.lead() && r.sides[side.Other()].parents[link] == was
}

// differs reports whether the sides have different values in a column, however they name the row's parents.
func (r *row) differs(i int) bool {
	return !r.value(Theirs, i, as(Ours)).Equal(r.sides[Ours].values[i])
}

// goes reports whether a row is in no version of the merge.
func (r *row) goes() bool {
	if r.isTangled() {
		return !r.has(Ours) && !r.has(Theirs)
	}
	return r.has(Base) && (!r.has(Ours) || !r.has(Theirs))
}

// joinParents makes a tangle of a row and each parent that it can't simply follow. It reports whether that is news.
func (r *row) joinParents() (news bool) {
	news = r.joinFormerParents()
	if r.goes() && !r.needy {
		return news
	}
	if r.mayBeMisplaced() {
		news = r.tangle() || news
	}
	for _, side := range bothSides {
		for n, p := range r.sides[side].parents {
			switch {
			case p == nil:
			case !r.canFollow(side, n):
				news = p.tangle() || news
				news = join(p, r) || news
			case r.needy && !p.needy && p.goes():
				p.needy = true
				news = true
			}
		}
	}
	return news
}

// mayBeMisplaced reports whether an answer about an orphan could put a row in another's way, or under a key that is out of date.
func (r *row) mayBeMisplaced() bool { return r.needy && (r.lead().joined || r.isUnsteady()) }

// joinFormerParents is joinParents for the base's version of a row that clashes. The answer base brings that back, and
// its parent's key may have passed to another row.
func (r *row) joinFormerParents() (news bool) {
	for _, p := range r.sides[Base].parents {
		if p != nil && r.isTangled() && p.passed && (!p.has(Ours) || !p.has(Theirs)) {
			news = p.tangle() || news
			news = join(p, r) || news
			p.cause = true // so that it is listed, even if neither side has it
		}
	}
	return news
}

// canFollow reports whether a side's version of a row can stay with its parent by one link, whatever is decided.
func (r *row) canFollow(side Side, link int) bool {
	p := r.sides[side].parents[link]
	other := side.Other()
	switch {
	case !p.has(other) && (p.isTangled() || r.isTangled() && p.has(Base)):
		return false
	case p.isNewInATangle():
		return false
	case !r.gave(side, link) && !r.needy:
		return true
	case !p.has(other):
		return !p.has(Base) || !p.lead().joined // a parent that was only deleted leaves an orphan, which a constraint finds
	}
	return r.canFollowValues(side, link)
}

// isNewInATangle reports whether the answer base would put other rows in this one's place, even if both sides have it.
func (r *row) isNewInATangle() bool { return !r.has(Base) && r.isTangled() && r.lead().joined }

// canFollowValues is canFollow for a parent that both sides have, and whose values the other side may have changed.
func (r *row) canFollowValues(side Side, link int) bool {
	l := r.table.links[link]
	p := r.sides[side].parents[link]
	other := side.Other()
	if l.isRespelling(rowops.Pick(p.sides[side].values, l.TargetColumns), rowops.Pick(p.sides[other].values, l.TargetColumns)) {
		return true
	}
	if len(r.key(side, as(other))) > tree.MaxKeySize {
		return false
	}
	for n, i := range l.TargetColumns {
		_, fits := r.fit(l.ChildColumns[n], p.sides[other].values[i])
		if p.changed[other][i] && p.differs(i) && (!fits || !rowops.Cascades(l.Link) && r.gave(side, link)) {
			return false
		}
	}
	return true
}

// merged is the naming of the merged tables, in which each tangle is as our side has it.
func merged(parent *row, column int) Side {
	if !parent.isTangled() && parent.changed[Theirs][column] {
		return Theirs
	}
	return Ours
}

// answer returns the naming for one side's version of a tangled row. Other tangles are as the merged tables have them.
func (r *row) answer(side Side) naming {
	return func(parent *row, column int) Side {
		if parent.lead() == r.lead() {
			return side
		}
		return merged(parent, column)
	}
}

// keys returns the keys that a row's versions come to in the merged table, or under an answer.
func (r *row) keys() (keys [][]byte) {
	for _, side := range bothSides {
		if r.has(side) {
			keys = append(keys, r.key(side, merged), r.key(side, r.answer(side)))
		}
	}
	return keys
}

// keySide returns the side whose key a clean row gets. Only hidden keys can differ from the base's and from each other.
func (r *row) keySide() Side {
	switch {
	case !r.has(Ours):
		return Theirs
	case !r.has(Theirs) || !r.moved(Theirs):
		return Ours
	case r.moved(Ours) && bytes.Compare(r.sides[Ours].Key, r.sides[Theirs].Key) < 0:
		return Ours
	default:
		return Theirs
	}
}

// joinRivals joins the rows that come to one key. If two would both stay there, or would share a value that children
// refer to, they are a tangle. It reports whether any of that is news.
func (t *tracker) joinRivals() (news bool) {
	first := map[string]*row{}
	for _, r := range t.rows {
		for _, key := range r.keys() {
			if first[string(key)] == nil {
				first[string(key)] = r
			}
			news = share(first[string(key)], r) || news
		}
	}
	taken := map[claim]*row{}
	for _, r := range t.rows {
		if r.isTangled() || r.goes() {
			continue
		}
		for _, c := range r.claims() {
			if rival := taken[c]; rival != nil {
				rival.tangle()
				share(rival, r)
				news = true
			}
			taken[c] = r
		}
	}
	return news
}

// A claim is a key or, with a link, what that refers to.
type claim struct {
	link  *link
	value string
}

// claims returns what a clean row has for itself alone in the merged table.
func (r *row) claims() []claim {
	claims := []claim{{value: string(r.key(r.keySide(), merged))}}
	for _, l := range r.table.referred {
		if values := r.target(l); !l.byKey && !rowops.HasNull(values) {
			claims = append(claims, claim{l, l.AsParent(values)})
		}
	}
	return claims
}

// target returns the values by which a link refers to a row in the merged tables, which must have it.
func (r *row) target(l *link) (values []value.Value) {
	for _, i := range l.TargetColumns {
		values = append(values, r.value(merged(r, i), i, merged))
	}
	return values
}

// staysForOurChildren reports whether our children of a row of ours can be left as they are.
func (r *row) staysForOurChildren(l *link) bool {
	if !r.has(Theirs) && (r.has(Base) || r.isTangled()) || r.isNewInATangle() {
		return false
	}
	return rowops.EqualValues(r.target(l), rowops.Pick(r.sides[Ours].values, l.TargetColumns))
}
