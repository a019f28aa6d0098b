package merge

import (
	"context"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/storage/tree"
)

// likeness is the texts that a row shares with those that look like it.
type likeness struct {
	close []string
	// loose is shared by rows whose keys differ in the last of several columns alone, whatever their cells.
	loose []string
}

func (l likeness) all() []string { return slices.Concat(l.close, l.loose) }

func (g *moveGuesser) likeness(row rowops.Row) (like likeness, err error) {
	if err := g.ourRow.Reset(row.Key, row.Data); err != nil {
		return like, err
	}
	like.close = rowops.Resemblances(g.rows.Layout, g.ourRow)
	if key := g.rows.KeyColumns; len(key) > 1 {
		last := g.ourRow.Raw(key[len(key)-1])
		like.loose = []string{"\x00" + string(row.Key[:len(row.Key)-len(last)])}
	}
	return like, nil
}

// plainDeletes returns the keys of the rows that a side removed in a commit which added nothing like them. A row
// that came in another commit is another row.
func (g *moveGuesser) plainDeletes(ctx context.Context, side Side, batch []rowVersions) (map[string]bool, error) {
	commits, err := g.commitsOf(side)
	if err != nil || len(commits) < 2 {
		return nil, err
	}
	deleted := map[string]bool{}
	for _, row := range batch {
		deleted[string(row[Base].Key)] = false
	}
	converters := rowops.NewConverters(g.merged.Catalog())
	for _, c := range commits {
		if len(c.Parents) != 1 {
			continue
		}
		delta, err := g.graph.OwnDelta(ctx, c)
		if err != nil {
			return nil, err
		}
		for _, t := range delta.Tables {
			if to := converters.From(t.Layout()); to != nil && to.To.Name == g.rows.Name && to.SameKeys() {
				if err := g.noteDeletes(rowops.ConvertChanges(to, t.Rows), deleted); err != nil {
					return nil, err
				}
			}
		}
	}
	return deleted, nil
}

// noteDeletes says, of the keys in deleted that one commit removes, whether it adds nothing like them.
func (g *moveGuesser) noteDeletes(changes tree.Changes, deleted map[string]bool) error {
	removed := map[string][]string{}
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
		for _, text := range like.all() {
			removed[text] = append(removed[text], string(c.Key))
		}
	}
	return g.noteInserts(changes, removed, deleted)
}

// noteInserts clears, in deleted, each removed row that resembles one which the same changes add. removed holds the
// keys of the removed rows, by their likenesses.
func (g *moveGuesser) noteInserts(changes tree.Changes, removed map[string][]string, deleted map[string]bool) error {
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
		for _, text := range like.all() {
			for _, key := range removed[text] {
				deleted[key] = false
			}
			delete(removed, text)
		}
	}
	return nil
}
