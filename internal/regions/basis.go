package regions

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// A basis is a lowered commit and its original. A region's work lies on the newest among its ancestors.
type basis struct {
	inRegion, inWhole *history.Commit
	part, all         *commitRows
	// added has the digest of each key that the noted commits have gained since the basis, and perhaps others.
	added map[uint32]bool
	noted map[chunk.Hash]bool
}

func loadBasis(local, whole *history.Graph, inRegion, inWhole chunk.Hash) (*basis, error) {
	if inRegion.IsZero() {
		return nil, fmt.Errorf("the region has lost its part of commit %s", inWhole.Short())
	}
	part, errPart := local.Load(inRegion)
	all, err := whole.Load(inWhole)
	if err := errors.Join(errPart, err); err != nil {
		return nil, err
	}
	b := &basis{inRegion: part, inWhole: all, part: rowsOf(local, part), all: rowsOf(whole, all)}
	b.added, b.noted = map[uint32]bool{}, map[chunk.Hash]bool{inRegion: true}
	return b, nil
}

// outside returns the cells of the row that the whole had under a key, if the region did not have that row.
func (b *basis) outside(ctx context.Context, name string, key []byte) ([]byte, error) {
	if own, err := b.part.get(ctx, name, key); own != nil || err != nil {
		return nil, err
	}
	return b.all.get(ctx, name, key)
}

// commitRows looks rows up in a commit's tables, which it seldom builds.
type commitRows struct {
	graph  *history.Graph
	commit *history.Commit
	rows   *history.Lookup
}

func rowsOf(g *history.Graph, c *history.Commit) *commitRows {
	return &commitRows{graph: g, commit: c, rows: g.Lookup(c)}
}

// get returns a row's cells, or nil if the commit has no such row or table.
func (r *commitRows) get(ctx context.Context, name string, key []byte) ([]byte, error) {
	return r.rows.Cells(ctx, name, key)
}

// cellsIn returns a copy of a row's cells, or nil if there is no such row or table.
func cellsIn(tables *table.Editor, name string, key []byte) ([]byte, error) {
	if tables.Catalog().Table(name) == nil {
		return nil, nil
	}
	rows, err := tables.Table(name)
	if err != nil {
		return nil, err
	}
	cells, err := rows.Get(key)
	return bytes.Clone(cells), err
}
