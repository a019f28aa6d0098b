package split

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/dispute"
)

// A new split takes the place of the reviews that its backlog was joined with. If a member has written over a colleague's
// held value, that value would then wait nowhere. So such a review stays, and the backlog is split beside it.
//
//	T1 ── H1 ── R1 ──────────┐       R1 stays on its branch
//	  \                       \
//	   T2 ── H2 ── R2 ──────── J     H2 lands, and J is the head of a second branch
//
// J has R1, since R2's rows are built on those. Whoever takes the second branch so takes the first too.

// mustStay reports whether a member has written over another's rows in a review that could not land by itself. That edit
// may have come with an earlier sync. A review that another branch is built on stays too, unless the backlog decides.
func (s *Splitter) mustStay(ctx context.Context, reopened reopenedMerges, b *backlog, review *history.Commit) (bool, error) {
	if !s.Rules.Guarded() {
		return false, nil
	}
	if built, err := s.isBuiltOn(review); built && !b.decides() || err != nil {
		return err == nil, err
	}
	if taken, err := s.takesRowsFrom(ctx, reopened, b.tip(), review); !taken {
		return false, err
	}
	alone, err := s.open(ctx, b.shared, review)
	if err == nil {
		err = s.applyRules(ctx, alone)
	}
	return err == nil && alone.mustWait(), err
}

// isBuiltOn reports whether a later split was joined with a review. Its base would be unknown, were those rows held anew.
func (s *Splitter) isBuiltOn(review *history.Commit) (built bool, err error) {
	for i := 0; i < len(s.whole) && !built && err == nil; i++ {
		var own *history.Commit
		if own, err = beforeJoins(s.Graph, s.whole[i]); err == nil && own.WaitsForReview() && own.Hash != review.Hash {
			built, err = s.Graph.IsAncestor(review, s.whole[i])
		}
	}
	return built, err
}

func (b *backlog) decides() bool {
	return slices.ContainsFunc(b.input.Brought, func(c *history.Commit) bool { return c.IsChosen() || c.TurnsDown() || !c.Resolutions.IsZero() })
}

// holdBeside picks what depends on the rows of a review that stays. Edits of those rows need no picking: they clash with the
// shared version, unless they agree with it.
func (b *backlog) holdBeside(ctx context.Context, review *history.Commit) error {
	held, err := dispute.HoldingsOf(b.graph, review)
	if err != nil {
		return err
	}
	if repeats, err := bringsBack(ctx, b.graph, review, held, b.change); repeats || err != nil {
		b.untraced = true
		return err
	}
	const reason = "it refers to a row that waits"
	referrers, err := b.referrersTo(ctx, review, held)
	for _, r := range referrers {
		p := b.held.parts[r.table]
		if r.key == nil {
			b.held.holdTables([]*part{p}, reason)
		} else {
			b.held.holdRow(p, r.key, reason)
		}
	}
	return err
}

// maySplitBeside reports whether a backlog that can't be split as it was joined may be as it was sent. That helps where
// others' landed work has left the held rows without a known base. A decision about them must stay with them.
func (s *Splitter) maySplitBeside(b *backlog) bool {
	return b.unjoined != nil && !s.Rules.HoldBacklog && !b.unproved && !b.untraced && !b.decides()
}

// joinBeside joins what waits, if any review stays, with the branches of all those that it has not heard of. With only some
// of a row's held versions, its base would be unknown. Work that changes a definition is not joined, since held values might go with their column.
func (s *Splitter) joinBeside(ctx context.Context, b *backlog, out *Outcome) error {
	if len(b.beside) == 0 || b.change.From.Hash() != b.change.To.Hash() {
		return nil
	}
	unheard, err := s.unheard(b.shared.Has, b.tip())
	if err != nil {
		return err
	}
	for _, review := range unheard {
		out.Beside = append(out.Beside, review.Hash)
	}
	var heads []*history.Commit
	brought, stays := hashesOf(b.input.Brought), hashesOf(unheard)
	for _, head := range s.whole {
		sent, err := beforeJoins(s.Graph, head)
		if err != nil {
			return err
		}
		switch {
		case stays[sent.Hash]:
			out.Beside = append(out.Beside, head.Hash)
		case sent.WaitsForReview() && brought[sent.Hash]:
			out.Replaces = append(out.Replaces, head.Hash)
		default:
			continue
		}
		heads = append(heads, head)
	}
	below := history.Union(heads, unheard)
	slices.Reverse(below) // the newest brings most of the others along
	return b.joinWaiting(ctx, out, below...)
}

// joinWaiting joins what waits with each of some commits that it doesn't clash with.
func (b *backlog) joinWaiting(ctx context.Context, out *Outcome, others ...*history.Commit) error {
	for _, other := range others {
		both, err := join(ctx, b.shared, out.Waits, other)
		if err != nil {
			return err
		}
		if both != nil && both != out.Waits {
			out.Waits = both
			out.Made = append(out.Made, both)
		}
	}
	return nil
}
