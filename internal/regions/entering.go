package regions

import (
	"bytes"
	"context"
	"errors"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// Main also has commits whose tables it never had: work that was held or turned down, the holds themselves, and all but the
// last commit of a sync. A move there, or a key that is taken from another region, would show a region rows that were never
// its own. So rows enter a region only by a commit that has been main's head, or by a lander's merge.
// Any other that has such rows is hidden. If it can't be, as a review of the region's work can't, its image withholds them.

// A spine is the commits that have been main's head. The home's log says which, so it is the same for every exchange.
type spine struct {
	// lowest is the height from which found has them all.
	lowest   uint64
	found    map[chunk.Hash]bool
	head     *history.Commit
	copy     *repo.Repo
	landings chunk.Hash
}

func spineOf(r *repo.Repo, w *whole) *spine {
	return &spine{lowest: w.head.Height, found: map[chunk.Hash]bool{w.head.Hash: true}, head: w.head, copy: r, landings: w.home.Landings}
}

func (s *spine) has(c *history.Commit) (bool, error) {
	if c.Height >= s.lowest {
		return s.found[c.Hash], nil
	}
	w, err := s.copy.View()
	if err != nil {
		return false, err
	}
	lowest := c.Height - min(c.Height, s.head.Height-c.Height) // so that the log is read only a few times
	for landing, err := range w.Timeline(s.landings, repo.MainBranch) {
		if err != nil {
			return false, err
		}
		if head, err := s.copy.Graph.Load(landing.Commit); err == nil && head.Height < lowest { // one that is not here is not asked about
			break
		}
		s.found[landing.Commit] = true
	}
	s.lowest = lowest
	return s.found[c.Hash], nil
}

// mayHide reports whether a commit is a full copy's work, or its hold, that has never been main's head. It also sets the
// family's beneath to a ground whose image can stand for all of it.
func (l *lowerer) mayHide(ctx context.Context, c *history.Commit, f *family) (bool, error) {
	if f.isOwn || c.IsLanders() {
		return false, nil
	}
	if through, err := l.spine.has(c); through || err != nil {
		return false, err
	}
	for _, ground := range f.grounds {
		image, err := l.image(ctx, ground.Hash)
		if err != nil {
			return false, err
		}
		if stands, err := l.standsForAll(image, f.images); stands || err != nil {
			f.beneath = ground
			return stands, err
		}
	}
	return false, nil
}

// standsForAll reports whether an image has all of some others that the region's main may have: its own work, and the images
// of heads. If the next image lacked one of those, the region would get its changes a second time.
func (l *lowerer) standsForAll(image *history.Commit, others []*history.Commit) (bool, error) {
	left, err := l.local.Ancestry(image).Missing(others...)
	for _, c := range left {
		if c.LoweredFrom().IsZero() || l.pairs.hasLifted(c) {
			return false, nil
		}
		original, err := l.whole.Load(c.LoweredFrom())
		if err != nil {
			return false, err
		}
		if through, err := l.spine.has(original); through || err != nil {
			return false, err
		}
	}
	return err == nil, err
}

// hide gives a commit the image of one beneath it. What it changes in the region arrives with the next head.
func (l *lowerer) hide(ctx context.Context, c *history.Commit, f family) (*history.Commit, error) {
	l.hidden[c.Hash] = f.beneath
	return l.image(ctx, f.beneath.Hash)
}

// An entrant is a row that comes into a region from elsewhere in the survey.
type entrant struct {
	table string
	tree.Change
}

// earlyEntrants is entrants for a commit by which no row may enter. Any other has none.
func (l *lowerer) earlyEntrants(ctx context.Context, c *history.Commit, f family, start *history.Commit, part table.Snapshot, isOwnHold bool) ([]entrant, error) {
	if !isOwnHold {
		if c.IsLanders() {
			return nil, nil
		}
		if through, err := l.spine.has(c); through || err != nil {
			return nil, err
		}
	}
	return l.entrants(ctx, f, start, part)
}

// entrants returns those of a region's part of a commit that no image of its parents has. start is the image of its ground.
func (l *lowerer) entrants(ctx context.Context, f family, start *history.Commit, part table.Snapshot) (found []entrant, err error) {
	before, err := l.local.Snapshot(ctx, start)
	if err != nil {
		return nil, err
	}
	change, err := table.Diff(ctx, before, part)
	if err != nil {
		return nil, err
	}
	ground := rowsOf(l.whole, f.ground)
	images := make([]*commitRows, len(f.images))
	for i, image := range f.images {
		images[i] = rowsOf(l.local, image)
	}
	err = eachChange(change, func(t *table.Layout, c tree.Change) error {
		if c.New == nil || table.SameID(c.Old, c.New) {
			return nil
		}
		existed, errGround := anyHas(ctx, t, c, ground)
		known, err := anyHas(ctx, t, c, images...)
		if existed && !known {
			found = append(found, entrant{t.Name, tree.Change{Key: bytes.Clone(c.Key), Old: bytes.Clone(c.Old)}})
		}
		return errors.Join(errGround, err)
	})
	return found, err
}

// anyHas reports whether any of some commits has a change's new row, under its key or its first one.
func anyHas(ctx context.Context, t *table.Layout, c tree.Change, commits ...*commitRows) (bool, error) {
	id := table.IDOf(c.Key, c.New)
	for _, rows := range commits {
		for _, key := range [][]byte{c.Key, []byte(id.First)} {
			if cells, err := rows.get(ctx, t.Name, key); err != nil || cells != nil && table.IDOf(key, cells) == id {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// without returns a region's part, less some entrants.
func without(ctx context.Context, part table.Snapshot, entrants []entrant) (table.Snapshot, error) {
	tables := part.Edit()
	for _, e := range entrants {
		rows, err := tables.Table(e.table)
		if err == nil {
			err = rows.Carry(e.Key, e.Old)
		}
		if err != nil {
			return part, err
		}
	}
	return tables.Snapshot(ctx)
}
