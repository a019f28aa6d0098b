package split

import (
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/rules/checks"
	"tabletrail/internal/data/rules/fence"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// Locked columns, frozen rows and checks are judged by what a merge would do to the shared tables. The part of a split that is
// to land is judged again, so a mistake in telling which rows are at fault only makes more of them wait.

// A Target is the branch that a backlog is judged for.
type Target struct {
	heads func() ([]*history.Commit, error)
	// start is called only if the backlog must be merged on trial.
	start starter
	// rehearses says that the backlog will be added to that very merger, unless a rule holds it.
	rehearses bool
	tried     tried
}

// TargetAt returns the branch that has a head.
func TargetAt(ctx context.Context, g *history.Graph, head *history.Commit) Target {
	heads := func() ([]*history.Commit, error) { return []*history.Commit{head}, nil }
	return Target{heads: heads, start: startOnce(ctx, g, head)}
}

// targetOf returns the branch that a merger has so far.
func targetOf(merger func() (*merge.Merger, error)) Target {
	heads := func() ([]*history.Commit, error) {
		m, err := merger()
		if err != nil {
			return nil, err
		}
		return m.Heads(), nil
	}
	return Target{heads: heads, start: merger}
}

// trial returns the rules' way to merge a commit into the branch, which stays as it is.
func (t Target) trial(ctx context.Context) rules.Trial {
	return func(c *history.Commit) (e fence.Effect, err error) {
		m, err := t.start()
		if err != nil {
			return e, err
		}
		shared, _ := m.State()
		if e.Before, err = shared.Snapshot(ctx); err != nil {
			return e, err
		}
		m = m.Fork()
		m.Guard()
		merged, err := tryMerge(ctx, m, c)
		if err == nil {
			e.After, err = merged.tables.Snapshot(ctx)
		}
		return e, err
	}
}

// withoutClearedChecks returns some rules without their checks, if those doubt no row that a merge of a tip writes. The tip is
// a backlog's, or stands in for that. So no tree is built for most syncs, and none is merged again: see journal/checks.md.
func (t Target) withoutClearedChecks(ctx context.Context, inForce rules.Rules, commits []*history.Commit, tip *history.Commit,
	change func() (table.Delta, error),
) (rules.Rules, error) {
	isMembers := func(c *history.Commit) bool { return !inForce.Trusts(c.Author) }
	if len(inForce.Checks) == 0 || !slices.ContainsFunc(commits, isMembers) {
		return inForce, nil
	}
	if delta, err := change(); err != nil || !inForce.MayDoubt(delta) {
		return inForce, err
	}
	cleared, err := t.clears(ctx, inForce.Checks, commits, tip)
	if cleared {
		inForce.Checks = nil
	}
	return inForce, err
}

func (t Target) clears(ctx context.Context, all []checks.Check, commits []*history.Commit, tip *history.Commit) (bool, error) {
	if t.tried.commit == tip.Hash {
		return checks.Clear(ctx, all, t.tried.noted)
	}
	isLarge := func(c *history.Commit) bool { return c.Rows().Total() >= table.MostNoted }
	if !t.rehearses || slices.ContainsFunc(commits, isLarge) {
		return false, nil
	}
	m, err := t.start()
	if err != nil {
		return false, err
	}
	clashes, noted, err := m.Rehearse(ctx, tip)
	if clashes > 0 || err != nil { // it won't land as it is, and its split is judged in full
		return err == nil, err
	}
	return checks.Clear(ctx, all, noted)
}

// tried has the rows that the merge of a commit into some merger has written, if it could list them.
type tried struct {
	commit chunk.Hash
	into   *merge.Merger
	noted  *table.Noted
}

func (b *backlog) lastTried(c *history.Commit, t *trial) {
	b.tried = tried{commit: c.Hash, into: b.shared, noted: t.noted}
}

func (b *backlog) target() Target {
	t := targetOf(func() (*merge.Merger, error) { return b.shared, nil })
	if b.tried.into == b.shared {
		t.tried = b.tried
	}
	return t
}

// crossedBy returns what the fence holds of a backlog, if another commit is merged in its place.
func (s *Splitter) crossedBy(ctx context.Context, b *backlog, instead *history.Commit) ([]rules.Breach, error) {
	if s.Rules.Waived || !s.Rules.HasFence() {
		return nil, nil
	}
	change := func() (table.Delta, error) { return b.change, nil }
	inForce, err := s.locks.Follow(ctx, s.Graph, s.Rules, b.target().heads)
	if err == nil {
		inForce, err = b.target().withoutClearedChecks(ctx, inForce, b.input.Brought, instead, change)
	}
	if err != nil {
		return nil, err
	}
	try := func(*history.Commit) (fence.Effect, error) { return b.target().trial(ctx)(instead) }
	breaches, err := s.judge(ctx, inForce, b.target(), b.input.Brought, change, try)
	return slices.DeleteFunc(breaches, func(breach rules.Breach) bool { return !breach.Tried }), err
}

// WouldCross reports whether what has passed of a backlog, at an earlier head, would by now change a frozen row or a
// locked column of a merger's.
func (s *Splitter) WouldCross(ctx context.Context, m *merge.Merger, tip, passed *history.Commit) (bool, error) {
	input, err := m.Fork().InputFor(ctx, tip)
	if len(input.Brought) == 0 || err != nil {
		return false, err
	}
	change, err := input.Changes(ctx, s.Graph)
	if err != nil {
		return false, err
	}
	breaches, err := s.crossedBy(ctx, &backlog{shared: m, input: input, change: change}, passed)
	return len(breaches) > 0, err
}

// FrozeSince reports whether a main that was judged, and then lost, changes rows that a merger has frozen since they parted.
func (s *Splitter) FrozeSince(ctx context.Context, inForce rules.Rules, m *merge.Merger, tip *history.Commit) (bool, error) {
	shared := targetOf(func() (*merge.Merger, error) { return m, nil })
	inForce, err := s.locks.Follow(ctx, s.Graph, inForce, shared.heads)
	if err != nil {
		return false, err
	}
	base, err := s.Graph.Ancestry(m.Heads()...).FirstBase(tip)
	if base == nil {
		return true, err
	}
	before, errBefore := s.Graph.Snapshot(ctx, base)
	after, errAfter := s.Graph.Snapshot(ctx, tip)
	now, err := shared.trial(ctx)(tip)
	if err := cmp.Or(errBefore, errAfter, err); err != nil {
		return false, err
	}
	return inForce.HaveFrozenSince(ctx, fence.Effect{Before: before, After: after}, now)
}
