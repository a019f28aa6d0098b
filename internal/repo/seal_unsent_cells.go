package repo

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A commit has plain values in three places: its tables, the downloads that it keeps, and its notes on settled clashes.

// A baredColumn is plain in a table, and has been given a private type in another version.
type baredColumn struct {
	table   *table.Layout
	at      int
	private value.Type
}

func (c baredColumn) name() string { return c.table.Name + "." + c.table.Columns[c.at].Name }

// in returns its position in another layout of its table, or -1 if that has no such plain column.
func (c baredColumn) in(l *table.Layout) int {
	at := slices.Index(table.MatchColumns(c.table, l), c.at)
	if at < 0 || l.Columns[at].Type.Kind == value.KindPrivate {
		return -1
	}
	return at
}

// baredColumns returns the plain columns of a catalog that are private in another.
func baredColumns(private, plain *table.Catalog) (columns []baredColumn) {
	names := table.MadePublic(private, plain)
	for n, source := range table.MatchTables(private, plain) {
		if source < 0 {
			continue
		}
		for at, from := range table.MatchColumns(private.Tables[source], plain.Tables[n]) {
			if c := (baredColumn{table: plain.Tables[n], at: at}); slices.Contains(names, c.name()) {
				c.private = private.Tables[source].Columns[from].Type
				columns = append(columns, c)
			}
		}
	}
	return columns
}

// A plainCell is a value in one column of one row, which is known by the key that it was born with.
type plainCell struct {
	column     table.ID
	row, value string
}

func cellAt(l *table.Layout, row *table.Row, at int) plainCell {
	return plainCell{l.Columns[at].ID, row.ID().First, string(value.AppendCell(nil, row.Column(at)))}
}

// sealTables seals, in some columns, the values that none of the parents has.
func (s *lateSealing) sealTables(ctx context.Context, data table.Snapshot, columns []baredColumn, parents []*history.Commit) (table.Snapshot, error) {
	for _, column := range columns {
		n := data.Catalog.PositionOf(column.table.ID)
		if n < 0 || column.in(data.Catalog.Tables[n]) < 0 {
			continue
		}
		t := data.At(n)
		keys, err := s.keysWritten(ctx, data, t.Layout, column.in(t.Layout), parents)
		if err != nil {
			return data, err
		}
		if t.Rows, err = s.sealRows(ctx, t, column, keys); err != nil {
			return data, err
		}
		if data, err = data.With(t); err != nil {
			return data, err
		}
	}
	return data, nil
}

// keysWritten returns those of the rows whose cell in one column differs from that of every parent.
func (s *lateSealing) keysWritten(ctx context.Context, data table.Snapshot, l *table.Layout, at int, parents []*history.Commit) (keys [][]byte, err error) {
	lackedBy := map[string]int{}
	for _, parent := range parents {
		before, err := s.work.Repo.Graph.Snapshot(ctx, parent)
		if err != nil {
			return nil, err
		}
		delta, err := table.Diff(ctx, before, data)
		n := slices.IndexFunc(delta.Tables, func(t table.TableDelta) bool { return t.To != nil && t.To.ID == l.ID })
		if n < 0 || err != nil {
			return nil, err
		}
		changed, err := keysChanged(delta.Tables[n], at)
		if err != nil {
			return nil, err
		}
		for _, key := range changed {
			if lackedBy[key]++; lackedBy[key] == len(parents) {
				keys = append(keys, []byte(key))
			}
		}
	}
	return keys, nil
}

// keysChanged returns those of the rows that are new, or whose cell in one column is.
func keysChanged(t table.TableDelta, at int) (keys []string, err error) {
	was, now := t.To.NewRow(), t.To.NewRow()
	for row, err := range table.DiffByID(t.Rows) {
		if err == nil && row.New == nil {
			continue
		}
		if err := cmp.Or(err, was.Reset(row.NewKey, row.Old), now.Reset(row.NewKey, row.New)); err != nil {
			return nil, err
		}
		if row.Old == nil || !now.Column(at).Equal(was.Column(at)) {
			keys = append(keys, string(row.NewKey))
		}
	}
	return keys, nil
}

// sealRows returns a table's rows with one column sealed under some keys.
func (s *lateSealing) sealRows(ctx context.Context, t table.Table, column baredColumn, keys [][]byte) (tree.Tree, error) {
	at := column.in(t.Layout)
	rows, row := t.Rows.Edit(), t.NewRow()
	for _, key := range keys {
		cells, _, err := rows.Get(key)
		if err := cmp.Or(err, row.Reset(key, cells)); err != nil {
			return t.Rows, err
		}
		plain := row.Column(at)
		if plain.IsNull() || value.LooksSealed(plain) {
			continue
		}
		if t.InKey(at) {
			return t.Rows, fmt.Errorf("%s is part of the key here: undo the commit", column.name())
		}
		cell := cellAt(t.Layout, row, at)
		if s.cells[cell].IsNull() {
			if s.cells[cell], err = s.work.Repo.Env.Fit(ctx, column.private, plain); err != nil {
				return t.Rows, fmt.Errorf("%s, %s: %w", column.name(), t.DescribeKey(key), err)
			}
		}
		if err := rows.Put(row.AppendChanged(nil, nil, []int{at}, []value.Value{s.cells[cell]})); err != nil {
			return t.Rows, err
		}
	}
	return rows.Flush(ctx)
}

// sealFields returns fields that name the new commits, and tell no value of some columns.
func (s *lateSealing) sealFields(ctx context.Context, fields history.Fields, columns []baredColumn) (sealed history.Fields, err error) {
	for _, f := range fields {
		f.Bytes = s.renamed(f.Bytes)
		isAmounts := false
		for _, column := range columns {
			if f.Table != column.table.ID {
				continue
			}
			isAmounts = isAmounts || f.Tag == history.TagAdded && table.ID(f.Bytes) == column.table.Columns[column.at].ID
			if f.Tag == history.TagDownload && err == nil {
				f.Trees, err = s.sealDownload(ctx, f, column)
			}
		}
		if !isAmounts && !f.IsWorkedOut() {
			sealed = append(sealed, f)
		}
	}
	return sealed, err
}

// sealDownload returns the trees of a download's field, with one column sealed in the rows that it brought. The rows that
// those replace are sealed as their own download was.
func (s *lateSealing) sealDownload(ctx context.Context, f history.Field, column baredColumn) ([]chunk.Hash, error) {
	var download struct {
		Schema table.Schema `json:"schema"`
	}
	if err := json.Unmarshal(f.Bytes, &download); err != nil || len(f.Trees) != 2 {
		return nil, fmt.Errorf("%w: the record of a download", chunk.ErrCorrupt)
	}
	l, err := table.Compile(download.Schema)
	if err != nil || column.in(l) < 0 {
		return f.Trees, err
	}
	at, trees := column.in(l), s.work.Repo.Env.Trees
	after, before := trees.Open(f.Trees[0]), trees.Open(f.Trees[1])
	was, now := l.NewRow(), l.NewRow()
	var brought, replaced [][]byte
	for row, err := range tree.Diff(before, after) {
		if err := cmp.Or(err, was.Reset(row.Key, row.Old), now.Reset(row.Key, row.New)); err != nil {
			return nil, err
		}
		wasSealed := row.Old != nil && !s.cells[cellAt(l, was, at)].IsNull()
		if wasSealed {
			replaced = append(replaced, bytes.Clone(row.Key))
		}
		if row.New != nil && (wasSealed || !now.Column(at).Equal(was.Column(at))) {
			brought = append(brought, bytes.Clone(row.Key))
		}
	}
	after, errAfter := s.sealRows(ctx, table.Table{Layout: l, Rows: after}, column, brought)
	before, errBefore := s.sealRows(ctx, table.Table{Layout: l, Rows: before}, column, replaced)
	return []chunk.Hash{after.Root(), before.Root()}, errors.Join(errAfter, errBefore)
}

// sealNotes returns a merge's notes with the sealed cell in place of each value that has got one.
func (s *lateSealing) sealNotes(ctx context.Context, root chunk.Hash) (chunk.Hash, error) {
	if root.IsZero() {
		return root, nil
	}
	cells := map[plainCell]value.Value{}
	for plain, cell := range s.cells {
		cells[plainCell{column: plain.column, value: string(rowops.DecodeCell([]byte(plain.value)).AppendJSON(nil))}] = cell
	}
	notes := s.work.Repo.Env.Trees.Open(root)
	sealed, cursor := notes.Edit(), notes.Cursor()
	for cursor.Next() {
		key, entry := bytes.Clone(cursor.Key()), s.renamed(bytes.Clone(cursor.Value()))
		if r, sound := record.DecodeResolution(key, entry); sound {
			for _, columns := range s.bared {
				for _, column := range columns {
					sealNote(r, column.table.Columns[column.at], cells)
				}
			}
			entry = r.Encode()
		}
		if err := sealed.Put(key, entry); err != nil {
			return root, err
		}
	}
	flushed, err := sealed.Flush(ctx)
	return flushed.Root(), errors.Join(cursor.Err(), err)
}

// sealNote replaces a column's values in a note, which shows either one cell or whole rows as JSON. cells has the values as JSON.
func sealNote(r record.Resolution, column table.Column, cells map[plainCell]value.Value) {
	for _, i := range []int{record.TheirsColumn - 2, record.TheirsColumn - 1, record.TheirsColumn, record.ResultColumn} {
		shown := r.Values[i]
		if cell, found := cells[plainCell{column: column.ID, value: string(shown.AppendJSON(nil))}]; found && r.Get("column_name").Equal(value.Text(column.Name)) {
			r.Values[i] = cell
		}
		var row map[string]json.RawMessage
		if shown.Class() != value.ClassText || json.Unmarshal(shown.Bytes(), &row) != nil {
			continue
		}
		if cell, found := cells[plainCell{column: column.ID, value: string(row[column.Name])}]; found {
			member := append(value.Text(column.Name).AppendJSON(nil), ':')
			r.Values[i] = value.TextBytes(bytes.Replace(shown.Bytes(), slices.Concat(member, row[column.Name]), cell.AppendJSON(slices.Clone(member)), 1))
		}
	}
}
