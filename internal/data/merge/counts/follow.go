package counts

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// Follow is for the fields of a working set whose changes are made again on another head. It returns them with each
// addition under the table, the column and the key that its count has there. One that can't be followed sets its count.
func Follow(ctx context.Context, g *history.Graph, fields history.Fields, working table.Snapshot, from, to *history.Commit) (history.Fields, error) {
	if !Recorded(fields) || from.Hash == to.Hash {
		return fields, nil
	}
	catalog, err := g.Catalog(to)
	if err != nil {
		return nil, err
	}
	delta, err := shiftsBetween(ctx, g, from, to)
	if err != nil || delta.To == nil && from.Catalog == to.Catalog {
		return fields, err
	}
	f := follower{working: working, delta: delta, toNew: rowops.NewConverters(catalog)}
	for _, field := range fields {
		if l, i := columnOf(field, working.Catalog); l != nil {
			if err := f.follow(fields, l, i); err != nil {
				return nil, err
			}
		}
	}
	return f.followed.AddTo(ctx, fields.Without(isAdded))
}

// shiftsBetween returns what changed from one commit to another, or nothing if no row can have got another key.
func shiftsBetween(ctx context.Context, g *history.Graph, from, to *history.Commit) (table.Delta, error) {
	gained, errGained := g.Ancestry(from).MissingOf(history.Shifting(), to)
	lost, err := g.Ancestry(to).MissingOf(history.Shifting(), from)
	if err := errors.Join(errGained, err); err != nil || len(gained)+len(lost) == 0 {
		return table.Delta{}, err
	}
	return g.Delta(ctx, from, to)
}

// movesIn returns where the rows of a table have gone.
func (f *follower) movesIn(l *table.Layout) (map[string][]byte, error) {
	for _, t := range f.delta.Tables {
		if t.To != nil && t.To.ID == l.ID {
			changes, err := table.KeyChangesIn(t.Rows)
			return trailOf(changes).went, err
		}
	}
	return nil, nil
}

type follower struct {
	working  table.Snapshot
	delta    table.Delta
	toNew    *rowops.Converters
	followed Recorder
}

// follow notes the additions to column i of a table.
func (f *follower) follow(fields history.Fields, l *table.Layout, i int) error {
	to := f.toNew.From(l)
	if to == nil {
		return nil
	}
	column := slices.Index(to.Sources, i)
	went, err := f.movesIn(to.To)
	if column < 0 || err != nil {
		return err
	}
	env := f.working.Env
	rows := f.working.At(f.working.Catalog.Position(l.Name)).Rows
	amounts := amountsIn(env, fields, l, i).Cursor()
	for amounts.Next() {
		key, err := keyAfter(to, went, rows, bytes.Clone(amounts.Key()))
		if key != nil {
			err = f.followed.amountsOf(env, nil, to.To, column).Put(key, bytes.Clone(amounts.Value()))
		}
		if err != nil {
			return err
		}
	}
	return amounts.Err()
}

// keyAfter returns the key that one of some rows has after a conversion and some moves, or nil if it has none.
func keyAfter(to *table.Converter, went map[string][]byte, rows tree.Tree, key []byte) ([]byte, error) {
	if !to.SameKeys() {
		cells, found, err := rows.Get(key)
		if !found {
			return nil, err
		}
		row, misfit := rowops.ConvertRow(to, rowops.Row{Key: key, Data: append([]byte{}, cells...)})
		key = row.Key
		if misfit != nil {
			key = nil
		}
	}
	if key == nil {
		return nil, nil
	}
	key, _ = follow(went, key)
	return key, nil
}

// Rekey is for a statement that found the tables as in before, and may have given some of them other keys. It returns
// fields with each addition under the key that its row has afterwards.
func Rekey(ctx context.Context, fields history.Fields, before, after table.Snapshot) (history.Fields, error) {
	fields = slices.Clone(fields)
	toNew := rowops.NewConverters(after.Catalog)
	for n, f := range fields {
		if !namesCounts(f) {
			continue
		}
		f.Tag = history.TagAdded
		l, _ := columnOf(f, before.Catalog)
		to := toNew.From(l)
		if to == nil || to.SameKeys() {
			continue
		}
		amounts, err := rekeyed(ctx, before, to, before.Env.Trees.Open(f.Trees[0]))
		if err != nil {
			return nil, err
		}
		fields[n].Trees = []chunk.Hash{amounts.Root()}
	}
	return fields, nil
}

// rekeyed returns a tree of amounts under the keys that a conversion gives their rows.
func rekeyed(ctx context.Context, data table.Snapshot, to *table.Converter, noted tree.Tree) (tree.Tree, error) {
	rows := data.At(data.Catalog.Position(to.From.Name)).Rows
	moved := rowops.EmptyTree(data.Env).Edit()
	amounts := noted.Cursor()
	for amounts.Next() {
		key, err := keyAfter(to, nil, rows, bytes.Clone(amounts.Key()))
		if key != nil {
			err = moved.Put(key, bytes.Clone(amounts.Value()))
		}
		if err != nil {
			return noted, err
		}
	}
	if amounts.Err() != nil {
		return noted, amounts.Err()
	}
	return moved.Flush(ctx)
}

// SetAgain is for commits that are taken back, of which head is the newest. It returns fields in which each count that
// they added to is noted as added to and set, so that it has changed even if it ends on its old number.
func SetAgain(ctx context.Context, g *history.Graph, fields history.Fields, commits []*history.Commit, head *history.Commit) (history.Fields, error) {
	catalog, err := g.Catalog(head)
	if err != nil {
		return nil, err
	}
	var marks Recorder
	for _, c := range commits {
		if !Recorded(c.Fields) {
			continue
		}
		data, err := g.Snapshot(ctx, c)
		if err != nil {
			return nil, err
		}
		added, err := Follow(ctx, g, c.Fields, data, c, head)
		for i := 0; i < len(added) && err == nil; i++ {
			err = marks.noteStarts(g.Env, fields, added[i], catalog)
		}
		if err != nil {
			return nil, err
		}
	}
	return marks.AddTo(ctx, fields)
}
