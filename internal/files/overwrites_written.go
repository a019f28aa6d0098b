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

func (im *importer) noteWritten(ctx context.Context, d *draft, r *origin.Record) error {
	now, err := im.work.Data.Table(im.table.Name)
	if err == nil {
		r.Written, err = im.sumWritten(ctx, im.work.Head, now)
	}
	if err == nil {
		err = cmp.Or(im.noteCells(ctx, d, r, now), im.noteEdited(ctx, d, r))
	}
	return err
}

// noteEdited names the columns that were edited after another file's uncommitted import. This one's checksums include those edits.
func (im *importer) noteEdited(ctx context.Context, d *draft, r *origin.Record) error {
	last := im.records.Last(func(last *origin.Record) bool {
		return last.Overwrote && last.Written != nil && last.Commit == r.Commit && last.Table == r.Table
	})
	if last == nil {
		return nil
	}
	committed, err := im.rowsAt(ctx, im.work.Head, table.Table{Layout: d.layout})
	if err != nil || committed.Root() == d.current.Root() { // it was discarded
		return err
	}
	r.Edited = slices.Clone(last.Edited)
	if last.Held == d.current.Root() || im.isOfThisFile(last) {
		return nil
	}
	written, err := im.sumChanges(ctx, committed, table.Table{Layout: d.layout, Rows: d.current})
	for _, c := range d.layout.Columns {
		if was, ok := last.Written[c.ID]; ok && was != written[c.ID] && !slices.Contains(r.Edited, c.ID) {
			r.Edited = append(r.Edited, c.ID)
		}
	}
	return err
}

func (im *importer) isOfThisFile(r *origin.Record) bool {
	return slices.Contains(im.records.AtPath(im.path), r)
}

// plainImports returns the records of this laptop's imports of files without a base, whatever the table was called then.
func (im *importer) plainImports() (imports origin.Records, err error) {
	for _, r := range im.records {
		isOfTable := r.Overwrote && r.Table == im.table.Name
		if _, hasColumn := r.Written[im.table.Columns[0].ID]; hasColumn && !isOfTable {
			own, err := im.ownRecord(r)
			if err != nil {
				return nil, err
			}
			isOfTable = own != nil
		}
		if isOfTable {
			imports = append(imports, r)
		}
	}
	return imports, nil
}

// sumWritten returns a checksum, for each column, of what a table has gained and lost since a commit.
func (im *importer) sumWritten(ctx context.Context, since *history.Commit, now table.Table) (map[table.ID]uint64, error) {
	before, err := im.rowsAt(ctx, since, now)
	if err != nil {
		return nil, err
	}
	return im.sumChanges(ctx, before, now)
}

func (im *importer) sumChanges(ctx context.Context, before tree.Tree, now table.Table) (map[table.ID]uint64, error) {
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
	version, err := origin.At(ctx, im.work, c, im.table.Layout)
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
	if r.Held == t.Rows.Root() && len(r.Edited) == 0 {
		return false, nil
	}
	since, err := o.im.work.Repo.Graph.Load(r.Commit)
	if err != nil {
		return false, err
	}
	written, err := o.im.sumWritten(ctx, since, t)
	isInFile, isElsewhere := false, false
	for i, c := range o.layout.Columns {
		differs := written[c.ID] != r.Written[c.ID] || slices.Contains(r.Edited, c.ID)
		isInFile = isInFile || differs && slices.Contains(o.places, i)
		isElsewhere = isElsewhere || differs && !slices.Contains(o.places, i) && !invented(o.layout, i)
	}
	if r.Written == nil { // 0.5.0 kept no checksums, so any other column that was filled may be the whole difference
		return !isElsewhere, err
	}
	return isInFile, err
}
