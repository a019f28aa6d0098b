package split

import (
	"context"
	"errors"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// One commit may give a child a parent, and a later one delete that parent. The backlog's net change doesn't show that
// the child ever had it, and yet the cascade must wait with its cause. If one commit does both, it only marks the child's
// table, and whatever looks like a cascade there may have come from any parent.

// A passage follows the rows of one child table through a backlog's commits.
type passage struct {
	*selection
	part *part
	ties []tie
	// changed has the keys that the commits so far have changed.
	changed map[string]bool
	// adopted has those to which they gave a parent, and stirred says that they changed a table above.
	adopted map[string]bool
	stirred bool
	// rerouted has the links by which they gave rows above another parent, from which a cascade would reach their children
	// too. Each is under the claim that the replacing of its row lays.
	rerouted map[claim][]*table.Link
	// unfollowed has those of the links for which an altered table hides what is below the row.
	unfollowed []*table.Link
	// reassigned says that a cascade of the commit that is being read came from a parent which that commit doesn't show.
	reassigned bool
}

// findPassedParents fills in passed, given the commits that have one parent.
func (b *backlog) findPassedParents(ctx context.Context, children []*part, work []*history.Commit) error {
	if len(work) == 0 || len(work) == 1 && len(work[0].Fields.Tagged(history.TagReassigned)) == 0 {
		return nil
	}
	var passages []*passage
	for _, p := range children {
		ties := slices.DeleteFunc(b.held.tiesOf(p), func(t tie) bool { return !b.held.mayCascade(t) })
		w := &passage{selection: b.held, part: p, ties: ties, changed: map[string]bool{}, adopted: map[string]bool{}}
		w.rerouted = map[claim][]*table.Link{}
		passages = append(passages, w)
	}
	for _, c := range work {
		own, err := b.graph.OwnDelta(ctx, c)
		for i := 0; i < len(passages) && err == nil; i++ {
			err = passages[i].read(ctx, c, own)
		}
		if err != nil {
			return err
		}
	}
	for _, p := range children {
		if err := p.forgetVanished(); err != nil {
			return err
		}
		if len(p.passed) > 0 {
			b.held.wanted = nil // it lacks these
		}
	}
	return nil
}

// read is given what one commit changed.
func (w *passage) read(ctx context.Context, c *history.Commit, own table.Delta) error {
	isMarked := func(l *table.Layout) bool { return c.Fields.Marks(history.TagReassigned, l.ID) }
	above := w.tablesAbove()
	w.reassigned = isMarked(w.part.Layout()) || slices.ContainsFunc(above, isMarked)
	mayCascade := ChangesParentOf(own, w.part.Layout())
	err := w.readRows(ctx, own, mayCascade)
	w.stirred = w.stirred || mayCascade
	for i := 0; i < len(above) && err == nil; i++ {
		err = w.noteRerouted(own, above[i])
	}
	return err
}

// tablesAbove returns the tables in which a cascade to the child may begin.
func (w *passage) tablesAbove() (tables []*table.Layout) {
	for _, t := range w.ties {
		for _, l := range tablesAbove(w.change.To.Links(), t.link.Target) {
			tables = withOnce(tables, l)
		}
	}
	return tables
}

func withOnce[T comparable](list []T, item T) []T {
	if slices.Contains(list, item) {
		return list
	}
	return append(list, item)
}

// noteRerouted notes the rows of a table above to which a commit gave a parent, with which they would be deleted.
func (w *passage) noteRerouted(own table.Delta, l *table.Layout) error {
	at := placeIn(own, l)
	ups := cascadesTo(w.change.To.Links(), l)
	if at < 0 || len(ups) == 0 {
		return nil
	}
	altered := slices.ContainsFunc(w.tablesAbove(), func(l *table.Layout) bool { return slices.ContainsFunc(w.partsOf(l), (*part).redefined) })
	referred := w.referredTies(l)
	reader := rowops.NewChangeReader(l)
	for change, err := range rowops.ConvertChanges(table.NewLenientConverter(own.Tables[at].Layout(), l), own.Tables[at].Rows) {
		if errors.Is(err, table.ErrRekey) {
			w.unfollowed = append(w.unfollowed, ups...)
			return nil
		}
		was, now, err := reader.Read(change, err)
		if err != nil {
			return err
		}
		for _, up := range ups {
			if gainsParent(up, was, now) {
				w.reroute(up, referred, now, altered && was != nil)
			}
		}
	}
	return nil
}

// referredTies returns a table's own ties for the columns that others refer to.
func (w *passage) referredTies(l *table.Layout) (ties []tie) {
	for _, link := range w.change.To.Links() {
		if link.Broken == nil && link.Target.ID == l.ID {
			ties = append(ties, newTie(l, link.TargetColumns, link.TargetColumns, false))
		}
	}
	return ties
}

func gainsParent(link *table.Link, was, now *table.Row) bool {
	isChanged := func(i int) bool { return was == nil || !was.Column(i).Equal(now.Column(i)) }
	return now != nil && slices.ContainsFunc(link.ChildColumns, isChanged)
}

func (w *passage) reroute(up *table.Link, referred []tie, row *table.Row, unfollowed bool) {
	if unfollowed {
		w.unfollowed = withOnce(w.unfollowed, up)
	}
	for _, t := range referred {
		c := t.claimOfRow(row).ofReplaced()
		w.rerouted[c] = withOnce(w.rerouted[c], up)
	}
}

func (w *passage) readRows(ctx context.Context, own table.Delta, mayCascade bool) error {
	l := w.part.Layout()
	at := placeIn(own, l)
	if at < 0 {
		return nil
	}
	spared := sparedBy(own)
	reader := rowops.NewChangeReader(l)
	for change, err := range rowops.ConvertChanges(table.NewLenientConverter(own.Tables[at].Layout(), l), own.Tables[at].Rows) {
		if errors.Is(err, table.ErrRekey) {
			return nil
		}
		was, now, err := reader.Read(change, err)
		if err != nil {
			return err
		}
		key := string(change.Key)
		if mayCascade && (w.changed[key] || len(w.rerouted)+len(w.unfollowed) > 0) {
			if err := w.noteLostParents(ctx, key, was, now, spared); err != nil {
				return err
			}
		}
		w.noteUnseenParents(key, was, now, spared)
		w.changed[key] = true
		if now != nil && slices.ContainsFunc(w.ties, func(t tie) bool { return t.claimOfRow(was) != t.claimOfRow(now) }) {
			w.adopted[key] = true
		}
	}
	return nil
}

func (w *passage) noteLostParents(ctx context.Context, key string, was, now *table.Row, spared []table.ID) error {
	var direct []claim
	above := map[claim]bool{}
	// Any row beyond these may be the cause.
	unknown := slices.Clone(w.unfollowed)
	for _, t := range w.ties {
		lost := t.claimOfRow(was)
		if lost == (claim{}) || lost == t.claimOfRow(now) || !t.mayHaveCascaded(now, nil, w.part.moved[key]) {
			continue
		}
		direct = append(direct, lost.unsettled(), lost.ofReplaced())
		if w.stirred && w.adopted[key] { // that parent may be new, or have had another key or parent than in the base
			unknown = append(unknown, t.link)
		}
		if err := w.addClaimsAbove(ctx, t.link, was, above); err != nil {
			return err
		}
	}
	for _, c := range slices.AppendSeq(slices.Clone(direct), maps.Keys(above)) {
		unknown = append(unknown, w.rerouted[c]...)
	}
	if direct == nil || !w.changed[key] && len(unknown) == 0 {
		return nil
	}
	for _, link := range unknown {
		maps.Copy(above, w.claimsToAnyRowAbove(w.change.To.Links(), link))
	}
	w.part.passed[key] = slices.Concat(w.part.passed[key], direct, claimsOutside(above, spared))
	return nil
}

// noteUnseenParents is for a row that may have had a parent only within one commit.
func (w *passage) noteUnseenParents(key string, was, now *table.Row, spared []table.ID) {
	for _, t := range w.ties {
		keptParent := was != nil && now != nil && t.claimOfRow(was) == t.claimOfRow(now) && !w.part.moved[key]
		if w.reassigned && !keptParent && t.mayHaveCascaded(now, nil, w.part.moved[key]) {
			above := w.claimsToAnyRowAbove(w.change.To.Links(), t.link)
			w.part.passed[key] = append(w.part.passed[key], claimsOutside(above, spared)...)
		}
	}
}

// forgetVanished takes out of passed the rows that are as in the base, or came and went. Nothing of those can wait.
func (p *part) forgetVanished() error {
	if len(p.passed) == 0 {
		return nil
	}
	kept := table.KeysOf(p.steps)
	for change, err := range p.Rows {
		if err != nil {
			return err
		}
		if p.passed[string(change.Key)] != nil {
			kept[string(change.Key)] = true
		}
	}
	maps.DeleteFunc(p.passed, func(key string, _ []claim) bool { return !kept[key] })
	return nil
}

// claimToAnyRow returns the claim that a table lays if anything in it waits.
func claimToAnyRow(l *table.Layout) claim { return claim{columns: string(l.ID) + " "} }

// claimsToAnyRowAbove returns that claim for each changed table in which a cascade through a link may have begun.
func (s *selection) claimsToAnyRowAbove(links []*table.Link, link *table.Link) map[claim]bool {
	claims := map[claim]bool{}
	for _, l := range tablesAbove(links, link.Target) {
		for _, p := range s.partsOf(l) {
			claims[claimToAnyRow(p.Layout())] = true
		}
	}
	return claims
}

// followPassedParents picks the rows that may have gone with a parent which waits.
func (s *selection) followPassedParents(p *part) {
	for _, parent := range s.parts {
		if len(p.passed) > 0 && parent.holdsAny() {
			s.lay(claimToAnyRow(parent.Layout()), func() string { return "it may have gone with a change to " + parent.Layout().Name + " that waits" })
		}
	}
	for _, key := range slices.Sorted(maps.Keys(p.passed)) {
		for _, c := range p.passed[key] {
			if reason := s.claimed[c]; reason != "" && !p.holds([]byte(key)) {
				s.holdRow(p, []byte(key), reason)
			}
		}
	}
}
