package repo

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/dispute"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/split"
	"tabletrail/internal/data/table"
)

// Review is MergeAll for branches that waited. Each hold that a rule has on one is a conflict row, which accept answers
// with theirs. It never fast-forwards: the commit of a curator is what lets work land that a rule would hold.
func (w *Work) Review(ctx context.Context, sources []Source, accept bool, who Authorship, message string, facts ...history.Field) (MergeOutcome, error) {
	if err := w.RequireClean(); err != nil {
		return MergeOutcome{}, err
	}
	if has, err := w.hasAll(sources); has || err != nil {
		return MergeOutcome{Kind: UpToDate}, err
	}
	outcome, err := w.mergeAndCommit(ctx, sources, conflict.Review, who, message, append(facts, history.Field{Tag: history.TagReviewed})...)
	if w.steppedFrom != nil {
		w.factsBeforeMerge = w.factsBeforeMerge.With(history.Field{Tag: history.TagSteppedFrom, Bytes: w.steppedFrom.Hash[:]})
	}
	if !accept || outcome.Conflicts == 0 || err != nil {
		return outcome, err
	}
	open, err := w.OpenMerge(ctx)
	if err != nil {
		return outcome, err
	}
	if w.Data, err = open.AcceptRules(ctx); err != nil {
		return outcome, err
	}
	if w.Merge, err = open.Save(ctx); open.Count() > 0 || err != nil {
		return MergeOutcome{Conflicted, open.Count()}, err
	}
	return MergeOutcome{Kind: Merged}, w.Commit(ctx, who, message)
}

// StepAside moves the branch to a shared commit if it has work of its own, all of which waits on one of some review
// branches. A review of that then has the shared branch as ours, as on any other laptop. Aborting it moves the branch back.
func (w *Work) StepAside(ctx context.Context, shared *history.Commit, sources []Source) error {
	g := w.Repo.Graph
	if landed, err := g.IsAncestor(w.Head, shared); landed || err != nil {
		return err
	}
	for _, src := range sources {
		if waits, err := g.IsAncestor(w.Head, src.Commit); waits || err != nil {
			if err := cmp.Or(err, w.RequireClean()); err != nil {
				return err
			}
			w.steppedFrom = w.Head
			return w.MoveTo(ctx, shared)
		}
	}
	return nil
}

// Reject returns a new commit that follows shared and some branches, and has shared's tables. Whoever has their
// commits therefore takes them back by merging it, and they stay readable.
func (r *Repo) Reject(ctx context.Context, shared *history.Commit, sources []Source, who Authorship, why string) (*history.Commit, error) {
	draft, err := conflict.Reject(ctx, r.Graph, shared, sources)
	if err != nil {
		return nil, err
	}
	draft.Author = who.Author
	draft.Time = who.Time
	draft.Message = why
	return r.Graph.Write(ctx, draft)
}

// HasTaken reports whether the open merge, or one that a shared commit lacks, has taken in a review branch.
func (w *Work) HasTaken(ctx context.Context, shared, head *history.Commit) (bool, error) {
	g := w.Repo.Graph
	merges, err := g.Ancestry(shared).Missing(w.Head)
	if err != nil {
		return false, err
	}
	if open, err := w.OpenMerge(ctx); err == nil {
		merges = append(merges, &history.Commit{Parents: open.Parents})
	} else if !errors.Is(err, ErrNoMerge) {
		return false, err
	}
	for _, c := range merges {
		if !c.IsChosen() {
			continue
		}
		if brought, err := g.BroughtBy(c); slices.ContainsFunc(brought, func(c *history.Commit) bool { return c.Hash == head.Hash }) || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// TakesBack reports whether moving the survey's own branch from shared to tip would take back work that it has, by a
// hold or a rejection that was made elsewhere.
func (r *Repo) TakesBack(ctx context.Context, shared, tip *history.Commit) (bool, error) {
	commits, err := r.Graph.Ancestry(shared).Missing(tip)
	if !slices.ContainsFunc(commits, dispute.TakesOut) || err != nil {
		return false, err
	}
	if follows, err := r.Graph.IsAncestor(shared, tip); !follows {
		return false, err
	}
	m, err := merge.Start(ctx, r.Graph, shared)
	if err != nil {
		return false, err
	}
	m.Guard()
	clashes, err := m.TryAdd(ctx, tip)
	return clashes > 0, err
}

// RulesAt returns the rules of a commit. It seldom has to build that commit's tables. Names go by the survey's main.
func (w *Work) RulesAt(ctx context.Context, c *history.Commit) (rules.Rules, error) {
	inForce, err := rules.At(ctx, w.Repo.Graph, c, w.Head)
	if err != nil {
		return inForce, err
	}
	main, err := w.RemoteHead(Survey, MainBranch)
	if main == nil {
		return inForce, err
	}
	if main.Hash == c.Hash {
		main = nil
	}
	return inForce.WithNamesAt(ctx, w.Repo.Graph, main)
}

// MainBeside returns the survey's head if the current branch is another, and otherwise nil.
func (w *Work) MainBeside() (*history.Commit, error) {
	if w.Branch == MainBranch {
		return nil, nil
	}
	return w.RemoteHead(Survey, MainBranch)
}

// Breaches returns what the rules of a shared commit would hold of the work that leads to tip.
func (w *Work) Breaches(ctx context.Context, shared, tip *history.Commit) ([]rules.Breach, error) {
	inForce, errRules := w.RulesAt(ctx, shared)
	branches, errBranches := w.Metadata.RemoteBranches(Survey)
	if err := errors.Join(errRules, errBranches); err != nil {
		return nil, err
	}
	return w.Repo.BreachesUnder(ctx, inForce, branches, shared, tip)
}

// BreachesUnder is Breaches, given the rules of the shared commit and the branches of its host.
func (r *Repo) BreachesUnder(ctx context.Context, inForce rules.Rules, branches history.Refs, shared, tip *history.Commit) ([]rules.Breach, error) {
	g := r.Graph
	commits, err := g.Ancestry(shared).Missing(tip)
	if err != nil {
		return nil, err
	}
	s, err := r.splitterOf(branches)
	if err != nil {
		return nil, err
	}
	s.Rules = inForce
	return s.Breaches(ctx, split.TargetAt(ctx, g, shared), commits, func() (table.Delta, error) { return g.DeltaSince(ctx, shared, tip) })
}

// Withdraws reports whether some commits take others' rows from the review branches of a host, as its rules forbid.
func (r *Repo) Withdraws(ctx context.Context, inForce rules.Rules, branches history.Refs, commits []*history.Commit) (bool, error) {
	s, err := r.splitterOf(branches)
	if err != nil {
		return false, err
	}
	s.Rules = inForce
	withdrawn, err := s.Withdrawn(ctx, commits)
	return len(withdrawn) > 0, err
}

// RemoteHead returns the head of a remote's branch as of the last fetch, or nil if it has no such branch or there is no
// such remote.
func (w *Work) RemoteHead(remote, branch string) (*history.Commit, error) {
	branches, err := w.Metadata.RemoteBranches(remote)
	if branches[branch].IsZero() || err != nil {
		return nil, err
	}
	return w.Repo.Graph.Load(branches[branch])
}
