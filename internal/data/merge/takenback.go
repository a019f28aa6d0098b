package merge

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A commit records moves for later merges. Once commits have been taken back and corrected, those
// records must tell nothing that the tables before and after the new commit don't.

// NetMoves returns a working set on top of head, with the moves that lead to it from base instead. They name only keys
// that base or the working set has.
func NetMoves(ctx context.Context, g *history.Graph, base, head *history.Commit, data table.Snapshot) (table.Snapshot, error) {
	at, err := positionOf(g, head, data.Moves)
	if err != nil {
		return data, err
	}
	records, err := recordsBetween(g, base, at.commit)
	records = appendRecord(records, at.moves, false)
	if err != nil || len(records) == 0 {
		return data, err
	}
	before, err := g.Snapshot(ctx, base)
	if err != nil {
		return data, err
	}
	if len(records) == 1 && !records[0].undone { // a commit may have moved millions of rows
		data.Moves = records[0].root
		if net, err := areNet(before, data); net || err != nil {
			return data, err
		}
	}
	data.Moves = chunk.Hash{}
	e := data.Edit()
	for i, source := range table.MatchTables(before.Catalog, data.Catalog) {
		if source < 0 {
			continue
		}
		changes, err := netKeyChanges(g.Env, records, before.At(source), data.At(i))
		if err == nil {
			err = e.RecordMoves(data.Catalog.Tables[i], changes...)
		}
		if err != nil {
			return data, err
		}
	}
	return e.Snapshot(ctx)
}

// areNet reports whether a working set's moves are all from keys that were there before, and to keys that it has.
func areNet(before, data table.Snapshot) (bool, error) {
	unread, err := data.Env.Trees.Open(data.Moves).Count()
	for i, source := range table.MatchTables(before.Catalog, data.Catalog) {
		if source < 0 || err != nil {
			continue
		}
		var sound int64
		sound, err = countSoundMoves(data.Env.OpenMoves(data.Moves, data.Catalog.Tables[i].KeySpace()), before.At(source).Rows, data.At(i).Rows)
		unread -= sound
	}
	return unread == 0, err
}

func countSoundMoves(moves *table.Moves, was, now tree.Tree) (sound int64, err error) {
	before := was.Edit().Finder()
	after := now.Edit().Finder()
	for move, err := range moves.All() {
		if err != nil {
			return 0, err
		}
		_, had, errBefore := before.Get(move.Key)
		_, has, errAfter := after.Get(move.Key)
		passedThrough := move.Went == nil && move.Came == nil
		if passedThrough || (move.Went != nil && !had) || (move.Came != nil && !has) || errBefore != nil || errAfter != nil {
			return sound, errors.Join(errBefore, errAfter)
		}
		sound++
	}
	return sound, nil
}

func netKeyChanges(env *table.Env, records []moveRecord, was, now table.Table) (kept []table.KeyChange, err error) {
	spaces := []table.KeySpace{now.KeySpace()}
	if table.NewConverter(was.Layout, now.Layout).SameKeys() {
		spaces = slices.Compact([]table.KeySpace{was.KeySpace(), now.KeySpace()})
	}
	t, err := newMoveTrail(env, records, spaces)
	if err != nil {
		return nil, err
	}
	changes, err := t.changes(func([]byte) bool { return false })
	if err != nil {
		return nil, err
	}
	before := was.Rows.Edit().Finder()
	after := now.Rows.Edit().Finder()
	for _, c := range changes {
		_, had, errBefore := before.Get(c.From)
		_, has, errAfter := after.Get(c.To)
		if err := errors.Join(errBefore, errAfter); err != nil {
			return nil, err
		}
		if had && has {
			kept = append(kept, c)
		}
	}
	return kept, nil
}
