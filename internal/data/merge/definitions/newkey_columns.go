package definitions

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A new key may have columns that the old table lacked. This file finds their values for rows under the old key.

// underOldKey returns the changer's rows under the base's keys. Hidden keys are found by content.
func (k *rekeying) underOldKey(ctx context.Context) (table.Table, error) {
	base, changed := k.tables[Base], k.tables[k.changer]
	sources := table.MatchColumns(base.Layout, changed.Layout)
	var key, common []int
	for _, i := range base.KeyColumns {
		at := slices.Index(sources, i)
		key = append(key, at)
		if at >= 0 && changed.Columns[at].Type != base.Columns[i].Type {
			return table.Table{}, table.ErrRekey
		}
	}
	l, err := k.keyed(changed.Layout, nil, key)
	if err == nil && TellsRowsApart(base.Layout, changed.Layout) {
		changed.Rows, err = changed.Rows.Apply(ctx, k.removeLaterRows(l))
	}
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

// TellsRowsApart reports whether a table's key has gained a new column, such as a year, by which several rows may have one old
// key. Such rows are then known by their IDs alone.
func TellsRowsApart(was, now *table.Layout) bool {
	sources := rowops.Pick(table.MatchColumns(was, now), now.KeyColumns)
	return now.Pinned && !was.Keyless() && len(sources) > 1 && slices.Contains(sources, -1)
}

// removeLaterRows yields a deletion for each of the changer's rows that was not the one under its old key. The rows of a
// rebuild stay, since they may be copies of that one.
func (k *rekeying) removeLaterRows(oldKey *table.Layout) tree.Edits {
	base, changed := k.tables[Base], k.tables[k.changer]
	back := table.NewLenientConverter(changed.Layout, oldKey)
	isRebuilt := !shareAMaking(base.Layout, changed.Layout)
	return func(yield func(tree.Edit, error) bool) {
		cursor := changed.Rows.Cursor()
		for cursor.Next() {
			id := table.IDOf(cursor.Key(), cursor.Value())
			key, _, _ := back.Row(cursor.Key(), cursor.Value()) // a row without an old key is a later one
			old, _, err := base.Rows.Get(key)
			stays := err == nil && (id.First == table.IDOf(key, old).First || isRebuilt && id.ByQuery())
			if !stays && !yield(tree.Edit{Key: cursor.Key(), Delete: true}, err) {
				return
			}
		}
		if cursor.Err() != nil {
			yield(tree.Edit{}, cursor.Err())
		}
	}
}

// completed yields a table's rows with the added key columns: as the changer has them for that row, or else by default.
func (k *rekeying) completed(t table.Table, wide *table.Layout) tree.Edits {
	return rowops.RewriteRows(t.Rows, func(row rowops.Row) ([]byte, error) { return k.complete(t.Layout, wide, row) })
}

func (k *rekeying) complete(l, wide *table.Layout, row rowops.Row) (cells []byte, err error) {
	values, err := rowops.Decode(l, row.Key, row.Data)
	if err != nil {
		return nil, err
	}
	added, err := k.addedCells(row.Key)
	if err != nil {
		return nil, err
	}
	return wide.Recode(row.Data, append(values, added...)), nil
}

// addedCells returns a row's values in the added key columns: those that the changer gave it, or else made up or by default.
func (k *rekeying) addedCells(oldKey []byte) (cells []value.Value, err error) {
	changed := k.tables[k.changer]
	known := k.byOldKey.Layout != nil
	if known {
		data, found, err := k.byOldKey.Rows.Get(oldKey)
		if found && err == nil {
			if cells, err = rowops.Decode(k.byOldKey.Layout, oldKey, data); err == nil {
				return rowops.Pick(cells, k.added), nil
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
	_, isOld, err := k.tables[Base].Rows.Get(oldKey)
	for _, i := range k.added {
		cell := changed.Columns[i].Backfilled()
		if !isOld && k.withdrawn[i] || cell.IsNull() {
			cell = rowops.DecodeCell(changed.Columns[i].Fill)
		}
		cells = append(cells, cell)
	}
	return cells, err
}

// makesUpKeys reports whether the new key is one new column whose values the database makes up.
func (k *rekeying) makesUpKeys() bool {
	changed := k.tables[k.changer]
	return len(k.added) == 1 && len(changed.Key) == 1 &&
		(changed.MadeUpKey() >= 0 || changed.Columns[k.added[0]].DefaultsToUUID())
}

// derivedKey makes up an integer of 15 digits or a UUID for a row, the same on every machine.
func derivedKey(oldKey []byte, t value.Type) (value.Value, error) {
	const least = 100_000_000_000_000
	sum := chunk.Sum(oldKey)
	if t.Kind == value.KindInteger {
		return value.Int(least + int64(binary.BigEndian.Uint64(sum[:])%(8*least))), nil
	}
	id, err := t.Coerce(table.DerivedUUID(oldKey))
	if err != nil {
		return id, errors.Join(table.ErrRekey, err)
	}
	return id, nil
}
