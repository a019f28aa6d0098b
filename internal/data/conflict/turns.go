package conflict

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A merge of several sources is a series of turns. In each, one source is merged in, and the answers given to its
// conflict rows are carried out by the code that settles a merge of that source alone. A new answer plays the series
// again. So the outcome is that of merging the sources one at a time, and no decision meets a later source's work.

// A series merges one source after another, and carries out answers between them.
type series struct {
	graph  *history.Graph
	merger *merge.Merger
	ours   *history.Commit
	mode   Mode
	// inTurn is false for a single source on which no rule has a hold. That needs no turns.
	inTurn bool
	// heads holds, for each source so far, the commit that was asked for.
	heads []chunk.Hash
	// before holds, for each source whose turn was opened, ours with the earlier sources in it.
	before map[int]*table.Snapshot
	// stored is room for the sources of a turn. All but the last are zero.
	stored []storedSource
	// masked holds the open conflicts for which the tables no longer have a place. The Merger can't keep those.
	masked []*record.Conflict
	// log holds what the turns have settled, and logged counts that.
	log    *tree.Editor
	logged int
	// overturned counts, for each location, the answers of earlier turns that chose anything but ours.
	overturned map[location]int
}

func startSeries(ctx context.Context, g *history.Graph, ours *history.Commit, mode Mode, inTurn bool) (*series, error) {
	m, err := merge.Start(ctx, g, ours)
	if err != nil {
		return nil, err
	}
	if mode >= Guarded {
		m.Guard()
	}
	return &series{
		ours:       ours,
		mode:       mode,
		graph:      g,
		merger:     m,
		inTurn:     inTurn,
		before:     map[int]*table.Snapshot{},
		log:        rowops.EmptyTree(g.Env).Edit(),
		overturned: map[location]int{},
	}, nil
}

// result returns the merge so far.
func (s *series) result(ctx context.Context) (merge.Result, error) {
	merged, err := s.merger.Result(ctx)
	if err != nil {
		return merge.Result{}, err
	}
	for source, data := range s.before {
		merged.Inputs[source].Before.Data = data
	}
	return merged, nil
}

// outcome returns the merge once all turns are played.
func (s *series) outcome(ctx context.Context) (merge.Result, error) {
	merged, err := s.result(ctx)
	for i := 0; i < len(s.masked) && err == nil; i++ {
		err = merged.Conflicts.Keep(s.masked[i])
	}
	return merged, err
}

// describe tells an open merge what it needs to play the series again.
func (s *series) describe(o *Open) {
	o.Mode = s.mode
	for i, head := range s.heads {
		o.Sources[i].Head = head
	}
}

// play takes one source's turn: it merges that in, and carries out the answers to its conflict rows.
func (s *series) play(ctx context.Context, src Source, answers []storedAnswer) error {
	if contained, err := s.merger.Has(src.Commit); contained || err != nil {
		return err
	}
	theirs, ruled, err := s.applyRules(ctx, src.Commit, answers)
	if err != nil {
		return err
	}
	if err := s.doubtVoidAnswers(ctx, theirs, answers); err != nil {
		return err
	}
	s.inTurn = s.inTurn || len(ruled) > 0
	s.heads = append(s.heads, src.Commit.Hash)
	before, earlier := s.merger.State()
	if theirs != src.Commit && len(theirs.RejectedHeads()) > 0 { // all of it is turned down, so there is nothing to ask
		s.merger.Pass(theirs, src.Name)
	}
	clashes, err := s.merger.Add(ctx, theirs, src.Name)
	if err != nil || !s.inTurn || clashes+len(ruled) == 0 {
		return err
	}
	t, err := s.beginTurn(ctx, before, ruled)
	if err != nil {
		return err
	}
	if err := t.replay(ctx, answers); err != nil {
		return err
	}
	return s.endTurn(t, earlier.Layouts())
}

// doubtVoidAnswers is for a change that was turned down, and that would now merge cleanly, because an earlier answer has
// brought back its row, say. It has the next merge clash there all the same, so that the change is asked about again.
func (s *series) doubtVoidAnswers(ctx context.Context, theirs *history.Commit, answers []storedAnswer) error {
	tables, _ := s.merger.State()
	doubts := map[record.Identity]bases.Doubt{}
	for _, a := range answers {
		if d, ok := a.turnsDownIn(tables.Catalog()); ok && s.overturned[a.location()] > 0 {
			doubts[a.stamp.Identity] = d
		}
	}
	if len(doubts) == 0 {
		return nil
	}
	trial := s.merger.Fork()
	if _, err := trial.Add(ctx, theirs, ""); err != nil {
		return err
	}
	_, conflicts := trial.State()
	for c, err := range conflicts.All(nil) {
		if err != nil {
			return err
		}
		delete(doubts, stampOf(c, nil).Identity)
	}
	s.merger.Doubt(theirs, slices.Collect(maps.Values(doubts)))
	return nil
}

// A turn is the merge of one source into all that came before it.
type turn struct {
	*Open
	series *series
	// earlier holds the conflicts of earlier sources that have no answer yet.
	earlier *record.Ledger
	// overturned holds where this turn's answers chose anything but ours.
	overturned []location
	// arose says in which of the turn's rounds each conflict was first seen, and rounds counts those.
	arose  map[record.Identity]int
	rounds int
}

// beginTurn opens the source that was just added, as if it were the only one.
func (s *series) beginTurn(ctx context.Context, before *table.Editor, ruled []*record.Conflict) (*turn, error) {
	merged, err := s.merger.LastResult(ctx)
	if err != nil {
		return nil, err
	}
	last := len(merged.Parents) - 2
	if merged.Inputs[0].Before.Data == nil {
		data, err := before.Snapshot(ctx)
		if err != nil {
			return nil, err
		}
		s.before[last] = &data
		merged.Inputs[0].Before.Data = &data
	}
	o, err := newOpen(s.graph, merged)
	if err != nil {
		return nil, err
	}
	// Storing the earlier sources again in each turn would cost the square of their number.
	clear(s.stored[max(0, len(s.stored)-1):])
	s.stored = append(s.stored, make([]storedSource, last+1-len(s.stored))...)
	s.stored[last] = o.Sources[0]
	o.Sources = s.stored
	s.describe(o)
	o.first = last
	o.log = s.log
	o.Logged = s.logged

	t := &turn{Open: o, series: s, earlier: merged.Conflicts.Clone(), arose: map[record.Identity]int{}}
	for c, err := range merged.Conflicts.Of(last) {
		if err == nil {
			err = errors.Join(t.earlier.Remove(c), o.adopt(ctx, c))
		}
		if err != nil {
			return nil, err
		}
	}
	for i := 0; i < len(ruled) && err == nil; i++ {
		err = o.conflicts.Add(ruled[i])
	}
	return t, err
}

// endTurn hands the tables, and the conflicts that remain, back to the Merger, whose ledger had some layouts before.
func (s *series) endTurn(t *turn, layouts []*table.Layout) error {
	conflicts := t.earlier
	// The ledger must name just the layouts that its conflicts have now. Restating them all in each turn would cost the
	// square of their number.
	isGone := func(l *table.Layout) bool { return t.editor.Catalog().Table(l.Name) != l }
	if !slices.Equal(layouts, conflicts.Layouts()) || slices.ContainsFunc(layouts, isGone) {
		conflicts = record.NewLedger(s.graph.Env)
		for c, err := range t.earlier.All(nil) {
			if err == nil {
				err = t.handBack(c, conflicts)
			}
			if err != nil {
				return err
			}
		}
	}
	for c, err := range t.conflicts.All(nil) {
		if err != nil {
			return err
		}
		c.Stamp = stampOf(c, s.overturned)
		if err := t.handBack(c, conflicts); err != nil {
			return err
		}
	}
	for _, at := range t.overturned {
		s.overturned[at]++
		s.overturned[location{table: at.table}]++
	}
	s.merger.SetState(t.editor, conflicts, t.log)
	s.log = t.log
	s.logged = t.Logged
	return nil
}

// handBack puts a conflict in the Merger's next ledger, in the terms of the tables as the turn has left them.
func (t *turn) handBack(stored *record.Conflict, next *record.Ledger) error {
	c, ok := stored.In(t.toCurrent)
	if ok || c.Key == nil {
		return next.Keep(c)
	}
	c.Masked = true // an answer dropped its table or column
	t.series.masked = append(t.series.masked, c)
	return nil
}

// replay carries out the source's answers, statement by statement as they were given.
func (t *turn) replay(ctx context.Context, answers []storedAnswer) error {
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

// replayRound carries out the answers that one statement gave, and then checks the tables as that statement did.
func (t *turn) replayRound(ctx context.Context, answers []storedAnswer) error {
	stamps := map[record.Identity]record.Stamp{}
	ids := map[record.Identity][]byte{}
	for c, err := range t.conflicts.All(nil) {
		if err != nil {
			return err
		}
		stamp := stampOf(c, t.series.overturned)
		stamps[stamp.Identity] = stamp
		ids[stamp.Identity] = c.ID
	}
	for _, a := range t.oldestFirst(answers, ids) {
		c, err := t.conflicts.Get(ids[a.stamp.Identity])
		if err != nil {
			return err
		}
		if c == nil {
			continue
		}
		asShown := stamps[a.stamp.Identity] == a.stamp
		if !asShown && !a.standsAnyway(c) {
			continue // an earlier turn has changed ours since the answer was given, so the row asks again
		}
		c.Authors[Theirs] = a.authors[Theirs]
		if asShown {
			c.Authors[Ours] = a.authors[Ours]
		}
		if !a.takes(Ours) {
			t.overturned = append(t.overturned, locationOf(c))
		}
		if err := t.repeat(ctx, c, a); err != nil {
			return err
		}
	}
	data, err := t.editor.Snapshot(ctx)
	if err != nil {
		return err
	}
	return t.Refresh(ctx, data)
}

// oldestFirst puts a round's answers in the order in which their conflicts, which are among the open ones, arose. One at
// a time, the older would have been settled first. That may mend what a decision broke, at no cost to the constraint.
func (t *turn) oldestFirst(answers []storedAnswer, open map[record.Identity][]byte) []storedAnswer {
	t.rounds++
	for identity := range open {
		t.arose[identity] = cmp.Or(t.arose[identity], t.rounds)
	}
	return slices.SortedStableFunc(slices.Values(answers), func(a, b storedAnswer) int {
		return cmp.Compare(t.arose[a.stamp.Identity], t.arose[b.stamp.Identity])
	})
}
