package corrections

import (
	"context"
	"errors"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// Versions are three of one table's rows, in one layout.
type Versions struct {
	*table.Layout
	// Imported are the rows as the imports since the last commit have left them.
	Committed, Imported, Now tree.Tree
}

// Find returns the places that an import wrote, and that have been changed since.
func Find(ctx context.Context, env *table.Env, v Versions, salt Salt) (_ Record, err error) {
	f := finder{Versions: v, salt: salt, places: rowops.EmptyTree(env).Edit()}
	for change, err := range tree.Diff(v.Imported, v.Now) {
		if err = errors.Join(err, ctx.Err()); err == nil {
			err = f.note(change)
		}
		if err != nil {
			return Record{}, err
		}
	}
	f.record.places, err = f.places.Flush(ctx)
	return f.record, err
}

type finder struct {
	Versions
	salt   Salt
	places *tree.Editor
	record Record
}

// note is for a change from the imported rows to the present ones.
func (f *finder) note(c tree.Change) error {
	committed, _, err := f.Committed.Get(c.Key)
	if err != nil || table.SameCells(committed, c.Old) { // no import wrote it
		return err
	}
	had, hadErr := rowops.Decode(f.Layout, c.Key, committed)
	imported, importedErr := rowops.Decode(f.Layout, c.Key, c.Old)
	now, nowErr := rowops.Decode(f.Layout, c.Key, c.New)
	switch err := errors.Join(hadErr, importedErr, nowErr); {
	case err != nil:
		return err
	case now == nil && had == nil:
		return f.hide(c.Key, imported)
	case now == nil:
		return f.add(c.Key, committed, wholeRow)
	case imported == nil:
		return f.add(c.Key, c.New, wholeRow)
	}
	for i, column := range f.Columns {
		if !imported[i].Equal(now[i]) && (had == nil || !had[i].Equal(imported[i])) {
			err = errors.Join(err, f.add(c.Key, c.New, string(column.ID)))
		}
	}
	return err
}

func (f *finder) add(key, cells []byte, column string) error {
	name := []byte(byFirstKey + table.IDOf(key, cells).First)
	others, _, err := f.places.Get(name)
	return errors.Join(err, f.places.Put(name, []byte(string(others)+" "+column)))
}

func (f *finder) hide(key []byte, row []value.Value) (err error) {
	if f.record.Maker == nil {
		f.record.Maker = f.salt.maker(f.Layout)
	}
	for _, name := range f.salt.names(f.Layout, key, row) {
		err = errors.Join(err, f.places.Put(name, []byte(wholeRow)))
	}
	return err
}
