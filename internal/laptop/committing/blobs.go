package committing

import (
	"context"
	"fmt"
	"slices"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/repo"
)

// largeBlobs is how many bytes a commit may put in a BLOB column without a warning.
const largeBlobs = 1_000_000

// LargeBlobs is a BLOB column in which a commit put so much that it should be a FILE.
type LargeBlobs struct {
	Table   string
	Column  string
	Bytes   int64
	Convert string
}

// findLargeBlobs is for uncommitted changes. It doesn't count small values, such as a map's points.
func findLargeBlobs(ctx context.Context, w *repo.Work) (found []LargeBlobs, err error) {
	const leastCounted = 16 << 10
	if !w.Data.Catalog.Uses(value.KindBlob) || !w.Merge.IsZero() {
		return nil, nil
	}
	committed, err := w.Repo.Graph.Snapshot(ctx, w.Head)
	if err != nil {
		return nil, err
	}
	for cell, err := range table.Written(ctx, committed, w.Data, value.KindBlob) {
		if err != nil {
			return nil, err
		}
		if len(cell.Value.Bytes()) < leastCounted {
			continue
		}
		name, column := cell.Table.Name, cell.Table.Columns[cell.Column].Name
		at := slices.IndexFunc(found, func(b LargeBlobs) bool { return b.Table == name && b.Column == column })
		if at < 0 {
			at = len(found)
			convert := fmt.Sprintf("ALTER TABLE %s ALTER COLUMN %s TYPE FILE", sqltext.Quote(name), sqltext.Quote(column))
			found = append(found, LargeBlobs{Table: name, Column: column, Convert: convert})
		}
		found[at].Bytes += int64(len(cell.Value.Bytes()))
	}
	return slices.DeleteFunc(found, func(b LargeBlobs) bool { return b.Bytes < largeBlobs }), nil
}
