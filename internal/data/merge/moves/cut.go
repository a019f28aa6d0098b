package moves

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// Reuses are the keys that were deleted and used again. The moves know nothing of those, and lead on from an old row to a new one.
type Reuses struct {
	// reused has the keys that were deleted, and given to rows with other values.
	reused map[string]bool
	// escaped has the keys whose first row moved away before any was deleted there.
	escaped map[string]bool
}

// ReusesSince returns those in a table by the commits that some heads have, and another lacks.
func ReusesSince(ctx context.Context, g *history.Graph, since *history.Commit, heads []*history.Commit, l *table.Layout) (Reuses, error) {
	commits, err := g.Ancestry(since).MissingOf(MayDelete(), heads...)
	if err != nil {
		return Reuses{}, err
	}
	if deleted, err := LogOf(commits).deletedFrom(ctx, g, l); len(deleted) == 0 {
		return Reuses{}, err
	}
	if commits, err = g.Ancestry(since).MissingOf(mayUse(history.Editing(history.RefTo(l))), heads...); err != nil {
		return Reuses{}, err
	}
	uses, err := usesIn(ctx, g, commits, l)
	if err != nil {
		return Reuses{}, err
	}
	return uses.Reuses, nil
}

// Cuts reports whether the rows at the two ends of a trail are two rows.
func (r Reuses) Cuts(from, to []byte) bool {
	return r.reused[string(to)] || r.reused[string(from)] && !r.escaped[string(from)]
}

// Correct returns a trail's net changes with a replacement for each reused key, and for both ends of each change that is cut.
func (r Reuses) Correct(changes []table.KeyChange) []table.KeyChange {
	renewed := maps.Clone(r.reused)
	changes = slices.DeleteFunc(changes, func(c table.KeyChange) bool {
		isCut := r.Cuts(c.From, c.To)
		if isCut {
			renewed[string(c.From)] = true
			renewed[string(c.To)] = true
		}
		return isCut
	})
	for _, key := range slices.Sorted(maps.Keys(renewed)) {
		changes = append(changes, table.Replacement([]byte(key)))
	}
	return changes
}

// noteEscape is for an edit under a key at which no row has been deleted yet.
func (r Reuses) noteEscape(edit tree.Change, move table.Move) {
	if edit.Old != nil && move.Went != nil && !bytes.Equal(move.Went, edit.Key) {
		r.escaped[string(edit.Key)] = true
	}
}
