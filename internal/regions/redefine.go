package regions

import (
	"context"
	"errors"

	"tabletrail/internal/data/table"
	"tabletrail/internal/regions/border"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// redefine returns a snapshot's rows under a catalog of another Env. A table whose rows don't fit its new key is left empty.
func redefine(ctx context.Context, data table.Snapshot, from *table.Env, hash chunk.Hash) (table.Snapshot, error) {
	env := data.Env
	if err := border.CopyChunks(from, env, hash); err != nil {
		return data, err
	}
	catalog, err := env.LoadCatalog(hash)
	if err != nil {
		return data, err
	}
	rows := make([]tree.Tree, len(catalog.Tables))
	for i, source := range table.MatchTables(data.Catalog, catalog) {
		if source >= 0 {
			rows[i], err = env.Carry(ctx, data.At(source), catalog.Tables[i])
		}
		if source < 0 || errors.Is(err, table.ErrRekey) {
			rows[i], err = env.Trees.Open(chunk.Hash{}), nil
		}
		if err != nil {
			return data, err
		}
	}
	return env.NewSnapshot(catalog, rows), nil
}
