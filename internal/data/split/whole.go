package split

import (
	"context"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/rules"
)

// Whole returns the outcome of a backlog that must wait whole. That too is joined with the reviews that it bears on, or
// else its base would have additions that the branch has put back.
func (s *Splitter) Whole(ctx context.Context, m *merge.Merger, tip *history.Commit) (Outcome, error) {
	if unheard, err := s.unheard(m.Has, tip); len(unheard) == 0 || err != nil {
		return Outcome{Waits: tip}, err
	}
	b, err := s.open(ctx, m, tip)
	if err == nil {
		b, err = s.rejoinOvertaken(ctx, b)
	}
	if err != nil {
		return Outcome{}, err
	}
	return s.waitWhole(ctx, b, tip)
}

// waitWhole returns the commits by which a backlog, which was sent as tip, goes on with its author's review branch.
func (s *Splitter) waitWhole(ctx context.Context, b *backlog, tip *history.Commit) (Outcome, error) {
	out := Outcome{Waits: b.tip(), Made: b.made}
	earlier, sent, err := s.joinedEarlier(tip)
	if err == nil {
		err = s.joinBeside(ctx, b, &out)
	}
	if earlier == nil || err != nil {
		return out, err
	}
	if sent.Hash == tip.Hash {
		return Outcome{Waits: earlier, Beside: out.Beside}, nil
	}
	err = b.joinWaiting(ctx, &out, earlier) // so that its branch goes on
	return out, err
}

// joinedEarlier returns the head of a review branch that is an earlier sync of a tip's author, as it was joined, or nil.
// It also returns that sync as it was sent.
func (s *Splitter) joinedEarlier(tip *history.Commit) (joined, sent *history.Commit, err error) {
	own := s.Graph.Ancestry(tip)
	for _, head := range s.whole {
		sent, err := beforeJoins(s.Graph, head)
		if err != nil {
			return nil, nil, err
		}
		if sent == head || !sameAuthor(sent, tip) {
			continue
		}
		if has, err := own.Contains(sent); has || err != nil {
			return head, sent, err
		}
	}
	return nil, nil, nil
}

// beforeJoins returns the commit that a lander began with, if the head of a review branch is its join with others.
func beforeJoins(g *history.Graph, c *history.Commit) (_ *history.Commit, err error) {
	for err == nil && len(c.Parents) > 1 && rules.IsRejoining(c) {
		c, err = g.Load(c.Parents[0])
	}
	return c, err
}
