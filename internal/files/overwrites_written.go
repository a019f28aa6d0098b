package files

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// The rows that an import left are not kept. Checksums tell in which columns they were edited before their commit.

func (im *importer) noteWritten(ctx context.Context, r *origin.Record) error {
	now, err := im.work.Data.Table(im.table.Name)
	if err == nil {
		r.Written, err = im.sumWritten(ctx, im.work.Head, now)
	}
	return err
}

// sumWritten returns a checksum, for each column, of what a table has gained and lost since a commit.
func (im *importer) sumWritten(ctx context.Context, since *history.Commit, now table.Table) (map[table.ID]uint64, error) {
	before, err := im.rowsAt(ctx, since, now)
	if err != nil {
		return nil, err
	}
	gained, lost := newColumnSums(now.Layout), newColumnSums(now.Layout)
	for change, err := range tree.Diff(before, now.Rows) {
		if err != nil {
			return nil, err
		}
		if err := cmp.Or(gained.add(change.Key, change.New), lost.add(change.Key, change.Old), ctx.Err()); err != nil {
			return nil, err
		}
	}
	written := map[table.ID]uint64{}
	for i, c := range now.Columns {
		written[c.ID] = gained.sums[i] - lost.sums[i]
	}
	return written, nil
}

// rowsAt returns a table's rows at a commit. There are none if it was made or given another key since.
func (im *importer) rowsAt(ctx context.Context, c *history.Commit, now table.Table) (tree.Tree, error) {
	none := im.work.Repo.Env.Trees.Open(chunk.Hash{})
	version, err := origin.At(ctx, im.work, c, now.Layout)
	if version == nil {
		return none, err
	}
	rows, err := version.Load(ctx, im.work, now)
	if errors.Is(err, table.ErrRekey) {
		return none, nil
	}
	return rows, err
}

// columnSums adds up, column by column, a hash of each value with its row's key.
type columnSums struct {
	row    *table.Row
	values []value.Value
	sums   []uint64
}

func newColumnSums(l *table.Layout) *columnSums {
	return &columnSums{row: l.NewRow(), sums: make([]uint64, len(l.Columns))}
}

func (c *columnSums) add(key, cells []byte) error {
	if cells == nil {
		return nil
	}
	if err := c.row.Reset(key, cells); err != nil {
		return err
	}
	c.values = c.row.AppendValues(c.values[:0])
	weight := contentHash([]value.Value{value.Blob(key)}, []int{0}) | 1
	for i := range c.sums {
		if !c.values[i].IsNull() {
			c.sums[i] += weight * contentHash(c.values, []int{i})
		}
	}
	return nil
}

// isEditedSince reports whether a table differs, in a column that the file has, from what an import left.
func (o *overwriting) isEditedSince(ctx context.Context, r *origin.Record, t table.Table) (bool, error) {
	if r.Held == t.Rows.Root() {
		return false, nil
	}
	since, err := o.im.work.Repo.Graph.Load(r.Commit)
	if err != nil {
		return false, err
	}
	written, err := o.im.sumWritten(ctx, since, t)
	isInFile, isElsewhere := false, false
	for i, c := range o.layout.Columns {
		differs := written[c.ID] != r.Written[c.ID]
		isInFile = isInFile || differs && slices.Contains(o.places, i)
		isElsewhere = isElsewhere || differs && !slices.Contains(o.places, i) && !invented(o.layout, i)
	}
	if r.Written == nil { // 0.5.0 kept no checksums, so any other column that was filled may be the whole difference
		return !isElsewhere, err
	}
	return isInFile, err
}
