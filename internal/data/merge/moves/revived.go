package moves

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// A row that a revert or a restore brings back looks new. It may yet be a row of the base whose trail was cut, or one that
// the other side has brought back too, under any key that it has had. So its commit names the moves that tie those keys
// together, however old they are, and a merge treats them as it does the moves since the base.

// WithTies returns a draft's fields. If it goes back, they name those moves.
func WithTies(ctx context.Context, g *history.Graph, d history.Draft) (history.Fields, error) {
	if !d.Fields.WentBack() {
		return d.Fields, nil
	}
	if d.Parents[0].Movers() == 0 {
		return d.Fields.With(history.Tying(nil)), nil
	}
	before, err := g.Snapshot(ctx, d.Parents[0])
	if err != nil {
		return nil, err
	}
	delta, err := table.Diff(ctx, before, d.Data)
	var movers []*history.Commit
	for i := 0; i < len(delta.Tables) && err == nil; i++ {
		var keys [][]byte
		var found []*history.Commit
		if keys, err = arrivals(g.Env, delta.Tables[i], d.Data.Moves); len(keys) > 0 && err == nil {
			found, err = moversOf(g, d.Parents, delta.Tables[i].To, keys)
		}
		movers = append(movers, found...)
	}
	return d.Fields.With(history.Tying(history.Union(movers))), err
}

// arrivals returns the keys that a change gives to rows which didn't have them, up to one more than history.Bulk.
func arrivals(env *table.Env, t table.TableDelta, root chunk.Hash) (keys [][]byte, err error) {
	moves := env.OpenMoves(root, t.Layout().KeySpace())
	for c, err := range t.Rows {
		_, moved, errMoves := moves.Get(c.Key)
		if err := errors.Join(err, errMoves); err != nil || t.To == nil || len(keys) > history.Bulk {
			return keys, err
		}
		if c.New != nil && (c.Old == nil || moved) {
			keys = append(keys, bytes.Clone(c.Key))
		}
	}
	return keys, nil
}

// moversOf returns the commits behind some heads whose moves touch one of some keys, or a key to which those lead. If the
// keys are too many to follow, it returns all that moved a row.
func moversOf(g *history.Graph, heads []*history.Commit, l *table.Layout, keys [][]byte) (movers []*history.Commit, err error) {
	find := func(f history.Filter) ([]*history.Commit, error) { return g.Ancestry().MissingOf(f, heads...) }
	seen := map[string]bool{}
	isSeen := func(key []byte) bool {
		was := seen[string(key)]
		seen[string(key)] = true
		return was
	}
	keys = slices.DeleteFunc(keys, isSeen)
	// A commit moves a row once. So there are no more steps than commits, even if one of them shifted every key.
	for step := 0; step <= len(movers) && len(keys) > 0; step++ {
		if len(keys) > history.Bulk {
			commits, err := find(history.Moving())
			return slices.DeleteFunc(commits, func(c *history.Commit) bool { return c.Fields.Moves().IsZero() }), err
		}
		commits, err := g.FindEditingKeys(l, keys, find)
		if err != nil {
			return nil, err
		}
		var next [][]byte
		for _, c := range commits {
			route := &Route{env: g.Env}
			route.addCommit(c, false)
			reached, err := route.reach(l, keys)
			if err != nil {
				return nil, err
			}
			if len(reached) > 0 {
				movers = history.Union(movers, []*history.Commit{c})
			}
			next = append(next, reached...)
		}
		keys = slices.DeleteFunc(next, isSeen)
	}
	return movers, nil
}

// reach returns the other keys from or to which a route moves the rows of some keys.
func (r *Route) reach(l *table.Layout, keys [][]byte) (reached [][]byte, err error) {
	trail, err := r.Trail(l)
	for i := 0; i < len(keys) && trail != nil && err == nil; i++ {
		var next [][]byte
		next, err = trail.neighbours(keys[i])
		reached = append(reached, slices.DeleteFunc(next, func(key []byte) bool { return key == nil || bytes.Equal(key, keys[i]) })...)
	}
	return reached, err
}

// findRevivers reports whether both sides may have brought rows back, and one of them by going back. Theirs is asked first,
// since a backlog is short and seldom has.
func (m *merger) findRevivers() (bool, error) {
	wentBack := false
	for _, side := range [...]Side{Theirs, Ours} {
		commits, err := m.Commits(side, history.Deciding().Or(history.Tagged(history.TagWentBack, history.TagCommitActs)))
		if err == nil && !slices.ContainsFunc(commits, mayRevive) { // a year has thousands of splits, and one commit is enough
			commits, err = m.Commits(side, history.Reviving())
		}
		if err != nil || !slices.ContainsFunc(commits, mayRevive) && (side == Ours || !m.Undoes) {
			return false, err
		}
		wentBack = wentBack || slices.ContainsFunc(commits, (*history.Commit).HasTies)
	}
	return wentBack || m.Undoes, nil
}

func mayRevive(c *history.Commit) bool { return c.MayRevive() || c.Holding() != nil }

// allMoves returns the moves that tie keys together on one side.
func (m *merger) allMoves(side Side) (*Route, error) {
	if m.all[side] != nil {
		return m.all[side], nil
	}
	commits, err := m.movers(side)
	if err != nil {
		return nil, err
	}
	m.all[side] = m.Routes[side].Then(&Route{})
	for _, c := range commits {
		m.all[side].addCommit(c, false)
	}
	return m.all[side], nil
}

// movers returns a side's commits that may have moves, with those behind its held rows and those that its commits name.
func (m *merger) movers(side Side) ([]*history.Commit, error) {
	commits, err := m.Commits(side, history.Moving().Or(history.Tagged(history.TagTies)))
	if err != nil {
		return nil, err
	}
	more, err := m.Graph.WorkIn(commits)
	for i := 0; i < len(commits) && err == nil; i++ {
		var older []*history.Commit
		older, err = m.Graph.TiedBy(commits[i])
		more = append(more, older...)
	}
	return history.Union(commits, more), err
}

// trackRevivals tracks each key at which theirs has a new row, if both sides may have revived rows and a move ties that key.
func (t *tracker) trackRevivals(ctx context.Context) error {
	if t.MergeCells == nil {
		return nil
	}
	if both, err := t.merger.bothRevive(); !both {
		return err
	}
	if err := t.findTies(); t.ties == [3]*Trail{} || err != nil {
		return err
	}
	for c, err := range t.changesOf(Theirs) {
		tied := false
		if err == nil {
			tied, err = t.isTied(c.Key)
		}
		switch {
		case !tied || c.New == nil:
		case c.Old == nil:
			err = t.track(c.Key)
		default:
			err = t.trackIfDisturbed(ctx, c.Key, Theirs)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *tracker) isTied(key []byte) (bool, error) {
	if tied, err := t.ties[Ours].Touches(key); tied || err != nil {
		return err == nil, err
	}
	return t.ties[Theirs].Touches(key)
}
