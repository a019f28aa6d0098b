package moves

import (
	"context"
	"slices"
	"sync"

	"tabletrail/internal/data/history"
)

// The base may have a deletion that one side has since held or turned down. That side's row then looks newly inserted.
// It is the old row, and so another than one that the other side has inserted under its key.

// trackSpared tracks each such key, and keeps its two rows apart.
func (t *tracker) trackSpared(ctx context.Context) error {
	if len(t.BothAdded) == 0 || t.Keyless() {
		return nil
	}
	for _, side := range bothSides {
		if err := t.trackSparedBy(ctx, side); err != nil {
			return err
		}
	}
	return nil
}

func (t *tracker) trackSparedBy(ctx context.Context, side Side) error {
	judged, err := t.judgedBy(side)
	if err != nil {
		return err
	}
	spared, err := judged.deletedFrom(ctx, t.merger.Graph, t.Layout)
	deletions := sync.OnceValues(func() (*keyUses, error) { return usesIn(ctx, t.merger.Graph, history.Union(judged.deleters), t.Layout) })
	for i := 0; i < len(t.BothAdded) && err == nil; i++ {
		if spared[history.KeyDigest(t.BothAdded[i])] {
			err = t.partIfSpared(ctx, side, t.BothAdded[i], deletions)
		}
	}
	return err
}

// judgedBy returns the log of the work which a side has split or decided about.
func (t *tracker) judgedBy(side Side) (*Log, error) {
	commits, err := t.merger.Commits(side, history.Deciding().Or(history.Tagged(history.TagHolding)))
	log := &Log{}
	for i := 0; i < len(commits) && err == nil; i++ {
		var work []*history.Commit
		work, err = workJudgedBy(t.merger.Graph, commits[i])
		log.Add(work)
	}
	return log, err
}

// workJudgedBy returns at least the deletions that a commit may have held, turned down or overruled.
func workJudgedBy(g *history.Graph, c *history.Commit) ([]*history.Commit, error) {
	if putsBack(c) {
		return g.WorkBehind(c)
	}
	if len(c.Parents) < 2 || c.Resolutions.IsZero() && !c.TurnsDown() {
		return nil, nil
	}
	common, err := g.CommonToParents(c)
	if err != nil {
		return nil, err
	}
	return common.MissingOf(MayDelete(), c)
}

// partIfSpared parts the rows under a key if a side has inserted none there, and the other has inserted a new one.
func (t *tracker) partIfSpared(ctx context.Context, side Side, key []byte, deletions func() (*keyUses, error)) error {
	own, err := t.usesBy(ctx, side)
	if err != nil || own.inserted[string(key)] != nil {
		return err
	}
	other, err := t.usesBy(ctx, side.Other())
	if err != nil || other.inserted[string(key)] == nil {
		return err
	}
	if revived, err := other.broughtBack(string(key), deletions); revived || err != nil {
		return err
	}
	if err := t.track(key); err != nil {
		return err
	}
	t.slots[string(key)].parted = true
	return nil
}

// broughtBack reports whether the last insert at a key went back to a row that some other commits had deleted there.
// A commit that reverts or restores may have new rows too, so only the row itself tells.
func (u *keyUses) broughtBack(key string, deletions func() (*keyUses, error)) (bool, error) {
	work, err := u.graph.WorkIn([]*history.Commit{u.inserted[key]})
	if err != nil || !slices.ContainsFunc(work, func(c *history.Commit) bool { return c.Fields.WentBack() }) {
		return false, err
	}
	deleted, err := deletions()
	return err == nil && slices.Contains(deleted.left[key], u.insertedAs[key]), err
}
