package merge

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"strings"

	"tabletrail/internal/chunk"
	"tabletrail/internal/table"
	"tabletrail/internal/tree"
	"tabletrail/internal/value"
)

// A rekeying restates a table as if its key had always been the one that a side has just given it. The base and the
// side that kept the old key are converted, and an ordinary merge then carries that side's edits over.
type rekeying struct {
	env *table.Env
	// tables are the three versions as they are, and changer is the side with the new key.
	tables  [3]table.Table
	changer Side
	// added are the positions, in the changer's table, of key columns that the base lacks.
	added []int
	// byOldKey has the changer's rows under the base's keys, to look up the added columns. It may have no layout.
	byOldKey table.Table
}

// run returns the base's table and the keeper's under the new key.
func (k *rekeying) run(ctx context.Context) (converted [3]table.Table, err error) {
	changed, keeper := k.tables[k.changer], k.changer.other()
	sources := table.MatchColumns(k.tables[Base].Layout, changed.Layout)
	k.added = slices.DeleteFunc(slices.Clone(changed.KeyColumns), func(i int) bool { return sources[i] >= 0 })
	if len(k.added) > 0 {
		if k.byOldKey, err = k.underOldKey(ctx); err != nil && !errors.Is(err, table.ErrRekey) {
			return converted, err
		}
	}
	for _, side := range [...]Side{Base, keeper} {
		if converted[side], err = k.convert(ctx, k.tables[side]); err != nil {
			return converted, err
		}
	}
	return converted, k.checkIdentities(ctx, converted[Base], converted[keeper])
}

// keyed compiles a table's schema with more columns and another key, whose columns are given by position.
func keyed(l *table.Layout, more []table.Column, key []int) (*table.Layout, error) {
	schema := l.Clone()
	schema.Columns, schema.Key = append(schema.Columns, more...), nil
	for _, i := range key {
		if i < 0 {
			return nil, table.ErrRekey
		}
		schema.Key = append(schema.Key, schema.Columns[i].Name)
	}
	keyed, err := table.Compile(schema)
	if err != nil {
		return nil, errors.Join(table.ErrRekey, err) // as when both sides added a column of that name
	}
	return keyed, nil
}

// underOldKey returns the changer's rows under the base's keys. Hidden keys are found by content.
func (k *rekeying) underOldKey(ctx context.Context) (table.Table, error) {
	base, changed := k.tables[Base], k.tables[k.changer]
	sources := table.MatchColumns(base.Layout, changed.Layout)
	var key, common []int
	for _, i := range base.KeyColumns {
		at := slices.Index(sources, i)
		if key = append(key, at); at >= 0 && changed.Columns[at].Type != base.Columns[i].Type {
			return table.Table{}, table.ErrRekey
		}
	}
	l, err := keyed(changed.Layout, nil, key)
	if err != nil {
		return table.Table{}, err
	}
	rows, err := k.env.Carry(ctx, changed, l)
	if err == nil && l.Keyless() {
		for i, source := range sources {
			if source >= 0 {
				common = append(common, i)
			}
		}
		var old tree.Tree
		if old, err = k.env.Carry(ctx, base, l); err == nil {
			rows, err = realign(ctx, k.env, table.Table{Layout: l, Rows: rows}, old, common)
		}
	}
	if err != nil {
		return table.Table{}, err
	}
	return table.Table{Layout: l, Rows: rows}, nil
}

// convert gives the base's table, or the keeper's, the new key.
func (k *rekeying) convert(ctx context.Context, t table.Table) (table.Table, error) {
	base, changed := k.tables[Base].Layout, k.tables[k.changer].Layout
	inBase, own := table.MatchColumns(base, changed), table.MatchColumns(base, t.Layout)
	var more []table.Column
	var key []int
	for _, i := range changed.KeyColumns {
		if inBase[i] >= 0 {
			key = append(key, slices.Index(own, inBase[i]))
		} else {
			key, more = append(key, len(t.Columns)+len(more)), append(more, changed.Columns[i])
		}
	}
	l, err := keyed(t.Layout, more, key)
	if err != nil {
		return t, err
	}
	if len(more) > 0 { // the new columns are filled in under the old key
		wide, err := keyed(t.Layout, more, t.KeyColumns)
		if err == nil {
			t.Rows, err = t.Rows.Apply(ctx, k.completed(t, wide))
		}
		if t.Layout = wide; err != nil {
			return t, err
		}
	}
	rows, err := k.env.Convert(ctx, table.NewConverter(t.Layout, l), t.Rows)
	return table.Table{Layout: l, Rows: rows}, err
}

// completed yields a table's rows with the added key columns: as the changer has them for that row, or else by default.
func (k *rekeying) completed(t table.Table, wide *table.Layout) tree.Edits {
	return func(yield func(tree.Edit, error) bool) {
		rows := t.Rows.Cursor()
		for ok := rows.Seek(nil); ok; ok = rows.Next() {
			row, err := decodeRow(t.Layout, rows.Key(), rows.Value())
			var added []value.Value
			if err == nil {
				added, err = k.addedCells(rows.Key())
			}
			if err != nil {
				yield(tree.Edit{}, err)
				return
			}
			if !yield(tree.Edit{Key: rows.Key(), Value: wide.AppendCells(nil, append(row, added...))}, nil) {
				return
			}
		}
		if rows.Err() != nil {
			yield(tree.Edit{}, rows.Err())
		}
	}
}

func (k *rekeying) addedCells(oldKey []byte) (cells []value.Value, err error) {
	changed, known := k.tables[k.changer], k.byOldKey.Layout != nil
	if known {
		data, found, err := k.byOldKey.Rows.Get(oldKey)
		if found && err == nil {
			if cells, err = decodeRow(k.byOldKey.Layout, oldKey, data); err == nil {
				return pick(cells, k.added), nil
			}
		}
		if err != nil {
			return nil, err
		}
	}
	if known && k.makesUpKeys() {
		key, err := derivedKey(oldKey, changed.Columns[k.added[0]].Type)
		return []value.Value{key}, err
	}
	for _, i := range k.added {
		cells = append(cells, decodeCell(changed.Columns[i].Fill))
	}
	return cells, nil
}

// makesUpKeys reports whether the new key is one new column whose values the database makes up.
func (k *rekeying) makesUpKeys() bool {
	changed := k.tables[k.changer]
	return len(k.added) == 1 && len(changed.Key) == 1 &&
		(changed.MadeUpKey() >= 0 || strings.Trim(normalSQL(changed.Columns[k.added[0]].Default), "() ") == "uuid")
}

// derivedKey makes up an integer of 15 digits or a UUID for a row, the same on every machine.
func derivedKey(oldKey []byte, t value.Type) (value.Value, error) {
	const least = 100_000_000_000_000
	sum := chunk.Sum(oldKey)
	if t.Kind == value.KindInteger {
		return value.Int(least + int64(binary.BigEndian.Uint64(sum[:])%(8*least))), nil
	}
	sum[6], sum[8] = sum[6]&0x0f|0x80, sum[8]&0x3f|0x80 // version 8, for UUIDs made in a way of one's own
	id, err := value.Type{Kind: value.KindUUID}.Coerce(value.Text(hex.EncodeToString(sum[:16])))
	if err == nil {
		id, err = t.Coerce(id)
	}
	if err != nil {
		return id, errors.Join(table.ErrRekey, err)
	}
	return id, nil
}

// checkIdentities refuses a conversion under which the sides could seem to agree when they don't.
func (k *rekeying) checkIdentities(ctx context.Context, base, kept table.Table) error {
	changed := k.tables[k.changer]
	if changed.Keyless() {
		return nil
	}
	was, err := k.env.Carry(ctx, base, kept.Layout)
	if err != nil {
		return err
	}
	there := table.NewConverter(kept.Layout, changed.Layout)
	for c, err := range tree.Diff(was, kept.Rows) {
		if err == nil {
			err = k.checkIdentity(there, c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkIdentity looks up, in the changer's table, a row that the keeper removed or inserted.
func (k *rekeying) checkIdentity(there *table.Converter, c tree.Change) error {
	if c.New != nil && (c.Old != nil || !k.tables[Base].Keyless()) {
		return nil
	}
	changed := k.tables[k.changer]
	key, _, err := there.Row(c.Key, []byte{})
	if err != nil {
		return err
	}
	cells, found, err := changed.Rows.Get(key)
	switch {
	case err != nil || c.New != nil && !found:
		return err
	case c.New != nil: // two rows that were recorded without a key would become one
		return table.ErrRekey
	case !found: // the row may live on under two keys, or under one that the keeper doesn't know of
		return table.ErrRekey
	}
	row, err := decodeRow(changed.Layout, key, cells)
	if err == nil && !k.makesUpKeys() && slices.ContainsFunc(k.added, func(i int) bool { return !row[i].Equal(decodeCell(changed.Columns[i].Fill)) }) {
		return table.ErrRekey // the changer wrote in the row's new key
	}
	return err
}
