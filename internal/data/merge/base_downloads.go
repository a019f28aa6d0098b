package merge

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// Both sides may have imported one change from a source. A side that has since deleted the new row, or put the old value
// back, is as the base again, so the other's import would undo that. The base is unknown wherever both downloads wrote.

// markDownloads marks a source's base in those places.
func (m *Merger) markDownloads(ctx context.Context, src *source, marker *bases.Marker) error {
	theirs, err := downloadsIn(m.graph.Env, src.brought)
	if len(theirs) == 0 {
		return err
	}
	own, err := m.since.Between(history.Tagged(history.TagDownload), m.graph.Ancestry(src.bases...), m.known)
	if err != nil {
		return err
	}
	ours, err := downloadsIn(m.graph.Env, own)
	if len(ours) == 0 {
		return err
	}
	data, err := src.theirs.Snapshot(ctx, m.graph)
	if err != nil {
		return err
	}
	o := overlap{marker: marker, ours: newSideRows(m.editor.Clone()), theirs: newSideRows(data.Edit())}
	fed := map[fedRow][]fedChange{}
	err = o.eachChange(theirs, func(row fedRow, c fedChange) error {
		fed[row] = append(fed[row], c)
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	src.downloaded = map[fedRow]bool{}
	return o.eachChange(ours, func(row fedRow, c fedChange) error {
		for _, other := range fed[row] {
			src.downloaded[row] = src.downloaded[row] || c.New != nil && other.New != nil
			if err := o.mark(ctx, c, other); err != nil {
				return err
			}
		}
		return ctx.Err()
	})
}

func downloadsIn(env *table.Env, commits []*history.Commit) (all []history.Download, err error) {
	for _, c := range commits {
		for _, f := range c.Fields.Tagged(history.TagDownload) {
			d, err := history.ReadDownload(env, f)
			if err != nil {
				return nil, err
			}
			all = append(all, d)
		}
	}
	return all, nil
}

// An overlap compares the downloads of two sides, in the terms of our tables.
type overlap struct {
	marker       *bases.Marker
	ours, theirs sideRows
}

type fedRow struct {
	table table.ID
	key   string
}

// A fedChange is what a download did to a row.
type fedChange struct {
	layout *table.Layout
	tree.Change
}

func (o overlap) eachChange(downloads []history.Download, visit func(fedRow, fedChange) error) error {
	for _, d := range downloads {
		to := o.ours.converters.From(d.Layout)
		if to == nil || !to.SameKeyColumns() {
			continue
		}
		for c, err := range rowops.ConvertChanges(to, tree.Diff(d.Before, d.After)) {
			if err == nil {
				c = tree.Change{Key: bytes.Clone(c.Key), Old: bytes.Clone(c.Old), New: bytes.Clone(c.New)}
				err = visit(fedRow{to.To.ID, string(c.Key)}, fedChange{to.To, c})
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// mark is for two changes of one row. If both sides have a row that is new, its cells clash without a mark.
func (o overlap) mark(ctx context.Context, ours, theirs fedChange) error {
	if table.SameID(ours.Old, ours.New) && table.SameID(theirs.Old, theirs.New) {
		return o.markCells(ctx, ours, theirs)
	}
	inOurs, oursErr := o.ours.has(ours.layout, ours.Key)
	inTheirs, theirsErr := o.theirs.has(ours.layout, ours.Key)
	if err := errors.Join(oursErr, theirsErr); err != nil || inOurs == inTheirs {
		return err
	}
	d := bases.Doubt{Name: ours.layout.Name, Table: ours.layout, Keys: [][]byte{ours.Key}, Column: -1, Existence: true}
	if ours.New != nil && theirs.New != nil {
		d.Cells = table.WithID(ours.Key, ours.New, rowops.JoinIDs(table.IDOf(ours.Key, ours.New), table.IDOf(ours.Key, theirs.New)))
	}
	return o.marker.Mark(ctx, d)
}

func (o overlap) markCells(ctx context.Context, ours, theirs fedChange) error {
	columns, oursErr := ours.columns()
	others, theirsErr := theirs.columns()
	err := errors.Join(oursErr, theirsErr)
	for _, i := range columns {
		if err == nil && slices.Contains(others, i) {
			err = o.marker.Mark(ctx, bases.Doubt{Name: ours.layout.Name, Table: ours.layout, Keys: [][]byte{ours.Key}, Column: i})
		}
	}
	return err
}

// columns returns those that an edit changed.
func (c fedChange) columns() ([]int, error) {
	was, wasErr := rowops.Decode(c.layout, c.Key, c.Old)
	now, nowErr := rowops.Decode(c.layout, c.Key, c.New)
	if err := errors.Join(wasErr, nowErr); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(rowops.CellColumns(c.layout), func(i int) bool { return was[i].Equal(now[i]) }), nil
}

// sideRows finds a side's rows by the keys that they have in any version.
type sideRows struct {
	tables     *table.Editor
	converters *rowops.Converters
}

func newSideRows(tables *table.Editor) sideRows {
	return sideRows{tables, rowops.NewConverters(tables.Catalog())}
}

func (s sideRows) has(l *table.Layout, key []byte) (bool, error) {
	to := s.converters.From(l)
	if to == nil || !to.SameKeyColumns() {
		return false, nil
	}
	key, keyErr := rowops.ConvertKey(to, key)
	rows, err := s.tables.Table(to.To.Name)
	if keyErr != nil || err != nil { // no row has a key that doesn't fit
		return false, err
	}
	cells, err := rows.Get(key)
	return cells != nil, err
}
