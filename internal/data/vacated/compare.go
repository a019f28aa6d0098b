package vacated

import (
	"bytes"
	"errors"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// An Original is an earlier version of a table, with which rows are compared.
type Original struct {
	rows *tree.Finder
	to   *table.Converter
}

// NewOriginal returns the original for rows of a later layout. It is nil unless both have a key of the same columns.
func NewOriginal(was table.Table, now *table.Layout) *Original {
	if was.Layout == nil || was.Keyless() || !table.NewConverter(was.Layout, now).SameKeyColumns() {
		return nil
	}
	return &Original{rows: was.Rows.Edit().Finder(), to: table.NewLenientConverter(now, was.Layout)}
}

// Find reports whether there is a row under the key of one that is given, and whether the two are equal.
func (o *Original) Find(key, cells []byte) (found, equal bool, err error) {
	key, cells, err = o.to.Row(key, cells)
	if errors.Is(err, table.ErrRekey) { // none of its rows can have such a key
		return false, false, nil
	}
	if err != nil {
		return false, false, err
	}
	was, found, err := o.rows.Get(key)
	return found, found && bytes.Equal(was, cells), err
}

// Note lists the key under which a row has been inserted, if the committed table has that key.
func (lists Lists) Note(env *table.Env, facts history.Fields, committed *Original, key []byte) error {
	key, err := convertKey(committed.to, key)
	if key == nil {
		return err
	}
	if _, found, err := committed.rows.Get(key); !found {
		return err
	}
	return lists.open(env, facts, committed.to.To.ID).Put(key, nil)
}

// convertKey returns nil for a key that the other layout can't have.
func convertKey(to *table.Converter, key []byte) ([]byte, error) {
	if to.SameKeys() {
		return key, nil
	}
	key, err := rowops.ConvertKey(to, key)
	if errors.Is(err, table.ErrRekey) {
		return nil, nil
	}
	return key, err
}

// TakeReplaced empties a table's list, and returns a replacement for each of its keys that has another row than the
// committed one.
func (lists Lists) TakeReplaced(env *table.Env, facts history.Fields, committed *Original, now *table.Rows) (replaced []table.KeyChange, err error) {
	keys := lists.open(env, facts, now.ID).Cursor()
	lists[now.ID] = env.Trees.Open(chunk.Hash{}).Edit()
	toNow := table.NewLenientConverter(committed.to.To, now.Layout)
	for keys.Next() {
		key, err := committed.replacedAt(keys.Key(), toNow, now)
		if err != nil {
			return nil, err
		}
		if key != nil {
			replaced = append(replaced, table.Replacement(bytes.Clone(key)))
		}
	}
	return replaced, keys.Err()
}

// replacedAt returns a listed key as the table now spells it, or nil unless another row is there.
func (o *Original) replacedAt(listed []byte, toNow *table.Converter, now *table.Rows) ([]byte, error) {
	if _, found, err := o.rows.Get(listed); !found { // a sync has brought another commit since
		return nil, err
	}
	key, err := convertKey(toNow, listed)
	if key == nil {
		return nil, err
	}
	cells, err := now.Get(key)
	if cells == nil {
		return nil, err
	}
	if _, equal, err := o.Find(key, cells); equal || err != nil {
		return nil, err
	}
	return key, nil
}
