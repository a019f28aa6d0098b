package conflict

import (
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// A Source is a commit to be merged in, and what conflict rows call it.
type Source struct {
	Name   string
	Commit *history.Commit
}

// A Mode says what a merge asks about, besides clashes.
type Mode int

// The modes. Each asks all that the one before it does. Their numbers are stored.
const (
	Plain Mode = iota
	// Guarded asks before work that ours has is taken back by a hold or a rejection.
	Guarded
	// Review asks about each hold that a rule has on a source.
	Review
)

// Merge merges any number of sources into ours, in order, as one merge. If ours is on another branch than main, that
// one's head may be given, and a review then judges names by it. Otherwise main is nil.
func Merge(ctx context.Context, g *history.Graph, main, ours *history.Commit, sources []Source, mode Mode) (Result, error) {
	s, err := startSeries(ctx, g, main, ours, mode)
	if err != nil {
		return Result{}, err
	}
	merged, err := s.playAll(ctx, sources)
	if err != nil {
		return Result{}, err
	}
	if !s.inTurn || merged.Conflicts.Count() == 0 {
		outcome, err := outcomeOf(ctx, g, merged)
		if outcome.Open != nil {
			outcome.Open.Mode = mode
		}
		return outcome, err
	}
	o, err := s.open(ctx, merged)
	if err != nil {
		return Result{}, err
	}
	return Result{Data: merged.Data, Parents: merged.Parents, Conflicts: o.Count(), Open: o}, nil
}

// startSeries returns a series without turns.
func startSeries(ctx context.Context, g *history.Graph, main, ours *history.Commit, mode Mode) (*series, error) {
	m, err := merge.Start(ctx, g, ours)
	if err != nil {
		return nil, err
	}
	s := newSeries(g, m, ours, mode, false)
	s.main = main
	return s, nil
}

// playAll plays the turns of some sources, without any answers.
func (s *series) playAll(ctx context.Context, sources []Source) (merge.Result, error) {
	s.inTurn = len(sources) > 1
	for _, src := range sources {
		if err := s.play(ctx, len(s.turns), src, nil); err != nil {
			return merge.Result{}, err
		}
	}
	return s.result(ctx)
}

// A Result is a merge whose conflicts, if it has any, are ready for people to settle.
type Result struct {
	// Data and Parents are as in merge.Result.
	Data    table.Snapshot
	Parents []*history.Commit
	// Facts are for the commit to record. If there are conflict rows, Open has them instead.
	Facts history.Fields
	// Conflicts is the number of conflict rows, and Open holds them. Without any it is nil.
	Conflicts int
	Open      *Open
}

// Apply is merge.Apply, with its conflicts made ready for people.
func Apply(ctx context.Context, g *history.Graph, base, ours, theirs merge.Version, name string) (Result, error) {
	merged, err := merge.Apply(ctx, g, base, ours, theirs, name)
	if err != nil {
		return Result{}, err
	}
	return outcomeOf(ctx, g, merged)
}

// outcomeOf completes a merge's conflicts: it fills in their sides, and finds their authors.
func outcomeOf(ctx context.Context, g *history.Graph, merged merge.Result) (Result, error) {
	outcome := Result{Data: merged.Data, Parents: merged.Parents}
	if merged.Conflicts.Count() == 0 {
		for _, in := range merged.Inputs {
			for _, h := range in.Asked {
				outcome.Facts = append(outcome.Facts, history.AskedField(h))
			}
		}
		return outcome, nil
	}
	o, err := openOf(ctx, g, merged)
	if err != nil {
		return Result{}, err
	}
	outcome.Conflicts = o.Count()
	outcome.Open = o
	return outcome, nil
}

// openOf returns a merge of one source as an open merge.
func openOf(ctx context.Context, g *history.Graph, merged merge.Result) (*Open, error) {
	o, err := newOpen(g, merged)
	if err == nil {
		err = o.adopt(ctx, merged.Conflicts)
	}
	if err != nil {
		return nil, err
	}
	return o, o.findAuthors(ctx, merged)
}

// newOpen returns an open merge that has no conflicts yet.
func newOpen(g *history.Graph, merged merge.Result) (o *Open, err error) {
	o = &Open{
		graph:     g,
		opened:    merged.Data,
		checked:   merged.Data,
		conflicts: record.NewLedger(g.Env),
		mended:    record.NewLedger(g.Env),
		answers:   rowops.EmptyTree(g.Env).Edit(),
		log:       rowops.EmptyTree(g.Env).Edit(),
		edits:     rowops.EmptyTree(g.Env).Edit(),
		versions:  map[storedVersion]*versionReader{},
	}
	o.use(merged.Data.Edit())
	o.forgetWhereabouts()
	o.Parents = slices.Grow(o.Parents, len(merged.Parents))
	for _, c := range merged.Parents {
		o.Parents = append(o.Parents, c.Hash)
	}
	store := func(v merge.Version) storedVersion {
		stored, failure := storeVersion(v)
		err = cmp.Or(err, failure)
		return stored
	}
	o.Ours = store(merged.Ours)
	o.Opened = store(merge.Version{Data: &merged.Data}).Data
	for _, in := range merged.Inputs {
		o.Sources = append(o.Sources, storedSource{Name: in.Name, Base: store(in.Base), Theirs: store(in.Theirs), Before: store(in.Before), Asked: in.Asked})
	}
	return o, err
}

// adopt takes over the conflicts of the only source.
func (o *Open) adopt(ctx context.Context, conflicts *record.Ledger) error {
	if conflicts.Sources() == 1 && conflicts.BrokenConstraints() == 0 && o.conflicts.Count() == 0 {
		o.conflicts = conflicts.Clone()
		return nil
	}
	for c, err := range conflicts.All(nil) {
		if err != nil {
			return err
		}
		c.Source = 0
		if c.Kind.IsConstraint() {
			err = o.fillSides(ctx, c, Base, Ours, Theirs)
		}
		if err := cmp.Or(err, o.conflicts.Add(c), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}
