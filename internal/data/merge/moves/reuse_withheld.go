package moves

import (
	"context"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
)

// Work that put a new row under a used key may be held or turned down. The old row then takes that one's place, and the
// second commit of a split does the reverse. No move between those commits and the work says so, so each uses the key again.

// withholds reports whether a commit is either of a split, or turns branches down whole.
func withholds(c *history.Commit) bool { return c.Holding() != nil || len(c.RejectedHeads()) > 0 }

// withheldKeys returns the keys that such a commit uses again. Any other has none.
func withheldKeys(ctx context.Context, g *history.Graph, c *history.Commit, l *table.Layout) (keys []string, err error) {
	if c.Holding() != nil {
		return heldKeys(ctx, g, c, l)
	}
	rejected, err := g.Rejected(c)
	if err != nil {
		return nil, err
	}
	reuses, err := reusesIn(ctx, g, rejected, l)
	for _, replacement := range reuses.Correct(nil) {
		keys = append(keys, string(replacement.To))
	}
	return keys, err
}

// heldKeys is withheldKeys for a commit of a split. It leaves out the keys whose new rows landed.
func heldKeys(ctx context.Context, g *history.Graph, c *history.Commit, l *table.Layout) (keys []string, err error) {
	work, err := g.WorkBehind(c)
	if err != nil {
		return nil, err
	}
	reuses, err := reusesIn(ctx, g, work, l)
	if len(reuses.reused) == 0 || err != nil {
		return nil, err
	}
	if c.WaitsForReview() {
		if c, err = g.Load(c.FirstParent()); err != nil {
			return nil, err
		}
	}
	for edit, err := range editsOf(ctx, g, c, l) {
		if err != nil {
			return nil, err
		}
		if key := string(edit.Key); reuses.reused[key] || reuses.newcomers[key] {
			keys = append(keys, key)
		}
	}
	return keys, nil
}

func (t *deletedKeys) addWithheld(ctx context.Context, g *history.Graph, c *history.Commit, l *table.Layout) error {
	keys, err := withheldKeys(ctx, g, c, l)
	for _, key := range keys {
		t.digests[history.KeyDigest([]byte(key))] = true
	}
	return err
}

func (u *keyUses) readWithheld(ctx context.Context, c *history.Commit, l *table.Layout) error {
	keys, err := withheldKeys(ctx, u.graph, c, l)
	for _, key := range keys {
		u.reused[key] = true
		u.newcomers[key] = true
	}
	return err
}
