package conflict

import (
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/split"
	"tabletrail/internal/data/table"
)

// A turn is the merge of one source, while it is played.
type turn struct {
	playedTurn
	series *series
	// number is that of the source, and answers are those that were stored for it, oldest first.
	number  int
	answers []storedAnswer
	// ruled are its conflicts of kind rule. emptied are those that were accepted, and all of whose work was turned down with another.
	// Of those that are thinned, some may have been.
	ruled, emptied, thinned []*record.Conflict
	// respelled are the rows whose new keys those turn down, and sparesNone says that this has failed: see rules_respelled.go.
	respelled  []bases.Doubt
	sparesNone bool
	// inForce are the rules that judge it. turnedDown are the holds that were taken out of it, once all have their answers.
	inForce    rules.Rules
	turnedDown []split.Hold
	// doubts are the places in which it is made to clash.
	doubts []bases.Doubt
	// unasked is set with them.
	unasked *unaskedMerge
	// justClosed says that the running statement has caused one of them. Nobody has seen its conflict row yet.
	justClosed bool
	// open is the merge that it would be by itself, or nil if nothing needs that.
	open *Open
	// carried are the rounds of answers that have been carried out.
	carried []*round
	// met has the cell, row or table of each conflict that has arisen in it, before its answers or from them.
	met map[location]bool
	// unprompted are the conflicts that it had before any answer.
	unprompted map[record.Identity]bool
}

// A fit is an answer, and the open conflict that it is to.
type fit struct {
	storedAnswer
	conflict *record.Conflict
}

// staysInPlace reports whether an answer makes no row come or go, and changes no definition.
func (f fit) staysInPlace() bool {
	return f.kind == record.Cell && !f.parts(f.conflict) || f.kind == record.Rule || standsAlone(f.conflict) && f.takes(Ours)
}

// mayRescue reports whether an answer may keep a parent, and so bring back its children.
func (f fit) mayRescue(catalog *table.Catalog) bool {
	return f.mayKeepRow() && hasChildren(catalog, f.conflict.Table)
}

// mayKeepRow reports whether an answer may keep a row that a side has deleted.
func (f fit) mayKeepRow() bool {
	side, _ := f.side()
	return f.conflict.Kind == record.Delete && (f.Take == "" || f.conflict.Sides[side].Data != nil)
}

// mayUndo reports whether an answer may change more than its conflict row shows, other than by keeping ours.
func (f fit) mayUndo() bool { return !standsAlone(f.conflict) && !f.takes(Ours) }

// settle carries out the turn's answers, and hands the tables and the conflicts that remain to the batch.
func (t *turn) settle(ctx context.Context) error {
	b := t.series.batch
	tables, remaining := b.merger.State()
	merged := readerOf(tables)
	if len(t.answers)+len(t.ruled)+remaining.BrokenConstraints() > 0 {
		if err := t.replay(ctx); err != nil {
			return err
		}
		if err := t.logVoidAnswers(); err != nil {
			return err
		}
		t.series.first.follow(t.open.opened.Catalog, t.open.editor.Catalog())
		if t.open.rescued { // what has come back is in none of its commits
			t.footprint = wideFootprint
		}
		tables = t.open.editor
		remaining = t.open.conflicts
		b.log = t.open.log
		t.series.logged = t.open.Logged
	}
	for c, err := range remaining.All(nil) {
		if err != nil {
			return err
		}
		if err := identify(c, merged); err != nil {
			return err
		}
		c.Source = len(b.sources)
		c.Stamp = stampOf(c, t.number)
		c.FollowsAnswer = t.open != nil && c.Kind != record.Rule && !t.unprompted[c.Stamp.Identity]
		t.unanswered.toggle(c)
		isSame := func(other *record.Conflict) bool { return locationOf(other) == locationOf(c) }
		if c.Aspects&record.OfExistence != 0 && c.Sides[Ours].Data == nil && !slices.ContainsFunc(t.series.drops, isSame) {
			t.series.drops = append(t.series.drops, c)
		}
		if err := b.conflicts.Add(c); err != nil {
			return err
		}
	}
	t.noteAnswers(tables.Catalog())
	b.enter(t.playedTurn, tables)
	return nil
}

// noteAnswers tells the series what the turn's answers have changed.
func (t *turn) noteAnswers(catalog *table.Catalog) {
	for _, r := range t.carried {
		t.series.effects.add(r)
		if slices.ContainsFunc(r.fits, fit.mayUndo) {
			t.footprint.addEffect(catalog, r.effect)
		}
		for _, f := range r.fits {
			t.series.closed.add(f)
			if !f.staysInPlace() || f.mayRescue(catalog) || t.open.rescued {
				t.series.batch.opened = &t.open.opened
			}
		}
	}
}

// identify tells a conflict in a cell which row it is in, since later turns may give that another key.
func identify(c *record.Conflict, merged *versionReader) error {
	if !c.InCell() || c.Mark != nil {
		return nil
	}
	row, err := merged.row(c.Table, c.Key)
	if row.Data != nil {
		c.Mark = table.WithID(nil, []byte{}, row.ID())
	}
	return err
}

// replay opens the turn, and gives it its answers: first those about rules, on which its merge depends, and then the
// others, statement by statement.
func (t *turn) replay(ctx context.Context) error {
	if err := t.begin(ctx); err != nil {
		return err
	}
	for _, c := range t.ruled {
		var err error
		if a, answered := t.answerToRule(c); answered {
			if slices.Contains(t.emptied, c) {
				a.Take = Ours.String()
			}
			r := &round{fits: []fit{{a, c}}}
			if a.takes(Theirs) && c.Table != nil {
				r.effect = effect{c.Table.ID: nil}
			}
			t.carried = append(t.carried, r)
			err = t.open.carryOut(ctx, t.asAccepted(c), a.Answer)
		}
		if err != nil {
			return err
		}
	}
	if err := t.restoreTurnedDown(ctx); err != nil {
		return err
	}
	if err := t.noteUnprompted(); err != nil {
		return err
	}
	answers := slices.DeleteFunc(slices.Clone(t.answers), func(a storedAnswer) bool { return a.kind == record.Rule })
	for len(answers) > 0 {
		size := slices.IndexFunc(answers, func(a storedAnswer) bool { return a.round != answers[0].round })
		if size < 0 {
			size = len(answers)
		}
		if err := t.replayRound(ctx, answers[:size]); err != nil {
			return err
		}
		answers = answers[size:]
	}
	return nil
}

func (t *turn) noteUnprompted() error {
	t.unprompted = map[record.Identity]bool{}
	for c, err := range t.open.conflicts.All(nil) {
		if err != nil {
			return err
		}
		t.unprompted[stampOf(c, t.number).Identity] = true
	}
	return nil
}

// logVoidAnswers logs each answer whose conflict an earlier turn's answer has taken away, unless the turn asks something else
// there. One at a time it would not have been given, so it stays out of the commits that later turns go on from.
func (t *turn) logVoidAnswers() error {
	for c, err := range t.open.conflicts.All(nil) {
		if err != nil {
			return err
		}
		t.meet(c)
	}
	asked := map[location]bool{}
	for at := range t.met {
		asked[t.series.first.at(at)] = true
	}
	for _, a := range t.answers {
		cell := t.series.first.at(a.location())
		row := location{table: cell.table, key: cell.key}
		if a.asLogged[0] == nil || asked[location{table: cell.table}] || asked[row] || asked[cell] {
			continue
		}
		asked[cell] = true
		t.open.Logged++
		if err := t.series.log.Put(logKey(a.asLogged[0], t.open.Logged), a.asLogged[1]); err != nil {
			return err
		}
	}
	return nil
}

func (t *turn) meet(c *record.Conflict) {
	at := location{table: locationOf(c).table}
	if standsAlone(c) {
		at.key, at.column = string(c.Key), c.ColumnID()
	}
	t.met[at] = true
}

// begin opens the source that was just merged, as the only one.
func (t *turn) begin(ctx context.Context) error {
	b := t.series.batch
	merged, err := b.merger.LastResult(ctx)
	if err != nil {
		return err
	}
	merged.Inputs[0].Base = t.Base
	if in := &merged.Inputs[0]; in.Before.Data == nil && len(b.sources) > 0 {
		var before table.Snapshot
		if before, err = b.tables.Snapshot(ctx); err != nil {
			return err
		}
		in.Before.Data = &before
	}
	if t.open, err = newOpen(t.series.graph, merged); err != nil {
		return err
	}
	t.open.Sources[0].Head = t.head.Hash
	t.open.Mode = t.series.mode
	t.open.log = b.log
	t.open.Logged = t.series.logged
	t.open.loggedBefore = t.series.logged
	t.met = map[location]bool{}
	err = t.open.adopt(ctx, merged.Conflicts)
	for i := 0; i < len(t.ruled) && err == nil; i++ {
		err = t.open.conflicts.Add(t.ruled[i])
	}
	if err != nil {
		return err
	}
	return t.keepSpellings(ctx)
}

// replayRound gives the answers of one statement again.
//
// An earlier turn may have changed this one's conflict rows since. The answers whose rows are as they were shown still stand,
// or else one answer would take back others, and so change rows that it didn't show. But they may not settle a row that
// nobody has answered. Then only those stand that concern nothing but their own rows, or failing that none.
func (t *turn) replayRound(ctx context.Context, answers []storedAnswer) error {
	r, err := t.match(answers)
	if err != nil {
		return err
	}
	isAsAsked := len(r.fits) == len(r.open) || len(r.fits) == len(answers) && answers[0].asked == r.asked
	if !isAsAsked { // a definition doesn't show all that goes with it, which may be more by now
		r.leaveOut(func(f fit) bool { return f.kind == record.Schema })
	}
	stands, err := t.tryRound(ctx, r, isAsAsked)
	if !stands && err == nil {
		r.leaveOut(func(f fit) bool { return !standsAlone(f.conflict) })
		stands, err = t.tryRound(ctx, r, false)
	}
	if stands {
		t.open = r.outcome
		t.carried = append(t.carried, r)
	} else {
		r.leaveOut(func(fit) bool { return true })
	}
	t.series.spent = append(t.series.spent, r.spent...)
	return err
}

// tryRound is try, but reports whether the round stands. Unless the turn is as it was asked, it must leave the other rows open.
func (t *turn) tryRound(ctx context.Context, r *round, isAsAsked bool) (bool, error) {
	stands, err := t.try(ctx, r)
	if stands && slices.ContainsFunc(r.fits, fit.mayUndo) {
		var held bool
		held, err = t.holdsBack(ctx, r)
		stands = !held && err == nil
	}
	if stands && !isAsAsked {
		return t.leavesOthers(r)
	}
	return stands, err
}

// holdsBack reports whether a round must ask again, since it would undo an earlier turn's answer that the curator
// didn't have in sight. With unseen answers that is any, and also what an earlier turn merged without a conflict.
func (t *turn) holdsBack(ctx context.Context, r *round) (bool, error) {
	if !r.fits[0].Unseen {
		return t.series.effects.meetsUnseen(r.fits[0].round, r.effect), nil
	}
	merged, err := t.series.mergedSoFar(ctx)
	if err != nil {
		return false, err
	}
	if !t.series.effects.meetsUnseen(0, r.effect) && !merged.meetsUnseen(0, r.effect) {
		return false, nil
	}
	for _, f := range r.fits {
		t.series.heldBack[f.stamp.Identity] = true
	}
	return true, nil
}

// A round is one statement's answers, beside the conflict rows that a turn has.
type round struct {
	// open are those rows but for the rules', and asked is their digest.
	open  map[record.Identity]bool
	asked questions
	// fits are the answers that still mean what they did, in the order of their rows, and spent those that don't.
	fits  []fit
	spent []storedAnswer
	// outcome is the turn's merge after the fits, and effect what they changed, unless all keep ours.
	outcome *Open
	effect  effect
	// upheld are the rows that its answers about constraints are for, whether or not they changed them.
	upheld []location
}

func (t *turn) match(answers []storedAnswer) (*round, error) {
	r := &round{open: map[record.Identity]bool{}}
	byIdentity := map[record.Identity]storedAnswer{}
	for _, a := range answers {
		byIdentity[a.stamp.Identity] = a
	}
	for c, err := range t.open.conflicts.All(nil) {
		if err != nil {
			return nil, err
		}
		if c.Kind == record.Rule {
			continue
		}
		c.Stamp = stampOf(c, t.number)
		t.meet(c)
		r.asked.toggle(c)
		r.open[c.Stamp.Identity] = true
		switch a, answered := byIdentity[c.Stamp.Identity]; {
		case !answered:
		case t.stillMeans(a, c):
			r.fits = append(r.fits, fit{a, c})
		default:
			r.spent = append(r.spent, a)
		}
	}
	return r, nil
}

// stillMeans reports whether an answer means for a conflict what it did when it was given. It never does if a preview
// showed other sides than these, unless an answer that the curator had not seen yet has changed the row.
func (t *turn) stillMeans(a storedAnswer, c *record.Conflict) bool {
	if a.Take != "" && a.hasOnlyLostColumns(c, t.series.first) {
		return true
	}
	if a.previewed != 0 && a.previewed != digestOfSides(c) {
		return a.standsAnyway(c) && t.series.effects.meetsUnseen(a.round, effect{c.Table.ID: {string(c.Key)}})
	}
	return a.stamp == c.Stamp || a.standsAnyway(c)
}

func (r *round) leaveOut(test func(fit) bool) {
	for _, f := range r.fits {
		if test(f) {
			r.spent = append(r.spent, f.storedAnswer)
		}
	}
	r.fits = slices.DeleteFunc(r.fits, test)
}

// try gives a round its outcome, and reports whether it has one. An old answer that is refused by now is no error, since
// its conflict row asks again.
func (t *turn) try(ctx context.Context, r *round) (ok bool, err error) {
	if len(r.fits) == 0 {
		return false, nil
	}
	r.outcome, err = t.after(ctx, r.fits)
	if err != nil && !r.fits[0].fresh {
		return false, ctx.Err()
	}
	r.effect = nil
	if err == nil && slices.ContainsFunc(r.fits, func(f fit) bool { return !f.takes(Ours) }) {
		r.effect, err = effectOf(ctx, t.open.checked, r.outcome.checked)
	}
	if err == nil {
		r.upheld, err = t.open.upheldBy(ctx, r.fits)
	}
	return err == nil, err
}

// after returns a copy of the turn's merge, after a statement with some answers.
func (t *turn) after(ctx context.Context, fits []fit) (*Open, error) {
	o := t.open.Clone()
	o.use(t.open.editor.Clone())
	for _, f := range fits {
		if err := o.makeRoomFor(ctx, f); err != nil {
			return nil, err
		}
	}
	for _, f := range fits {
		c, err := o.conflicts.Get(f.conflict.ID)
		if c != nil {
			c.Authors[Theirs] = f.authors[Theirs]
			if f.stamp == f.conflict.Stamp {
				c.Authors[Ours] = f.authors[Ours]
			}
			o.stale = true
			err = o.carryOut(ctx, c, f.Answer)
		}
		if err != nil {
			return nil, err
		}
	}
	data, err := o.editor.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	return o, o.Refresh(ctx, data)
}

// leavesOthers reports whether a round's outcome still has each conflict row that it didn't answer. Part of a sweep
// may not cause any either, since the rest of it would have mended those.
func (t *turn) leavesOthers(r *round) (bool, error) {
	others := maps.Clone(r.open)
	for _, f := range r.fits {
		delete(others, f.conflict.Stamp.Identity)
	}
	for c, err := range r.outcome.conflicts.All(nil) {
		if err != nil {
			return false, err
		}
		delete(others, stampOf(c, t.number).Identity)
	}
	return len(others) == 0 && (!r.fits[0].Sweeping || r.outcome.Count() == t.open.Count()-len(r.fits)), nil
}

// standsAlone reports whether a conflict is over a cell that is decided by itself, or over a row that has only one key.
func standsAlone(c *record.Conflict) bool {
	return c.Kind == record.Cell && !c.InReference() || c.Kind == record.Delete && len(c.Keys()) == 1
}
