package split

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/dispute"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/members"
	"tabletrail/internal/storage/chunk"
)

// Only its author or a curator may withdraw a held row. A laptop that has a colleague's work from a stick, and has not
// heard of its hold, can't know that a revert, a restore or an edit would do that.

// Withdrawn returns the waiting work from which some commits take rows without leave. A curator gives that by reviewing them.
// It leaves out the splits that they have not heard of, which stay whatever the commits do: see beside.go.
func (s *Splitter) Withdrawn(ctx context.Context, commits []*history.Commit) (reviews []chunk.Hash, err error) {
	edits := s.editsByMembers(commits)
	if len(edits) == 0 {
		return nil, nil
	}
	reopened := reopenedMerges{}
	brought := hashesOf(commits)
	for _, review := range s.reviews {
		if !brought[review.Hash] {
			continue
		}
		if taken, err := s.takesRowsFrom(ctx, reopened, commits[len(commits)-1], review); err != nil {
			return nil, err
		} else if taken {
			reviews = append(reviews, review.Hash)
		}
	}
	whole, err := s.overwrittenWhole(ctx, writeReader{graph: s.Graph, reopened: reopened}, edits, commits)
	return append(reviews, whole...), err
}

// takesRowsFrom reports whether any member's commit, between a review and a tip, undoes or writes over another's rows there.
func (s *Splitter) takesRowsFrom(ctx context.Context, reopened reopenedMerges, tip, review *history.Commit) (bool, error) {
	since, err := s.Graph.Ancestry(review).Missing(tip)
	if err != nil {
		return false, err
	}
	edits := s.editsByMembers(since)
	for _, c := range edits {
		if len(c.Parents) != 1 || !c.Fields.WentBack() {
			continue
		}
		if withdraws, err := s.withdraws(ctx, c, review); withdraws || err != nil {
			return withdraws, err
		}
	}
	return s.overwritesHold(ctx, writeReader{graph: s.Graph, reopened: reopened}, edits, since, review)
}

// editsByMembers returns those of some commits that no curator has made or reviewed, and that are not the program's.
func (s *Splitter) editsByMembers(commits []*history.Commit) []*history.Commit {
	return slices.DeleteFunc(unreviewed(s.Rules, commits), func(c *history.Commit) bool {
		return s.Rules.Trusts(c.Author) || !isByHand(c)
	})
}

// showsRowsOf reports whether a commit has the rows that a review holds: it has not heard of the split, or has joined them again.
func (s *Splitter) showsRowsOf(c, review *history.Commit) (bool, error) {
	own := s.Graph.Ancestry(c)
	if joined, err := own.Contains(review); joined || err != nil {
		return joined, err
	}
	return dispute.StillHas(s.Graph, own, review)
}

// isByHand reports whether a commit has anything that a person wrote or chose.
func isByHand(c *history.Commit) bool {
	if len(c.Parents) != 1 {
		return !c.Resolutions.IsZero()
	}
	return c.Fields.WentBack() || c.Holding() == nil && !rules.IsRejoining(c)
}

// withdraws reports whether a revert or a restore undoes somebody else's work in the rows that a review holds.
func (s *Splitter) withdraws(ctx context.Context, c, review *history.Commit) (bool, error) {
	if shows, err := s.showsRowsOf(c, review); !shows {
		return false, err
	}
	held, err := dispute.HoldingsOf(s.Graph, review)
	if err != nil {
		return false, err
	}
	work, err := s.Graph.WorkBehind(review)
	if err != nil {
		return false, err
	}
	held.Follow(work)
	if edits, err := held.HasWorkOf(ctx, c); !edits {
		return false, err
	}
	undone, err := s.undoneBy(c, work)
	for _, own := range undone {
		if members.Address(own.Author) == members.Address(c.Author) {
			continue
		}
		if waits, err := held.HasWorkOf(ctx, own); waits || err != nil {
			return waits, err
		}
	}
	return false, err
}

// undoneBy returns those of some commits that a revert or a restore may undo.
func (s *Splitter) undoneBy(c *history.Commit, work []*history.Commit) ([]*history.Commit, error) {
	if c.Reverted().IsZero() {
		return work, nil
	}
	reverted, err := s.Graph.Load(c.Reverted())
	if err != nil || len(reverted.Parents) > 1 {
		return work, err
	}
	return slices.DeleteFunc(work, func(own *history.Commit) bool { return own.Hash != reverted.Hash }), nil
}
