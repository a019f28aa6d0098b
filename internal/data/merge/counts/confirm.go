package counts

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// Confirm returns fields that have the amounts of only those additions which are all the difference between two versions
// of their cell. Of any other count that was added to and is still there, they say just that. So a commit tells nothing
// of a row or an amount that was corrected before it.
func Confirm(ctx context.Context, fields history.Fields, before, after table.Snapshot) (history.Fields, error) {
	fields, err := markDisowned(ctx, fields, after)
	if err != nil {
		return nil, err
	}
	var confirmed Recorder
	for _, f := range fields {
		l, i := columnOf(f, after.Catalog)
		if l == nil {
			continue
		}
		kept := confirmed.amountsOf(after.Env, nil, l, i)
		if err := confirmColumn(ctx, countColumn{l, i}, after.Env.Trees.Open(f.Trees[0]), before, after, kept); err != nil {
			return nil, err
		}
	}
	fields, err = confirmed.AddTo(ctx, fields.Without(isAdded))
	return fields.Without(func(f history.Field) bool { return isAdded(f) && f.Trees[0].IsZero() }), err
}

// markDisowned returns fields in which each count with a disowned addition is noted as added to and set.
func markDisowned(ctx context.Context, fields history.Fields, data table.Snapshot) (history.Fields, error) {
	var marks Recorder
	fields = slices.Clone(fields)
	for n, f := range fields {
		if isAdded(f) || !namesCounts(f) {
			continue
		}
		fields[n].Trees = nil
		f.Tag = history.TagAdded
		if err := marks.noteStarts(data.Env, fields, f, data.Catalog); err != nil {
			return nil, err
		}
	}
	return marks.AddTo(ctx, fields)
}

// confirmColumn puts in kept what a commit may tell of the amounts that were noted for one column.
func confirmColumn(ctx context.Context, c countColumn, noted tree.Tree, before, after table.Snapshot, kept *tree.Editor) error {
	older, errOlder := c.in(ctx, before.Edit())
	newer, errNewer := c.in(ctx, after.Edit())
	if err := errors.Join(errOlder, errNewer); err != nil {
		return err
	}
	var setKeys [][]byte
	gone := map[string]bool{}
	amounts := noted.Cursor()
	for amounts.Next() {
		key := amounts.Key()
		amount, _ := splitAmount(amounts.Value())
		was, formerID, errWas := older.readWithID(key)
		now, id, errNow := newer.readWithID(key)
		rekeyed, errKey := older.declaredKey(key)
		if !formerID.Is(id) || isSet(amount) || !differsBy(was, now, amountIn(amount)) {
			amount = setMark
			setKeys = append(setKeys, rekeyed) // if an answer gave the table its new key, the amount is under the old one
		}
		if !formerID.Is(id) && formerID.First != "" {
			gone[string(key)] = true
		}
		if err := cmp.Or(errWas, errNow, errKey, ctx.Err(), keep(kept, key, amount, now, id)); err != nil {
			return err
		}
	}
	moved, err := keysTakenBy(ctx, gone, c.table, before, after)
	if err != nil {
		return err
	}
	for _, key := range append(setKeys, moved...) {
		now, id, err := newer.readWithID(key)
		if err := cmp.Or(err, keep(kept, key, setMark, now, id)); err != nil {
			return err
		}
	}
	return amounts.Err()
}

// keysTakenBy returns the keys that the rows which have left some others have in a later version, where l is their table.
func keysTakenBy(ctx context.Context, gone map[string]bool, l *table.Layout, before, after table.Snapshot) (keys [][]byte, err error) {
	if len(gone) == 0 {
		return nil, nil
	}
	delta, err := table.Diff(ctx, before, after)
	for _, t := range delta.Tables {
		if t.From == nil || t.To == nil || t.To.ID != l.ID {
			continue
		}
		for c, err := range table.DiffByID(t.Rows) {
			if err != nil {
				return nil, err
			}
			if c.Old != nil && c.New != nil && gone[string(c.OldKey)] {
				keys = append(keys, slices.Clone(c.NewKey))
			}
		}
	}
	return keys, err
}

// keep puts an amount in a commit's tree, unless its count is gone.
func keep(kept *tree.Editor, key, amount []byte, count value.Value, id table.RowID) error {
	if count.IsNull() {
		return nil
	}
	return kept.Put(key, slices.Concat(amount, table.WithID(key, []byte{}, id)))
}
