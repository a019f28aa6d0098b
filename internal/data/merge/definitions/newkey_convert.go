package definitions

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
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
	// withdrawn are those whose first defaults are not for new rows.
	withdrawn map[int]bool
	// cameAfterDefault is that of the Input.
	cameAfterDefault func(Side, *table.Layout, *table.Column, table.Birth) (bool, error)
	// byOldKey has the changer's rows under the base's keys, to look up the added columns. It may have no layout.
	byOldKey table.Table
	// done holds the bases that were converted before.
	done Conversions
	// duplicates are the keeper's rows that were left out.
	duplicates []Duplicate
}

// A Duplicate is a row that was added to a table without a key, and whose new key another row has.
type Duplicate struct {
	Table *table.Layout
	rowops.Row
}

// FitsWhole reports whether a converter from its table keeps each of its columns as it is.
func (d Duplicate) FitsWhole(to *table.Converter) bool {
	for i, column := range d.Table.Columns {
		if at := slices.Index(to.Sources, i); at < 0 || to.To.Columns[at].Type != column.Type {
			return false
		}
	}
	return true
}

// Conversions holds the bases' tables that were given a new key, so that each is converted once for many merges.
type Conversions map[conversion]table.Table

// Rekey returns the base's table and the other side's under the key that changer gave it, and the duplicates that this
// leaves out. If any other row doesn't convert, the error wraps table.ErrRekey.
func (in Input) Rekey(ctx context.Context, tables [3]table.Table, changer Side, done Conversions) ([3]table.Table, []Duplicate, error) {
	k := &rekeying{env: in.Env, tables: tables, changer: changer, done: done, withdrawn: map[int]bool{}, cameAfterDefault: in.CameAfterDefault}
	for _, i := range tables[changer].KeyColumns {
		first, err := in.judgeDefault(ctx, changer, tables[changer], i)
		if err != nil {
			return tables, nil, err
		}
		k.withdrawn[i] = first != stands
	}
	converted, err := k.run(ctx)
	return converted, k.duplicates, err
}

func (k *rekeying) run(ctx context.Context) (converted [3]table.Table, err error) {
	changed := k.tables[k.changer]
	keeper := k.changer.Other()
	sources := table.MatchColumns(k.tables[Base].Layout, changed.Layout)
	k.added = slices.DeleteFunc(slices.Clone(changed.KeyColumns), func(i int) bool { return sources[i] >= 0 })
	if len(k.added) > 0 {
		if k.byOldKey, err = k.underOldKey(ctx); err != nil && !errors.Is(err, table.ErrRekey) {
			return converted, err
		}
	}
	if converted[Base], err = k.convertBase(ctx); err != nil {
		return converted, err
	}
	if table.SameSchema(k.tables[Base].Layout, k.tables[keeper].Layout) {
		converted[keeper], err = k.patch(ctx, converted[Base], tree.Diff(k.tables[Base].Rows, k.tables[keeper].Rows))
	} else {
		converted[keeper], err = k.convert(ctx, k.tables[keeper])
	}
	if err != nil {
		return converted, err
	}
	if err := k.checkKeyEdits(ctx, converted[keeper].KeyColumns); err != nil {
		return converted, err
	}
	return converted, k.checkIdentities(ctx, converted[Base], converted[keeper])
}

// A conversion names a base's table under another layout's key.
type conversion struct {
	from, keyOf *table.Layout
	rows        chunk.Hash
}

// convertBase converts a base's table once for all the backlogs that start from it, unless that takes lookups.
func (k *rekeying) convertBase(ctx context.Context) (table.Table, error) {
	asked := conversion{k.tables[Base].Layout, k.tables[k.changer].Layout, k.tables[Base].Rows.Root()}
	if t, ok := k.done[asked]; ok {
		return t, nil
	}
	t, err := k.convert(ctx, k.tables[Base])
	if err == nil && len(k.added) == 0 {
		k.done[asked] = t
	}
	return t, err
}

// patch makes, in the converted base, changes that were made under the old key. Old rows go first, to free their keys,
// and new ones come last.
func (k *rekeying) patch(ctx context.Context, base table.Table, changes tree.Changes) (table.Table, error) {
	wide, err := k.keyed(base.Layout, nil, k.tables[Base].KeyColumns)
	if err != nil {
		return base, err
	}
	rows := base.Rows.Edit()
	to := table.NewConverter(wide, base.Layout)
	for pass := removing; pass <= inserting; pass++ {
		for c, err := range changes {
			row := rowops.Row{Key: c.Key, Data: pass.cellsOf(c)}
			if err == nil && row.Data != nil {
				err = k.patchRow(rows, to, row, pass)
			}
			if err != nil {
				return base, err
			}
		}
	}
	base.Rows, err = rows.Flush(ctx)
	return base, err
}

// A patchPass is one of those over the changes.
type patchPass int

const (
	removing patchPass = iota
	updating
	inserting
)

// cellsOf returns the row of a change that a pass deals with, or nil.
func (pass patchPass) cellsOf(c tree.Change) []byte {
	if pass == removing {
		return c.Old
	}
	if (c.Old == nil) == (pass == inserting) {
		return c.New
	}
	return nil
}

// changerHas reports whether the side with the new key has a row under one of a converted table.
func (k *rekeying) changerHas(l *table.Layout, key []byte) (bool, error) {
	changed := k.tables[k.changer]
	key, _, err := table.NewConverter(l, changed.Layout).Row(key, []byte{})
	if err != nil {
		return false, err
	}
	_, found, err := changed.Rows.Get(key)
	return found, err
}

func (k *rekeying) patchRow(rows *tree.Editor, to *table.Converter, row rowops.Row, pass patchPass) (err error) {
	if row.Data, err = k.complete(k.tables[Base].Layout, to.From, row); err == nil {
		row, err = rowops.ConvertRow(to, row)
	}
	if err != nil {
		return err
	}
	if pass == removing {
		return rows.Delete(row.Key)
	}
	_, taken, err := rows.Get(row.Key)
	if pass == inserting && k.tables[Base].Keyless() && len(k.added) == 0 && err == nil {
		if has, err := k.changerHas(to.To, row.Key); has || taken || err != nil {
			k.duplicates = append(k.duplicates, Duplicate{to.To, rowops.Row{Key: slices.Clone(row.Key), Data: slices.Clone(row.Data)}})
			return err
		}
	}
	if taken || err != nil {
		return cmp.Or(err, table.ErrRekey)
	}
	return rows.Put(row.Key, row.Data)
}

// keyed compiles a table's schema with more columns and another key, whose columns are given by position.
func (k *rekeying) keyed(l *table.Layout, more []table.Column, key []int) (*table.Layout, error) {
	schema := l.Clone()
	schema.Columns = append(schema.Columns, more...)
	schema.Key = nil
	schema.Pinned = schema.Pinned || k.tables[k.changer].Pinned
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

// convert gives the base's table, or the keeper's, the new key.
func (k *rekeying) convert(ctx context.Context, t table.Table) (table.Table, error) {
	base, changed := k.tables[Base].Layout, k.tables[k.changer].Layout
	inBase := table.MatchColumns(base, changed)
	own := table.MatchColumns(base, t.Layout)
	var more []table.Column
	var key []int
	for _, i := range changed.KeyColumns {
		if inBase[i] >= 0 {
			key = append(key, slices.Index(own, inBase[i]))
		} else {
			key = append(key, len(t.Columns)+len(more))
			more = append(more, changed.Columns[i])
		}
	}
	l, err := k.keyed(t.Layout, more, key)
	if err != nil {
		return t, err
	}
	if len(more) > 0 { // the new columns are filled in under the old key
		wide, err := k.keyed(t.Layout, more, t.KeyColumns)
		if err == nil {
			t.Rows, err = t.Rows.Apply(ctx, k.completed(t, wide))
		}
		t.Layout = wide
		if err != nil {
			return t, err
		}
	}
	rows, err := k.env.Convert(ctx, table.NewConverter(t.Layout, l), t.Rows)
	return table.Table{Layout: l, Rows: rows}, err
}

// checkKeyEdits refuses to convert a table that had no key, if the keeper edited a column of the new one. Nothing in
// the converted rows would show that.
func (k *rekeying) checkKeyEdits(ctx context.Context, key []int) error {
	if !k.tables[Base].Keyless() {
		return nil
	}
	kept := k.tables[k.changer.Other()]
	was, err := k.env.Carry(ctx, k.tables[Base], kept.Layout)
	if err != nil {
		return err
	}
	reader := rowops.NewChangeReader(kept.Layout)
	for c, err := range tree.Diff(was, kept.Rows) {
		was, now, err := reader.Read(c, err)
		if err != nil {
			return err
		}
		if was != nil && now != nil && slices.ContainsFunc(key, func(i int) bool { return i < len(kept.Columns) && rowops.Wrote(was, now, i) }) {
			return table.ErrRekey
		}
	}
	return nil
}

// checkIdentities refuses a conversion under which the sides could seem to agree when they don't.
func (k *rekeying) checkIdentities(ctx context.Context, base, kept table.Table) error {
	changed := k.tables[k.changer]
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
	return k.checkKeyUnwritten(key, cells)
}

// checkKeyUnwritten refuses the conversion if the changer wrote in the new key of one of its rows.
func (k *rekeying) checkKeyUnwritten(key, cells []byte) error {
	l := k.tables[k.changer].Layout
	row, err := rowops.Decode(l, key, cells)
	if k.makesUpKeys() || err != nil {
		return err
	}
	for _, i := range k.added {
		c := &l.Columns[i]
		unwritten := row[i].Equal(c.Backfilled())
		if !unwritten && k.withdrawn[i] && row[i].Equal(rowops.DecodeCell(c.Fill)) {
			unwritten, err = k.cameAfterDefault(k.changer, l, c, table.BirthOf(cells))
		}
		if !unwritten {
			return cmp.Or(err, table.ErrRekey)
		}
	}
	return nil
}
