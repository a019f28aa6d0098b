package moves

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/storage/tree"
)

// likeness is the digests that a row shares with those that look like it.
type likeness struct {
	close []uint64
	// loose is shared by rows whose keys differ in the last of several columns alone, whatever their cells.
	loose []uint64
}

func (l likeness) all() []uint64 { return slices.Concat(l.close, l.loose) }

func (g *guesser) likeness(row rowops.Row) (like likeness, err error) {
	if err := g.reader.Reset(row.Key, row.Data); err != nil {
		return like, err
	}
	like.close = rowops.Resemblances(g.Layout, g.reader)
	if key := g.KeyColumns; len(key) > 1 {
		last := g.reader.Raw(key[len(key)-1])
		like.loose = []uint64{xxh3.Hash(row.Key[:len(row.Key)-len(last)])}
	}
	return like, nil
}

// plainDeletes returns the keys of the rows that a side removed in a commit which added nothing like them. A row
// that came in another commit is another row.
func (g *guesser) plainDeletes(ctx context.Context, side Side, batch []removal) (map[string]bool, error) {
	commits, err := g.merger.Commits(side, nil)
	if err != nil || len(commits) < 2 {
		return nil, err
	}
	deleted := map[string]bool{}
	for _, row := range batch {
		deleted[string(row.Versions[Base].Key)] = false
	}
	for _, c := range commits {
		if len(c.Parents) != 1 {
			continue
		}
		if err := g.noteDeletes(editsOf(ctx, g.merger.Graph, c, g.Layout), deleted); err != nil {
			return nil, err
		}
	}
	return deleted, nil
}

// noteDeletes says, of the keys in deleted that one commit removes, whether it adds nothing like them.
func (g *guesser) noteDeletes(changes tree.Changes, deleted map[string]bool) error {
	removed := map[uint64][]string{}
	for c, err := range changes {
		if err != nil {
			return err
		}
		if _, wanted := deleted[string(c.Key)]; !wanted || c.New != nil {
			continue
		}
		like, err := g.likeness(rowops.Row{Key: c.Key, Data: c.Old})
		if err != nil {
			return err
		}
		deleted[string(c.Key)] = true
		for _, digest := range like.all() {
			removed[digest] = append(removed[digest], string(c.Key))
		}
	}
	return g.noteInserts(changes, removed, deleted)
}

// noteInserts clears, in deleted, each removed row that resembles one which the same changes add. removed holds the
// keys of the removed rows, by their likenesses.
func (g *guesser) noteInserts(changes tree.Changes, removed map[uint64][]string, deleted map[string]bool) error {
	for c, err := range changes {
		if err != nil || len(removed) == 0 {
			return err
		}
		if c.Old != nil {
			continue
		}
		like, err := g.likeness(rowops.Row{Key: c.Key, Data: c.New})
		if err != nil {
			return err
		}
		for _, digest := range like.all() {
			for _, key := range removed[digest] {
				deleted[key] = false
			}
			delete(removed, digest)
		}
	}
	return nil
}
