package moves

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// Work that put a new row under a used key may be held or turned down. The old row then takes that one's place, and the
// second commit of a split does the reverse. No move between those commits and the work says so, so each uses the key again.
// So does the rejection of any new row that the base has, if the shared branch has or gets a row of its own under that key.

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
	inserted, errInserted := rejectedInserts(ctx, g, c, l, nil)
	for _, key := range slices.AppendSeq(keys, maps.Keys(inserted)) {
		t.digests[history.KeyDigest([]byte(key))] = true
	}
	return cmp.Or(err, errInserted)
}

func (u *keyUses) readWithheld(ctx context.Context, c *history.Commit, l *table.Layout) error {
	keys, err := withheldKeys(ctx, u.graph, c, l)
	displaced, errDisplaced := u.displacedKeys(ctx, c, l)
	for _, key := range append(keys, displaced...) {
		u.reused[key] = true
		u.newcomers[key] = true
	}
	return cmp.Or(err, errDisplaced)
}

// rejectedInserts returns the keys that were inserted by the work which a commit turns down whole, but for some commits.
func rejectedInserts(ctx context.Context, g *history.Graph, c *history.Commit, l *table.Layout, except []*history.Commit) (map[string]*history.Commit, error) {
	rejected, err := g.Rejected(c)
	if len(rejected) == 0 {
		return nil, err
	}
	excepted := map[chunk.Hash]bool{}
	for _, other := range except {
		excepted[other.Hash] = true
	}
	rejected = slices.DeleteFunc(rejected, func(c *history.Commit) bool { return excepted[c.Hash] || len(c.Parents) != 1 })
	uses, err := usesIn(ctx, g, rejected, l)
	return uses.inserted, err
}

// displacedKeys returns those under which the base has a row that a commit turns down, and that commit has another row.
// Those under which it has none go into dismissed.
func (u *keyUses) displacedKeys(ctx context.Context, c *history.Commit, l *table.Layout) (keys []string, err error) {
	inserted, err := rejectedInserts(ctx, u.graph, c, l, u.commits)
	if len(inserted) == 0 || err != nil {
		return nil, err
	}
	to, errTo := converterFrom(u.graph, c, l)
	heads, err := u.graph.LoadAll(c.RejectedHeads())
	if err := cmp.Or(errTo, err); to == nil || err != nil {
		return nil, err
	}
	for _, head := range heads {
		for edit, err := range converted(to, changesBetween(ctx, u.graph, head, c, to.From)) {
			if err != nil {
				return nil, err
			}
			switch key := string(edit.Key); {
			case inserted[key] == nil:
			case edit.New == nil:
				u.dismissed = append(u.dismissed, key)
			default:
				keys = append(keys, key)
			}
		}
	}
	return keys, nil
}

// noteRestored is for a row that a hold inserts. The base may have the work that freed its key, and a new row there.
func (u *keyUses) noteRestored(hold *history.Commit, edit tree.Change) error {
	freed, err := u.follows(hold, u.deleters[string(edit.Key)])
	if !freed {
		u.restored[string(edit.Key)] = chunk.Sum(edit.New)
	}
	return err
}

// noteRestoredInPlaceOfOthers takes the key of such a row for used again, if any other row was deleted there.
func (u *keyUses) noteRestoredInPlaceOfOthers() {
	for key, row := range u.restored {
		if slices.ContainsFunc(u.left[key], func(deleted chunk.Hash) bool { return deleted != row }) {
			u.reused[key] = true
		}
	}
}

// noteInsertedInPlaceOfDismissed takes the key of a row that a rejection took out for used again, if a commit inserts one there.
func (u *keyUses) noteInsertedInPlaceOfDismissed() {
	for _, key := range u.dismissed {
		if u.inserted[key] != nil {
			u.reused[key] = true
		}
	}
}
