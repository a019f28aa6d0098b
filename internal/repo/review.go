package repo

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
)

// Accept is MergeAll for branches that waited for review. It always makes a commit, which records them as accepted by
// who. That is what lets work land that a rule would hold.
func (w *Work) Accept(ctx context.Context, sources []Source, who Authorship, message string) (MergeOutcome, error) {
	if err := w.RequireClean(); err != nil {
		return MergeOutcome{}, err
	}
	own := w.Repo.Graph.Ancestry(w.Head)
	var fresh []Source
	for _, src := range sources {
		merged, err := own.Contains(src.Commit)
		if err != nil {
			return MergeOutcome{}, err
		}
		if !merged {
			fresh = append(fresh, src)
		}
	}
	if len(fresh) == 0 {
		return MergeOutcome{Kind: UpToDate}, nil
	}
	return w.mergeAndCommit(ctx, fresh, who, message, verdictsOn(fresh, false))
}

func verdictsOn(sources []Source, rejected bool) (fields history.Fields) {
	for _, src := range sources {
		fields = append(fields, history.Verdict{Head: src.Commit.Hash, Branch: src.Name, Rejected: rejected}.Field())
	}
	return fields
}

// Reject returns a new commit that follows shared and some branches, and has shared's tables. Whoever has their
// commits therefore takes them back by merging it, and they stay readable.
func (r *Repo) Reject(ctx context.Context, shared *history.Commit, sources []Source, who Authorship, why string) (_ *history.Commit, err error) {
	draft := history.Draft{Parents: []*history.Commit{shared}, Author: who.Author, Time: who.Time, Message: why}
	for _, src := range sources {
		if !slices.Contains(draft.Parents, src.Commit) {
			draft.Parents = append(draft.Parents, src.Commit)
		}
	}
	draft.Fields = verdictsOn(sources, true)
	if draft.Data, err = r.Graph.Snapshot(ctx, shared); err != nil {
		return nil, err
	}
	return r.Graph.Write(ctx, draft)
}

// RulesAt returns the rules of a commit. It seldom has to build that commit's tables.
func (w *Work) RulesAt(ctx context.Context, c *history.Commit) (rules.Rules, error) {
	return rules.At(ctx, w.Repo.Graph, c, w.Head)
}

// Breaches returns what the rules of a shared commit would hold of the work that leads to tip.
func (w *Work) Breaches(ctx context.Context, shared, tip *history.Commit) ([]rules.Breach, error) {
	g := w.Repo.Graph
	inForce, err := w.RulesAt(ctx, shared)
	if !inForce.Guarded() || err != nil {
		return nil, err
	}
	commits, err := g.Ancestry(shared).Missing(tip)
	if err != nil {
		return nil, err
	}
	return inForce.Judge(ctx, g, commits, func() (table.Delta, error) { return g.DeltaSince(ctx, shared, tip) })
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
