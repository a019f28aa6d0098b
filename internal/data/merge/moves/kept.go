package moves

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// An answer may keep a row that somebody deleted, or bring it back. That is the row which both sides of its merge knew.
// If the key was given to another row since then, and that one was deleted too, the answer has used the key again.

// readKept takes in the rows that a merge's answers kept.
func (u *keyUses) readKept(ctx context.Context, merge *history.Commit, l *table.Layout) error {
	kept, err := u.keptBy(merge, l)
	if len(kept) == 0 || err != nil {
		return err
	}
	var keys [][]byte
	var deleters []*history.Commit
	for _, key := range slices.Sorted(maps.Keys(kept)) {
		keys = append(keys, []byte(key))
		deleters = append(deleters, u.deleters[key]...)
	}
	shared, err := u.graph.CommonToParents(merge)
	if err != nil {
		return err
	}
	since, err := u.graph.FindEditingKeys(l, keys, func(f history.Filter) ([]*history.Commit, error) {
		return shared.MissingOf(f, history.Union(deleters)...)
	})
	for i := 0; i < len(since) && err == nil; i++ {
		err = u.noteNewRows(ctx, since[i], l, kept)
	}
	return err
}

// noteNewRows takes each of some keys for used again, if a commit put a new row there.
func (u *keyUses) noteNewRows(ctx context.Context, c *history.Commit, l *table.Layout, keys map[string]bool) error {
	to, err := converterFrom(u.graph, c, l)
	if to == nil || putsBack(c) {
		return err
	}
	moves, err := respelled(u.graph.Env, c.Fields.Moves(), to)
	if err != nil {
		return err
	}
	for edit, err := range editsOf(ctx, u.graph, c, l) {
		move, _, errMoves := moves.Get(edit.Key)
		if err := errors.Join(err, errMoves); err != nil {
			return err
		}
		isInserted := edit.Old == nil && len(c.Parents) == 1
		if keys[string(edit.Key)] && edit.New != nil && (isInserted || !bytes.Equal(move.Came, edit.Key)) {
			u.reused[string(edit.Key)] = true
		}
	}
	return nil
}

// keptBy returns the keys of those rows, as far as any of the commits that were read has deleted them.
func (u *keyUses) keptBy(merge *history.Commit, l *table.Layout) (map[string]bool, error) {
	to, err := converterFrom(u.graph, merge, l)
	if to == nil {
		return nil, err
	}
	kept := map[string]bool{}
	for r, err := range record.Consequences(u.graph, merge) {
		if err != nil {
			return nil, err
		}
		if r.Fate() != record.Revived || rowops.TextOf(r.Values[record.TableColumn]) != to.From.Name {
			continue
		}
		if key, err := rowops.ConvertKey(to, r.Keys[0]); err == nil && u.deleters[string(key)] != nil {
			kept[string(key)] = true
		}
	}
	return kept, nil
}
