package conflict

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A row may have another key in the working set than in a side, or than it had when its conflict arose. So it is sought
// by its ID: under the key that it had, under its first, and then under any that a row with that first key has had.

// whereabouts has keys that moved rows have had. They are only places to look, so too many do no harm.
type whereabouts struct {
	keys map[rowName][][]byte
	// read has the versions whose differences from the working set are entered, for each table.
	read map[versionTable]bool
}

type versionTable struct {
	version *versionReader
	table   table.ID
}

// A rowName names a row of a table by its key or, in whereabouts, by its first key.
type rowName struct {
	table table.ID
	key   string
}

// forgetWhereabouts is for a working set that has changed other than by placements.
func (o *Open) forgetWhereabouts() {
	o.moved = whereabouts{map[rowName][][]byte{}, map[versionTable]bool{}}
}

// enter notes the key of a row, unless that is its first.
func (w whereabouts) enter(l *table.Layout, row rowops.Row) {
	first := table.FormerKey(row.Data)
	if len(first) == 0 {
		return
	}
	name := rowName{l.ID, string(first)}
	if !slices.ContainsFunc(w.keys[name], func(key []byte) bool { return bytes.Equal(key, row.Key) }) {
		w.keys[name] = append(w.keys[name], bytes.Clone(row.Key))
	}
}

// readWhereabouts enters the keys of the rows that have moved between a version and the working set.
func (o *Open) readWhereabouts(ctx context.Context, from *versionReader, l *table.Layout) error {
	if o.moved.read[versionTable{from, l.ID}] {
		return nil
	}
	then, errThen := from.keyedLike(ctx, l)
	now, errNow := rowops.TreeOf(ctx, o.editor, l.Name)
	if err := errors.Join(errThen, errNow); err != nil {
		return err
	}
	for c, err := range tree.Diff(then, now) {
		if err != nil {
			return err
		}
		if !table.SameID(c.Old, c.New) {
			o.moved.enter(l, rowops.Row{Key: c.Key, Data: c.Old})
			o.moved.enter(l, rowops.Row{Key: c.Key, Data: c.New})
		}
	}
	o.moved.read[versionTable{from, l.ID}] = true
	return nil
}

// seek returns the row that has the ID of another, or nothing. One of the two is of a version, and the other of the
// working set. get returns the row under a key.
func (o *Open) seek(ctx context.Context, from *versionReader, l *table.Layout, sought rowops.Row, get func(key []byte) (rowops.Row, error)) (rowops.Row, error) {
	id := sought.ID()
	inPlace, err := get(sought.Key)
	if err != nil || inPlace.Is(id) {
		return inPlace, err
	}
	if err := o.readWhereabouts(ctx, from, l); err != nil {
		return rowops.Row{}, err
	}
	keys := o.moved.keys[rowName{l.ID, id.First}]
	if id.MovedFrom(sought.Key) {
		keys = append(slices.Clip(keys), []byte(id.First))
	}
	for _, key := range keys {
		if l.NewRow().Reset(key, nil) != nil {
			continue // the table has had another key since
		}
		if row, err := get(key); err != nil || row.Is(id) {
			return row, err
		}
	}
	return rowops.Row{}, nil
}

// rowNow returns the working set's row for one of a version. If it is gone, that is just its key, unless another has that.
func (o *Open) rowNow(ctx context.Context, from *versionReader, l *table.Layout, then rowops.Row) (rowops.Row, error) {
	if then.Data == nil {
		return rowops.Row{}, nil
	}
	if copied, err := o.copyOf(l, then); copied.Data != nil || err != nil {
		return copied, err
	}
	now, err := o.seek(ctx, from, l, then, func(key []byte) (rowops.Row, error) { return o.rowAt(l, key) })
	if now.Data != nil || err != nil {
		return now, err
	}
	if now, err = o.rowAt(l, then.Key); now.Data != nil {
		return rowops.Row{}, err
	}
	return now, err
}

// keyNow is rowNow for the version's row with a key.
func (o *Open) keyNow(ctx context.Context, from *versionReader, l *table.Layout, key []byte) (rowops.Row, error) {
	then, err := from.row(l, key)
	if err != nil {
		return rowops.Row{}, err
	}
	return o.rowNow(ctx, from, l, then)
}

// rowThen returns a version's row for one of the working set, or nothing.
func (o *Open) rowThen(ctx context.Context, from *versionReader, l *table.Layout, now rowops.Row) (rowops.Row, error) {
	if rows, _ := from.table(l); rows == nil || now.Data == nil {
		return rowops.Row{}, nil
	}
	get := func(key []byte) (rowops.Row, error) {
		then, err := from.findAcrossKeys(ctx, l, rowops.Row{Key: key, Data: now.Data})
		if err != nil {
			return then, err
		}
		copied, err := o.copyOf(l, then)
		if copied.Data != nil {
			then = asCopy(then)
		}
		return then, err
	}
	return o.seek(ctx, from, l, now, get)
}

// rowInCommit is rowThen for a commit's tables.
func (o *Open) rowInCommit(ctx context.Context, commit chunk.Hash, l *table.Layout, now rowops.Row) (rowops.Row, error) {
	from, err := o.reader(ctx, storedVersion{Commit: commit})
	if err != nil {
		return rowops.Row{}, err
	}
	return o.rowThen(ctx, from, l, now)
}

// counterpart returns a version's row for the working set's with a key. If that has none, it goes by the key alone.
func (o *Open) counterpart(ctx context.Context, from *versionReader, l *table.Layout, key []byte) (rowops.Row, error) {
	own, err := o.rowAt(l, key)
	if err != nil {
		return rowops.Row{}, err
	}
	if own.Data == nil {
		return from.row(l, key)
	}
	return o.rowThen(ctx, from, l, own)
}

// bothVersions returns the change from the working set's row with a key to a version's. If there is set, the key is
// the version's. Without a row under the key it returns nothing.
func (o *Open) bothVersions(ctx context.Context, from *versionReader, l *table.Layout, key []byte, there bool) (c rowops.Change, err error) {
	if there {
		if c.Now, err = from.row(l, key); c.Now.Data == nil {
			return rowops.Change{}, err
		}
		c.Was, err = o.rowNow(ctx, from, l, c.Now)
		return c, err
	}
	if c.Was, err = o.rowAt(l, bytes.Clone(key)); c.Was.Data == nil {
		return rowops.Change{}, err
	}
	c.Now, err = o.rowThen(ctx, from, l, c.Was)
	return c, err
}

// workingRows reads one table of the working set. Conflicts are mostly settled in the order of their keys.
type workingRows struct {
	rows *table.Rows
	*tree.Finder
}

// rowAt returns what the working set has under a key, which may be nil.
func (o *Open) rowAt(l *table.Layout, key []byte) (row rowops.Row, err error) {
	rows, err := o.editor.Table(l.Name)
	if err != nil || key == nil {
		return row, err
	}
	if o.found.rows != rows {
		o.found = workingRows{rows, rows.Finder()}
	}
	row.Key = key
	row.Data, _, err = o.found.Get(key)
	return row, err
}
