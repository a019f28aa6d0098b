package conflict

import (
	"cmp"
	"context"
	"errors"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/merge/schemaops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// A versionReader finds the rows of the working set in another version.
type versionReader struct {
	data   table.Snapshot
	editor *table.Editor
	// toVersion converts to the version's layouts, and back from them, by the layout that it leads to.
	toVersion *rowops.Converters
	back      map[*table.Layout]*table.Converter
	// rules are the version's, under the names of the catalog that a layout is in.
	rules map[*table.Layout][]schemaops.Rule
	// referring has the keys of its rows by their parents, for the foreign keys that it lacks.
	referring map[*table.Link]map[string][][]byte
	// rescueLinks is nil until the version has kept a parent: see put_children.go.
	rescueLinks []rescueLink
	// guard is nil until an answer needs it: see guarded.go.
	guard *guard
}

func newReader(data table.Snapshot) *versionReader {
	r := readerOf(data.Edit())
	r.data = data
	return r
}

// readerOf returns a reader of an editor's rows, which belong to no stored version.
func readerOf(e *table.Editor) *versionReader {
	return &versionReader{editor: e, toVersion: rowops.NewConverters(e.Catalog()), back: map[*table.Layout]*table.Converter{},
		rules: map[*table.Layout][]schemaops.Rule{}, referring: map[*table.Link]map[string][][]byte{}}
}

func (o *Open) reader(ctx context.Context, v storedVersion) (*versionReader, error) {
	if r, ok := o.versions[v]; ok {
		return r, nil
	}
	data, err := v.snapshot(ctx, o.graph)
	if err != nil {
		return nil, err
	}
	o.versions[v] = newReader(data)
	return o.versions[v], nil
}

// openedReader returns a reader of the tables as they were when the merge opened.
func (o *Open) openedReader(ctx context.Context) (*versionReader, error) {
	return o.reader(ctx, o.openedVersion())
}

// mergedReader returns a reader of the tables in whose terms the conflicts are given, and which have no edit by hand.
func (o *Open) mergedReader(ctx context.Context) (*versionReader, error) {
	if o.InTurn {
		return o.reader(ctx, storedVersion{Data: o.Played})
	}
	return o.openedReader(ctx)
}

// lastSource is the position of the source that answers are carried out against. It is the only one, except for a conflict
// that was caused by hand in a merge of several. The others are settled in their turns.
func (o *Open) lastSource() int { return len(o.Sources) - 1 }

// side returns a reader of one side. Outside the turns, ours is what they have made.
func (o *Open) side(ctx context.Context, side Side) (*versionReader, error) {
	if o.InTurn && side == Ours {
		return o.mergedReader(ctx)
	}
	src := o.Sources[o.lastSource()]
	if o.refusal != nil {
		src.Theirs = storedVersion{Commit: src.Head}
	}
	return o.reader(ctx, [...]storedVersion{Base: src.Base, Ours: cmp.Or(src.Before, o.Ours), Theirs: src.Theirs}[side])
}

// table returns the version's rows of a table and a converter from them to l, or nil if it lacks the table.
func (r *versionReader) table(l *table.Layout) (*table.Rows, *table.Converter) {
	there := r.toVersion.From(l)
	if there == nil {
		return nil, nil
	}
	if r.back[l] == nil {
		r.back[l] = r.editor.Env().NewMergeConverter(there.To, l)
	}
	rows, _ := r.editor.Table(there.To.Name) // the layout is of this catalog
	return rows, r.back[l]
}

// keyedLike returns the version's rows of a table under keys like those of l. It has none if they can't be given those.
func (r *versionReader) keyedLike(ctx context.Context, l *table.Layout) (tree.Tree, error) {
	env := r.editor.Env()
	rows, back := r.table(l)
	if rows == nil {
		return rowops.EmptyTree(env), nil
	}
	own, err := rows.Tree(ctx)
	if err == nil && !back.SameKeys() {
		own, err = env.Carry(ctx, table.Table{Layout: rows.Layout, Rows: own}, l)
	}
	if errors.Is(err, table.ErrRekey) {
		return rowops.EmptyTree(env), nil
	}
	return own, err
}

// row returns the version's row with a key of l, in that layout.
func (r *versionReader) row(l *table.Layout, key []byte) (rowops.Row, error) {
	return r.find(l, rowops.Row{Key: key, Data: []byte{}})
}

// values returns those of the version's row with a key of l, or nil.
func (r *versionReader) values(l *table.Layout, key []byte) ([]value.Value, error) {
	row, err := r.row(l, key)
	if err != nil {
		return nil, err
	}
	return rowops.Decode(l, key, row.Data)
}

// find returns the row that is where the version would keep another.
func (r *versionReader) find(l *table.Layout, sought rowops.Row) (row rowops.Row, err error) {
	rows, back := r.table(l)
	if rows == nil {
		return rowops.Row{}, nil
	}
	if row, err = rowops.ConvertRow(r.toVersion.From(l), sought); err == nil {
		row.Data, err = rows.Get(row.Key)
	}
	if err == nil {
		row, err = rowops.ConvertRow(back, row)
	}
	if errors.Is(err, table.ErrRekey) {
		return rowops.Row{}, nil
	}
	return row, err
}

// findAcrossKeys is find, also for a row that has since got other values in the cells that were the version's key.
func (r *versionReader) findAcrossKeys(ctx context.Context, l *table.Layout, sought rowops.Row) (rowops.Row, error) {
	row, err := r.find(l, sought)
	if _, back := r.table(l); err != nil || row.Is(sought.ID()) || back.SameKeyColumns() {
		return row, err
	}
	rows, err := r.keyedLike(ctx, l)
	if err != nil {
		return row, err
	}
	own := rowops.Row{Key: sought.Key}
	own.Data, _, err = rows.Get(sought.Key)
	if own.Is(sought.ID()) {
		return own, err
	}
	return row, err
}

// cell returns the version's value in column i of a row of l. One that is missing, unknown or doesn't fit is NULL.
func (r *versionReader) cell(l *table.Layout, key []byte, i int) (value.Value, error) {
	row, err := r.values(l, key)
	if row == nil {
		return value.Value{}, err
	}
	fitted, _ := l.Columns[i].Type.Coerce(rowops.NullIfUnknown(row[i]))
	return fitted, nil
}

// column returns the version's definition of column i of l, or nil.
func (r *versionReader) column(l *table.Layout, i int) *table.Column {
	if rows, back := r.table(l); rows != nil && back.Sources[i] >= 0 {
		return &rows.Columns[back.Sources[i]]
	}
	return nil
}

// fillSides looks up a conflict's row on these sides.
func (o *Open) fillSides(ctx context.Context, c *record.Conflict, sides ...Side) error {
	for _, side := range sides {
		from, err := o.side(ctx, side)
		if err == nil {
			c.Sides[side], err = o.counterpart(ctx, from, c.Table, c.Key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
