package moves

import (
	"context"
	"slices"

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
		spared, err := t.mayHaveSpared(ctx, side)
		for i := 0; i < len(t.BothAdded) && err == nil; i++ {
			if spared[history.KeyDigest(t.BothAdded[i])] {
				err = t.partIfSpared(ctx, side, t.BothAdded[i])
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// mayHaveSpared returns the digests of the keys that were deleted by the work which a side has split or decided about.
func (t *tracker) mayHaveSpared(ctx context.Context, side Side) (map[uint32]bool, error) {
	commits, err := t.merger.Commits(side, history.Deciding().Or(history.Tagged(history.TagHolding)))
	log := &Log{}
	for i := 0; i < len(commits) && err == nil; i++ {
		var work []*history.Commit
		work, err = workJudgedBy(t.merger.Graph, commits[i])
		log.Add(work)
	}
	if err != nil {
		return nil, err
	}
	return log.deletedFrom(ctx, t.merger.Graph, t.Layout)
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
func (t *tracker) partIfSpared(ctx context.Context, side Side, key []byte) error {
	own, err := t.usesBy(ctx, side)
	if err != nil || own.inserted[string(key)] != nil {
		return err
	}
	other, err := t.usesBy(ctx, side.Other())
	if err != nil || other.inserted[string(key)] == nil {
		return err
	}
	work, err := t.merger.Graph.WorkIn([]*history.Commit{other.inserted[string(key)]})
	if err != nil || slices.ContainsFunc(work, func(c *history.Commit) bool { return c.Fields.WentBack() }) {
		return err // a revert or a restore may have brought the old row back too
	}
	if err := t.track(key); err != nil {
		return err
	}
	t.slots[string(key)].parted = true
	return nil
}
