package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/lite"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// addColumn adds a column. If its default is not constant, it gives the rows values that a merge can tell from edits.
func (c *change) addColumn(at int, d definition) error {
	d.column()
	if err := cmp.Or(c.End(), distinctConstraints(d.schema)); err != nil {
		return err
	}
	added := &d.schema.Columns[len(d.schema.Columns)-1]
	refers := slices.ContainsFunc(d.schema.ForeignKeys, func(fk table.ForeignKey) bool { return slices.Contains(fk.Columns, added.Name) })
	if refers && added.Default != "" && !strings.EqualFold(added.Default, "NULL") { // no commit would say which parent the rows got
		return fmt.Errorf("a new column with REFERENCES can't have a default: add %s without one, fill it with UPDATE, and then SET DEFAULT", added.Name)
	}
	words := slices.DeleteFunc(sqltext.Tokens(added.Default), func(t sqltext.Token) bool { return t.Is("(", ")") })
	switch {
	case added.Default == "":
		return c.reshape(at, d.schema)
	case added.Fill != nil:
		if err := c.reshape(at, d.schema); err != nil {
			return err
		}
		return checkRowSizes(c.tables[at])
	case len(words) == 1 && words[0].Is("uuid"):
		added.ID = table.NewID()
		return c.fill(at, d.schema, added.BackfillUUID)
	case isDrawn(added):
		if _, err := lite.Draw(added, nil); err != nil {
			return fmt.Errorf("rows from other laptops couldn't be given the default of column %s: %w", added.Name, err)
		}
		c.backfill = true
		c.then = fmt.Sprintf("UPDATE %s SET %s = %s", sqltext.Quote(d.schema.Name), sqltext.Quote(added.Name), added.Default)
		return c.reshape(at, d.schema)
	}
	now, err := stopClock(added)
	if err != nil {
		return err
	}
	return c.fill(at, d.schema, func(_, _ []byte) value.Value { return now })
}

// checkRowSizes refuses a table in which a new column has made a row too large.
func checkRowSizes(t table.Table) error {
	cursor := t.Rows.Cursor()
	for cursor.Next() {
		if err := t.CheckSize(cursor.Key(), cursor.Value()); err != nil {
			return err
		}
	}
	return cursor.Err()
}

// isDrawn reports whether chance has a part in a column's default.
func isDrawn(c *table.Column) bool {
	return slices.ContainsFunc(sqltext.Tokens(c.Default), func(t sqltext.Token) bool { return t.Is("uuid", "random", "randomblob") })
}

// stopClock makes what a column's default gives now its Backfill, and returns that.
func stopClock(c *table.Column) (value.Value, error) {
	next, err := lite.Default(*c)
	if err != nil {
		return value.Value{}, err
	}
	now, err := next()
	c.Backfill = value.AppendCell(nil, now)
	return now, err
}

// BackfillRemade is for the named tables, which have been made again. It gives a Backfill to each column that has a clock in
// its default. That is what a row from another laptop gets there, if it lacks the column.
func BackfillRemade(data table.Snapshot, names []string) (_ table.Snapshot, err error) {
	for _, name := range names {
		t := data.At(data.Catalog.Position(name))
		schema := t.Clone()
		for i := 0; i < len(schema.Columns) && err == nil; i++ {
			if c := &schema.Columns[i]; c.Backfill == nil && c.HasLateDefault() && !isDrawn(c) {
				_, err = stopClock(c)
			}
		}
		if err == nil {
			t.Layout, err = table.Compile(schema)
		}
		if err == nil {
			data, err = data.With(t)
		}
		if err != nil {
			return data, err
		}
	}
	return data, nil
}

// fill gives a table a schema with one more column, whose value it asks for row by row.
func (c *change) fill(at int, s *table.Schema, valueFor func(key, cells []byte) value.Value) error {
	if err := c.reshape(at, s); err != nil {
		return err
	}
	t := c.tables[at]
	last := len(t.Columns) - 1
	if t.InKey(last) {
		return nil // only a table without rows gets this far
	}
	rows, err := c.before.Env.Trees.Open(chunk.Hash{}).Apply(c.ctx, func(yield func(tree.Edit, error) bool) {
		cursor := t.Rows.Cursor()
		row := t.NewRow()
		for cursor.Next() {
			v, err := t.Columns[last].Type.Coerce(valueFor(cursor.Key(), cursor.Value()))
			if err != nil {
				err = fmt.Errorf("%s.%s: %w", t.Name, t.Columns[last].Name, err)
			}
			if err = cmp.Or(err, row.Reset(cursor.Key(), cursor.Value())); err != nil {
				yield(tree.Edit{}, err)
				return
			}
			key, cells := row.AppendChanged(nil, nil, []int{last}, []value.Value{v})
			if !yield(tree.Edit{Key: key, Value: cells}, t.CheckSize(key, cells)) {
				return
			}
		}
		if cursor.Err() != nil {
			yield(tree.Edit{}, cursor.Err())
		}
	})
	c.tables[at].Rows = rows
	return err
}
