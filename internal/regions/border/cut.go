package border

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// mostPending is how many bytes of rows Cut holds before it writes them out.
const mostPending = 32 << 20

// Cut returns the parts of some regions, each built in its own Env, by one pass over a snapshot that has this map.
func Cut(ctx context.Context, m *Map, data table.Snapshot, envs map[string]*table.Env) (map[string]table.Snapshot, error) {
	if _, err := data.Save(); err != nil {
		return nil, err
	}
	router := NewRouter(m, data)
	rows := map[string][]tree.Tree{}
	for _, t := range data.Tables() {
		parts, err := router.cutTable(ctx, t, envs)
		if err != nil {
			return nil, err
		}
		for region, part := range parts {
			rows[region] = append(rows[region], part)
		}
	}
	cut := map[string]table.Snapshot{}
	for region, env := range envs {
		catalog, err := catalogIn(env, data.Env, data.Catalog)
		if err == nil {
			cut[region], err = rules.PutRow(ctx, env.NewSnapshot(catalog, rows[region]), rules.Region, region)
		}
		if err != nil {
			return nil, err
		}
	}
	return cut, nil
}

func (r *Router) cutTable(ctx context.Context, t table.Table, envs map[string]*table.Env) (map[string]tree.Tree, error) {
	parts := map[string]tree.Tree{}
	isShared := r.IsShared(t.Layout)
	for region, env := range envs {
		var root chunk.Hash
		if isShared {
			root = t.Rows.Root()
		}
		if err := CopyChunks(r.env, env, root); err != nil {
			return nil, err
		}
		parts[region] = env.Trees.Open(root)
	}
	if isShared {
		return parts, nil
	}
	pending := map[string][]tree.Edit{}
	size := 0
	regions := slices.Collect(maps.Keys(envs))
	flush := func() error {
		next := make([]tree.Tree, len(regions))
		err := table.Each(ctx, len(regions), func(ctx context.Context, i int) (err error) {
			next[i], err = Apply(ctx, parts[regions[i]], append(pending[regions[i]], pending[Everywhere]...))
			return err
		})
		for i, region := range regions {
			parts[region] = next[i]
			pending[region] = pending[region][:0]
		}
		delete(pending, Everywhere)
		size = 0
		return err
	}
	err := r.Each(ctx, t, func(region string, key, cells []byte) error {
		if envs[region] != nil || region == Everywhere {
			pending[region] = append(pending[region], editOf(key, cells))
			size += len(key) + len(cells) + editSize
		}
		if size < mostPending {
			return nil
		}
		return flush()
	})
	if err != nil {
		return nil, err
	}
	return parts, flush()
}

// editSize is about what a tree.Edit takes beside its bytes.
const editSize = 64

// editOf returns the edit that writes a copy of a row, or deletes it if its cells are nil.
func editOf(key, cells []byte) tree.Edit {
	both := slices.Concat(key, cells, []byte{0}) // so that empty cells are not nil
	e := tree.Edit{Key: both[:len(key):len(key)], Delete: cells == nil}
	if cells != nil {
		e.Value = both[len(key) : len(both)-1]
	}
	return e
}

// Apply makes some edits to a tree, and sorts them to do so. Of those under one key, the last counts.
func Apply(ctx context.Context, rows tree.Tree, edits []tree.Edit) (tree.Tree, error) {
	if len(edits) == 0 {
		return rows, nil
	}
	slices.SortStableFunc(edits, func(a, b tree.Edit) int { return bytes.Compare(a.Key, b.Key) })
	return rows.Apply(ctx, func(yield func(tree.Edit, error) bool) {
		for i, e := range edits {
			if (i+1 == len(edits) || !bytes.Equal(e.Key, edits[i+1].Key)) && !yield(e, nil) {
				return
			}
		}
	})
}

// catalogIn returns a stored catalog as another Env has it.
func catalogIn(env, from *table.Env, catalog *table.Catalog) (*table.Catalog, error) {
	if err := CopyChunks(from, env, catalog.Hash()); err != nil {
		return nil, err
	}
	return env.LoadCatalog(catalog.Hash())
}

// CopyChunks gives one Env a chunk of another, with all that it refers to.
func CopyChunks(from, to *table.Env, h chunk.Hash) error {
	if h.IsZero() || to.Trees.Chunks().Has(h) {
		return nil
	}
	data, err := from.Trees.Chunks().Get(h)
	if err != nil {
		return err
	}
	_, refs, _, err := chunk.Split(data)
	for i := 0; i < refs.Len() && err == nil; i++ {
		err = CopyChunks(from, to, refs.At(i))
	}
	if err == nil {
		_, err = to.Trees.Chunks().Put(data)
	}
	return err
}
