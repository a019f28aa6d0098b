package repo

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
)

// CommitApart commits one change by itself. The uncommitted changes stay as they are, on top of it.
func (w *Work) CommitApart(ctx context.Context, who Authorship, message string, change func(table.Snapshot) (table.Snapshot, error), facts ...history.Field) error {
	if !w.Merge.IsZero() {
		return w.RequireClean()
	}
	return w.commitApart(ctx, who, history.Draft{Parents: []*history.Commit{w.Head}, Message: message}, change, facts)
}

const mergeBesideMessage = "Merge a change to the members"

// CommitBeside is CommitApart, but makes the commit on an ancestor of the head, and then merges it into the branch.
func (w *Work) CommitBeside(ctx context.Context, base *history.Commit, who Authorship, message string, change func(table.Snapshot) (table.Snapshot, error), facts ...history.Field) error {
	side, err := w.Elsewhere(ctx, base)
	if err == nil {
		err = side.CommitApart(ctx, who, message, change, facts...)
	}
	if err != nil {
		return err
	}
	w.notes = append(w.notes, side.notes...)
	return w.commitApart(ctx, who, history.Draft{Parents: []*history.Commit{w.Head, side.Head}, Message: mergeBesideMessage}, change, nil)
}

// MergeElsewhere returns a commit that has both a shared one and one of CommitBeside's, or nil if they clash. The
// branch stays as it is.
func (w *Work) MergeElsewhere(ctx context.Context, shared, beside *history.Commit, who Authorship) (*history.Commit, error) {
	side, err := w.Elsewhere(ctx, shared)
	if err != nil {
		return nil, err
	}
	outcome, err := side.mergeAs(ctx, []Source{{Name: w.Branch, Commit: beside}}, conflict.Plain, who, mergeBesideMessage)
	if outcome.Kind == Conflicted || err != nil {
		return nil, err
	}
	return side.Head, nil
}

// Elsewhere returns a clean Work at another commit, which is not to be saved.
func (w *Work) Elsewhere(ctx context.Context, c *history.Commit) (*Work, error) {
	side := &Work{Repo: w.Repo, Metadata: w.Metadata, Branch: w.Branch}
	return side, side.MoveTo(ctx, c)
}

func (w *Work) commitApart(ctx context.Context, who Authorship, draft history.Draft, change func(table.Snapshot) (table.Snapshot, error), facts []history.Field) error {
	working, uncommitted := w.Data, w.Facts
	committed, err := w.Repo.Graph.Snapshot(ctx, w.Head)
	if err != nil {
		return err
	}
	if w.Data, err = change(committed); err != nil {
		return err
	}
	if err := rules.CheckWayIn(committed, w.Data); err != nil { // which writeAlone doesn't ask of a merge
		return err
	}
	w.Facts = facts
	if err := w.writeAlone(ctx, draft, who); err != nil {
		return err
	}
	w.Facts = uncommitted
	w.Data, err = change(working)
	return err
}

// An Arrival is one move of main on the survey's home.
type Arrival struct {
	Head *history.Commit
	// Commits are those that main gained by it, oldest first.
	Commits []*history.Commit
	// Time is in Unix seconds, or 0 if the log doesn't say.
	Time int64
}

// follows reports whether the arrival descends from the head before it, which may be nil.
func (a Arrival) follows(before *history.Commit) bool {
	return slices.ContainsFunc(a.Commits, func(c *history.Commit) bool { return before == nil || slices.Contains(c.Parents, before.Hash) })
}

// EachArrival calls visit, oldest first, with each move that this laptop has heard of since main was at a commit, which
// may be nil. It reads only the commits that are new. A restored host's main may lack the commit for a while. Those
// moves count as part of the one that has it again.
func (w *Work) EachArrival(ctx context.Context, since *history.Commit, visit func(Arrival) error) error {
	g := w.Repo.Graph
	known := g.Ancestry()
	if since != nil {
		known.Add(since)
	}
	landings, err := w.landingsOutside(known)
	for _, l := range slices.Backward(landings) {
		arrival := Arrival{Time: l.Time}
		if err == nil {
			arrival.Head, err = g.Load(l.Commit)
		}
		if err == nil {
			arrival.Commits, err = known.Missing(arrival.Head)
		}
		if err == nil && arrival.follows(since) {
			since = arrival.Head
			known.Add(arrival.Head)
			err = errors.Join(visit(arrival), ctx.Err())
		}
	}
	return err
}

// landingsOutside returns, newest first, the moves of home's main to commits that a set lacks. The first is to where it
// was last heard to be, perhaps through a carrier.
func (w *Work) landingsOutside(known *history.Ancestry) (landings []Landing, err error) {
	head, err := w.RemoteHead(Survey, MainBranch)
	if head == nil {
		return nil, err
	}
	landings = []Landing{{Tip: Tip{Commit: head.Hash}}}
	home := w.Metadata.LatestHome()
	if w.Metadata.Remotes[home].Role == Carrier {
		return landings, nil
	}
	for l, err := range w.Metadata.landingsOn(home, MainBranch) {
		if err != nil {
			return nil, err
		}
		if !w.Repo.Store.Has(l.Commit) { // it may have gone with a recovery
			continue
		}
		if found, err := known.Find(l.Commit); found != nil || err != nil {
			return landings, err
		}
		landings = append(landings, l)
	}
	return landings, nil
}
