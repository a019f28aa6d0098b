package repo

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A table that takes the name of one that is gone takes its ID too, and its columns take those of their namesakes. So to
// history and merges, a rebuild is one table that was altered. Its rows are new ones, unless they equal committed rows.

// NoteCopy records that a table which isn't committed has been filled from one that is.
func (w *Work) NoteCopy(copied, original table.ID, isEdited bool) {
	w.Facts = w.Facts.WithOnce(history.Field{Tag: history.TagFilledFrom, Table: copied, Bytes: []byte(original)})
	if isEdited {
		w.Facts = w.Facts.WithMark(history.TagFilledFrom, original)
	}
}

// wasCopiedUnedited reports whether a table has been copied, and only ever as it was committed.
func (w *Work) wasCopiedUnedited(original table.ID) bool {
	return len(w.copiesOf(original)) > 0 && !w.Facts.Marks(history.TagFilledFrom, original)
}

func (w *Work) copiesOf(original table.ID) history.Fields {
	return w.Facts.Without(func(f history.Field) bool {
		return f.Tag != history.TagFilledFrom || string(f.Bytes) != string(original)
	})
}

// noteAltered records each committed table that a catalog declares otherwise, in place of its last version under that name.
func (w *Work) noteAltered(committed, now *table.Catalog) error {
	for _, l := range now.Tables {
		at := committed.PositionOf(l.ID)
		if at < 0 {
			continue
		}
		name := []byte(table.Fold(l.Name) + "\x00")
		w.Facts = w.Facts.Without(func(f history.Field) bool { return f.Tag == history.TagAltered && bytes.HasPrefix(f.Bytes, name) })
		if table.SameSchema(committed.Tables[at], l) {
			continue
		}
		schema, err := json.Marshal(l.Schema)
		if err != nil {
			return err
		}
		w.Facts = w.Facts.With(history.Field{Tag: history.TagAltered, Table: l.ID, Bytes: append(name, schema...)})
	}
	return nil
}

// lastCalled returns the committed table that had a name last, as it then was, or nil.
func (w *Work) lastCalled(committed *table.Catalog, name string) (*table.Layout, error) {
	for _, f := range w.Facts.Tagged(history.TagAltered) {
		if text, found := bytes.CutPrefix(f.Bytes, []byte(table.Fold(name)+"\x00")); found {
			var schema table.Schema
			if err := json.Unmarshal(text, &schema); err != nil {
				return nil, fmt.Errorf("%w: the record of how %s was declared: %w", chunk.ErrCorrupt, name, err)
			}
			return table.Compile(schema)
		}
	}
	return committed.Table(name), nil
}

// AdoptNamesakes returns the tables after a change, with those IDs passed on, and the names of the tables that got other IDs.
func (w *Work) AdoptNamesakes(ctx context.Context, before *table.Catalog, data table.Snapshot) (_ table.Snapshot, renewed []string, err error) {
	committed, err := w.Repo.Graph.Catalog(w.Head)
	if err == nil {
		err = w.noteAltered(committed, before)
	}
	if err != nil {
		return data, nil, err
	}
	for _, t := range data.Tables() {
		former, err := w.formerOwner(committed, before, data, t)
		if err != nil {
			return data, nil, err
		}
		if former == nil {
			continue
		}
		if at := data.Catalog.PositionOf(former.ID); at >= 0 {
			kept := data.At(at)
			renewed = append(renewed, kept.Name)
			if data, err = withNewID(data, kept); err != nil {
				return data, nil, err
			}
		}
		renewed = append(renewed, t.Name)
		if data, err = w.succeed(ctx, data, t, former); err != nil {
			return data, nil, err
		}
	}
	return data, renewed, nil
}

// formerOwner returns the table whose ID one is to take, or nil. Only a table that has just got its name is looked for in history.
func (w *Work) formerOwner(committed, before *table.Catalog, now table.Snapshot, t table.Table) (former *table.Layout, err error) {
	l := t.Layout
	holder := before.Table(l.Name)
	hadName := holder != nil && holder.ID == l.ID
	if hadName && committed.Has(l.ID) {
		return nil, nil
	}
	if former, err = w.lastCalled(committed, l.Name); former == nil && !hadName && err == nil {
		former, err = w.lastTable(func(old *table.Layout) bool { return sameName(old, l) })
	}
	if former == nil || former.ID == l.ID || l.IsReserved() {
		return nil, err
	}
	if renamed, err := w.wasOnlyRenamed(former, now, t); renamed || err != nil {
		return nil, err
	}
	switch {
	case committed.Has(l.ID) && !committed.Has(former.ID):
		return nil, fmt.Errorf("another table was once called %s, and colleagues may still have work for that one: "+
			"choose another name, or make %s again and copy the rows into it", l.Name, l.Name)
	case committed.Has(l.ID):
		return w.unlessNameIsOwn(l, former)
	}
	return former, nil
}

// unlessNameIsOwn returns a name's former owner, or nil if the table has only got its own name back.
func (w *Work) unlessNameIsOwn(l, former *table.Layout) (*table.Layout, error) {
	own, err := w.lastTable(func(old *table.Layout) bool { return old.ID == l.ID && sameName(old, l) })
	if own != nil || err != nil {
		return nil, err
	}
	return former, nil
}

func sameName(a, b *table.Layout) bool { return table.Fold(a.Name) == table.Fold(b.Name) }

// lastTable returns the newest version of any wanted table in the branch's history, or nil.
func (w *Work) lastTable(wanted func(*table.Layout) bool) (*table.Layout, error) {
	seen := map[chunk.Hash]bool{}
	for c, err := range w.Repo.Graph.LogOf(history.Reshaping(), w.Head) {
		if err != nil {
			return nil, err
		}
		if seen[c.Catalog] {
			continue
		}
		seen[c.Catalog] = true
		catalog, err := w.Repo.Graph.Catalog(c)
		if err != nil {
			return nil, err
		}
		if at := slices.IndexFunc(catalog.Tables, wanted); at >= 0 {
			return catalog.Tables[at], nil
		}
	}
	return nil, nil
}

func withNewID(data table.Snapshot, t table.Table) (_ table.Snapshot, err error) {
	schema := t.Clone()
	schema.ID = table.NewID()
	if t.Layout, err = table.Compile(schema); err != nil {
		return data, err
	}
	return data.With(t)
}

// succeed returns the tables with one of them as the next version of a former one.
func (w *Work) succeed(ctx context.Context, data table.Snapshot, t table.Table, former *table.Layout) (_ table.Snapshot, err error) {
	if w.Facts.Marks(history.TagReadFrom, t.ID) {
		w.Facts = w.Facts.WithCopy(t.ID, former.ID)
	}
	rows := t.Rows
	t.Rows = data.Env.Trees.Open(chunk.Hash{})
	if t.Layout, err = inherit(t.Layout, former); err != nil {
		return data, err
	}
	if data, err = data.With(t); err != nil {
		return data, err
	}
	empty, err := data.Edit().Table(t.Name)
	if err != nil {
		return data, err
	}
	newcomers, err := w.Newcomers(ctx, empty, FromQuery, nil)
	if err != nil {
		return data, err
	}
	t.Rows, err = t.Rows.Apply(ctx, func(yield func(tree.Edit, error) bool) {
		cursor := rows.Cursor()
		for cursor.Next() {
			cells, err := newcomers.Mark(ctx, cursor.Key(), cursor.Value())
			if !yield(tree.Edit{Key: cursor.Key(), Value: cells}, err) || err != nil {
				return
			}
		}
		if cursor.Err() != nil {
			yield(tree.Edit{}, cursor.Err())
		}
	})
	if err == nil {
		data, err = data.With(t)
	}
	if err != nil {
		return data, err
	}
	return w.FindReturned(ctx, data, t.Name)
}

// inherit returns a layout with the identities of a former one.
func inherit(l, former *table.Layout) (*table.Layout, error) {
	schema := l.Clone()
	schema.ID = former.ID
	schema.Rekeyed = former.Rekeyed
	for i := range schema.Columns {
		c := &schema.Columns[i]
		c.ID = table.NewID()
		if at := former.Position(c.Name); at >= 0 {
			was := former.Columns[at]
			c.Remade = c.ID
			c.ID = was.ID
			if c.Default == was.Default {
				c.Backfill = was.Backfill
			} else if !c.HasLateDefault() {
				c.KeepBackfill(was)
			}
		}
	}
	heir, err := table.Compile(schema)
	if err != nil {
		return nil, err
	}
	schema.Pinned = former.Pinned || !table.NewConverter(former, heir).SameKeys()
	return table.Compile(schema)
}
