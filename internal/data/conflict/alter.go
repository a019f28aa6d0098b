package conflict

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/merge/schemaops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// rearrange makes the working set what change makes of its tables and views. It checks no rows; Refresh does.
func (o *Open) rearrange(ctx context.Context, change func(tables *[]table.Table, views *[]table.View) error) error {
	data, err := o.editor.Snapshot(ctx)
	if err != nil {
		return err
	}
	tables := data.Tables()
	views := slices.Clone(data.Catalog.Views)
	if err := change(&tables, &views); err != nil {
		return err
	}
	if err := yieldIndexNames(tables, views); err != nil {
		return err
	}
	if data, err = data.Env.Assemble(tables, views); err == nil {
		o.use(data.Edit())
	}
	return err
}

// yieldIndexNames renames each index whose name is taken.
func yieldIndexNames(tables []table.Table, views []table.View) (err error) {
	taken := schemaops.TakenNames{}
	for _, t := range tables {
		taken.Add(t.Name)
	}
	for _, v := range views {
		taken.Add(v.Name)
	}
	for i, t := range tables {
		schema := t.Schema
		rules := schemaops.RulesOf(t.Schema)
		for n, r := range rules {
			rules[n] = taken.Admit(r)
		}
		schemaops.SetRules(&schema, rules)
		if !slices.EqualFunc(schema.Indexes, t.Indexes, func(a, b table.Index) bool { return a.Name == b.Name }) {
			if tables[i].Layout, err = table.Compile(schema); err != nil {
				return err
			}
		}
	}
	return nil
}

// reschema gives the table of that name another schema, which must lay its rows out alike. A rule on a private column is left out.
func (o *Open) reschema(ctx context.Context, schema table.Schema) error {
	schemaops.SetRules(&schema, slices.DeleteFunc(schemaops.RulesOf(schema), func(r schemaops.Rule) bool { return r.PrivateColumn(schema) != "" }))
	return o.rearrange(ctx, func(tables *[]table.Table, _ *[]table.View) (err error) {
		(*tables)[o.editor.Catalog().Position(schema.Name)].Layout, err = table.Compile(schema)
		return err
	})
}

// alter changes a table's name or columns, and follows that through keys, rules and views. A value that doesn't fit
// its new type stays as it is. It returns the table's new layout.
func (o *Open) alter(ctx context.Context, l *table.Layout, change func(*table.Schema)) (altered *table.Layout, err error) {
	catalog := o.editor.Catalog()
	err = o.rearrange(ctx, func(tables *[]table.Table, views *[]table.View) error {
		err := schemaops.Alter(ctx, o.graph.Env, catalog, *tables, *views, l, change)
		altered = (*tables)[catalog.Position(l.Name)].Layout
		return err
	})
	return altered, err
}

// retype gives a column another type. A cell whose value doesn't fit it is put as from has it, and gets a conflict row.
func (o *Open) retype(ctx context.Context, l *table.Layout, i int, to value.Type, from *versionReader, exact bool) (*table.Layout, error) {
	old, err := rowops.TreeOf(ctx, o.editor, l.Name)
	if err != nil || l.Columns[i].Type == to {
		return l, err
	}
	now, err := o.alter(ctx, l, func(s *table.Schema) {
		s.Columns[i].Type = to
		s.Columns[i].Fill = rowops.FillFor(s.Columns[i].Fill, to)
	})
	if err != nil || l.InKey(i) {
		return now, err
	}
	texts, err := o.versionsAsText(ctx, now, i, from)
	if err != nil {
		return nil, err
	}
	cursor := old.Cursor()
	row := l.NewRow()
	for ok := cursor.Seek(nil); ok; ok = cursor.Next() {
		err := row.Reset(cursor.Key(), cursor.Value())
		if err == nil && !rowops.Fits(row.Column(i), l.Columns[i].Type, to, exact) {
			err = o.replaceMisfit(ctx, now, row, i, from)
		} else if err == nil && to.Kind == value.KindText {
			err = o.respell(ctx, l, now, row, i, texts)
		}
		if err != nil {
			return nil, err
		}
	}
	return now, cursor.Err()
}

// setCell changes one cell of a row that is there.
func setCell(rows *table.Rows, key []byte, i int, v value.Value) error {
	cells, err := rows.Get(key)
	if err == nil {
		cells, err = rowops.WithCell(rows.Layout, rowops.Row{Key: key, Data: cells}, i, v)
	}
	if err != nil {
		return err
	}
	return rows.Set(key, cells)
}

// replaceMisfit puts a cell whose value doesn't fit its new type as from has it. old is its row before that.
func (o *Open) replaceMisfit(ctx context.Context, l *table.Layout, old *table.Row, i int, from *versionReader) error {
	key := bytes.Clone(old.Key())
	rows, err := o.editor.Table(l.Name)
	if err != nil {
		return err
	}
	then, err := o.cellThen(ctx, from, l, key, i)
	if err != nil {
		return err
	}
	if err := o.askAboutMisfit(ctx, l, key, i, old.Column(i), from); err != nil {
		return err
	}
	listed, err := o.listed(ctx, l, key)
	if err == nil {
		err = o.note(listed, i, byAnswer) // if the value was typed by hand, the conflict row has it now
	}
	return cmp.Or(err, setCell(rows, key, i, then))
}

// cellThen is versionReader.cell for a row that may have had another key in that version.
func (o *Open) cellThen(ctx context.Context, from *versionReader, l *table.Layout, key []byte, i int) (value.Value, error) {
	then, err := o.counterpart(ctx, from, l, key)
	if then.Data == nil {
		return value.Value{}, err
	}
	return from.cell(l, then.Key, i)
}

// askAboutMisfit gives a conflict row to a value that from's type has no room for, unless its cell has one, or is being answered.
func (o *Open) askAboutMisfit(ctx context.Context, l *table.Layout, key []byte, i int, lost value.Value, from *versionReader) error {
	version, err := o.mergedReader(ctx)
	if err != nil {
		return err
	}
	merged, err := o.counterpart(ctx, version, l, key)
	if err != nil {
		return err
	}
	c := &record.Conflict{Kind: record.Schema, Table: l, Key: key, Column: i, Source: o.lastSource(), Revision: 1, Authors: o.answering.Authors}
	if merged.Data != nil {
		c.Key = merged.Key
	}
	if o.answering.InCell() && o.answering.ColumnID() == c.ColumnID() && bytes.Equal(o.answering.Key, c.Key) {
		return nil
	}
	loser := Ours
	for side := range c.Sides {
		version, err := o.side(ctx, Side(side))
		if err != nil {
			return err
		}
		v, err := o.cellThen(ctx, version, l, key, i)
		if err != nil {
			return err
		}
		c.Sides[side].Data = rowops.EncodeCell(v)
		if Side(side) == Ours && version == from {
			loser = Theirs
		}
	}
	c.Sides[loser].Data = rowops.EncodeCell(lost)
	return o.conflicts.Add(c)
}

// insertColumn adds a column at position i, with the values that from has in it. It returns the table's new layout.
func (o *Open) insertColumn(ctx context.Context, l *table.Layout, i int, column table.Column, from *versionReader) (*table.Layout, error) {
	l, err := o.alter(ctx, l, func(s *table.Schema) { s.Columns = slices.Insert(s.Columns, i, column) })
	if err != nil {
		return nil, err
	}
	return l, o.copyColumn(ctx, l, i, from, nil)
}

// copyColumn gives every row the value that from has in column i. If only is set, it says which values to replace,
// and a row that from lacks keeps its own: it was written with the column in sight.
func (o *Open) copyColumn(ctx context.Context, l *table.Layout, i int, from *versionReader, only func(value.Value) bool) error {
	others := rowops.EmptyTree(o.graph.Env)
	if rows, back := from.table(l); rows != nil {
		own, err := rows.Tree(ctx)
		if err == nil {
			others, err = o.graph.Env.Convert(ctx, back, own)
		}
		if errors.Is(err, table.ErrRekey) {
			others, err = o.matchByOldKey(ctx, l, i, from)
		} else if err == nil {
			others, err = o.underPresentKeys(ctx, l, others)
		}
		if err != nil {
			return err
		}
	}
	return o.rearrange(ctx, func(tables *[]table.Table, _ *[]table.View) (err error) {
		t := &(*tables)[o.editor.Catalog().Position(l.Name)]
		if only != nil {
			if others, err = others.Patch(ctx, subsets{}.added(ctx, others, t.Rows)); err != nil {
				return err
			}
		}
		t.Rows, err = rowops.CopyColumns(ctx, *t, others, []int{i}, only)
		return err
	})
}

// underPresentKeys returns a version's rows under the keys that the working set has for them.
func (o *Open) underPresentKeys(ctx context.Context, l *table.Layout, rows tree.Tree) (tree.Tree, error) {
	now, err := rowops.TreeOf(ctx, o.editor, l.Name)
	if err != nil {
		return rows, err
	}
	changes, err := table.KeyChangesIn(tree.Diff(rows, now))
	if err != nil {
		return rows, err
	}
	return rowops.Rearranged(ctx, rows, changes)
}

// dropTable removes a table.
func (o *Open) dropTable(ctx context.Context, l *table.Layout, side Side) error {
	if err := o.mindEditsIn(ctx, l, -1, side); err != nil {
		return err
	}
	return o.rearrange(ctx, func(tables *[]table.Table, _ *[]table.View) error {
		*tables = slices.DeleteFunc(*tables, func(t table.Table) bool { return t.Layout == l })
		return nil
	})
}

// emptyTable removes all of a table's rows.
func (o *Open) emptyTable(ctx context.Context, l *table.Layout) error {
	return o.rearrange(ctx, func(tables *[]table.Table, _ *[]table.View) error {
		(*tables)[o.editor.Catalog().Position(l.Name)].Rows = rowops.EmptyTree(o.graph.Env)
		return nil
	})
}

// putTable copies a table from another version, in place of old and under its name, or else as a new table with a
// spare name.
func (o *Open) putTable(ctx context.Context, from *versionReader, name string, old *table.Layout) (*table.Layout, error) {
	t, err := from.data.Table(name)
	if err == nil {
		err = requireKnown(t)
	}
	if err != nil {
		return nil, err
	}
	return o.copyTable(ctx, from, t, old)
}

// copyTable is putTable for a table that may have unknown cells.
func (o *Open) copyTable(ctx context.Context, from *versionReader, t table.Table, old *table.Layout) (*table.Layout, error) {
	name := schemaops.SpareName(t.ID)
	if old != nil {
		name = old.Name
	}
	err := o.rearrange(ctx, func(tables *[]table.Table, _ *[]table.View) (err error) {
		*tables = slices.DeleteFunc(*tables, func(t table.Table) bool { return t.Layout == old })
		schemas := []table.Schema{t.Clone()}
		schemas[0].Name = name
		for _, other := range *tables {
			schemas = append(schemas, other.Schema)
		}
		schemaops.SetRules(&schemas[0], schemaops.NewRenaming(from.data.Catalog, schemas).Rules(t.Layout))
		t.Layout, err = table.Compile(schemas[0])
		*tables = append(*tables, t)
		return err
	})
	if err != nil {
		return nil, err
	}
	o.forgetWhereabouts()
	return o.editor.Catalog().Table(name), nil
}
