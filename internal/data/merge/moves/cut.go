package moves

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"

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
	// entered has the keys to which a row has moved since the last was deleted there.
	entered map[string]bool
	// newcomers has the keys whose rows were inserted under a reused key, wherever they have moved since.
	newcomers map[string]bool
}

func newReuses() Reuses {
	return Reuses{map[string]bool{}, map[string]bool{}, map[string]bool{}, map[string]bool{}}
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

// FindReused returns a function that reports whether some commits used a table's key again. It reads their edits only once it
// is asked about a key that they deleted. find returns those of the commits that pass a filter, oldest first.
func FindReused(ctx context.Context, g *history.Graph, l *table.Layout, find func(history.Filter) ([]*history.Commit, error)) func([]byte) (bool, error) {
	deleted := sync.OnceValues(func() (map[uint32]bool, error) {
		commits, err := find(MayDelete())
		if err != nil {
			return nil, err
		}
		return LogOf(commits).deletedFrom(ctx, g, l)
	})
	reuses := sync.OnceValues(func() (Reuses, error) {
		commits, err := find(mayUse(history.Editing(history.RefTo(l))))
		if err != nil {
			return Reuses{}, err
		}
		return reusesIn(ctx, g, commits, l)
	})
	return func(key []byte) (bool, error) {
		if digests, err := deleted(); len(digests) == 0 || !digests[history.KeyDigest(key)] {
			return false, err
		}
		found, err := reuses()
		return found.reused[string(key)], err
	}
}

// Cuts reports whether the rows at the two ends of a trail are two rows.
func (r Reuses) Cuts(from, to []byte) bool {
	return r.newcomers[string(to)] || r.reused[string(to)] && !r.entered[string(to)] || r.reused[string(from)] && !r.escaped[string(from)]
}

// Correct returns a trail's net changes with a replacement for each reused key, and for both ends of each change that is cut.
func (r Reuses) Correct(changes []table.KeyChange) []table.KeyChange {
	renewed := maps.Clone(r.reused)
	for key, isNew := range r.newcomers {
		if isNew {
			renewed[key] = true
		}
	}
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

// noteMove takes in one edit, and the move at its key.
func (u *keyUses) noteMove(edit tree.Change, move table.Move) {
	key := string(edit.Key)
	if len(u.left[key]) == 0 && edit.Old != nil && move.Went != nil && !bytes.Equal(move.Went, edit.Key) {
		u.escaped[key] = true
	}
	if edit.New == nil || !bytes.Equal(move.Came, edit.Key) {
		u.entered[key] = edit.New != nil && move.Came != nil
		u.coming[key] = u.entered[key] && u.newcomers[string(move.Came)]
	}
}
