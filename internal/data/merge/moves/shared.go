package moves

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
)

// Rows that both sides insert under one key are one row. So a side's queries may also have copied a row that the base
// lacks and the other side has.

// trackSharedOriginals makes one group of all that a side's refills made, and each new row of the other side whose
// namesake it has ended.
func (t *tracker) trackSharedOriginals(ctx context.Context, side Side, find func(context.Context) ([][]byte, error)) error {
	originals, err := find(ctx)
	if len(originals) == 0 || err != nil {
		return err
	}
	copies, err := t.madeByRefills(ctx, side)
	if len(copies) == 0 {
		return err
	}
	if len(copies) > mostDoubted && t.canClashWhole() {
		return &UnmatchedError{t.Table}
	}
	return t.track(ctx, append(originals, copies...)...)
}

// theirOriginals returns the keys of their new rows that our queries may have copied.
func (t *tracker) theirOriginals(ctx context.Context) (keys [][]byte, err error) {
	if may, err := t.mayHaveNamesakes(ctx); !may {
		return nil, err
	}
	findEnded := sync.OnceValues(func() (map[string]endedRow, error) { return t.endedOnTheWay(ctx, Ours) })
	for c, err := range table.DiffByID(t.changesOf(Theirs)) {
		s := noShifts
		if err == nil && c.Old == nil {
			s, err = t.shiftsAt(ctx, Ours, []byte(c.ID().First))
		}
		if err != nil {
			return nil, err
		}
		if !s.byQuery {
			continue
		}
		ended, errEnded := findEnded()
		cells, err := t.Ours(c.NewKey)
		if err := errors.Join(errEnded, err); err != nil {
			return nil, err
		}
		if ended[c.ID().First].key != nil && !table.SameID(cells, c.New) {
			keys = append(keys, bytes.Clone(c.NewKey))
		}
	}
	return keys, nil
}

// ourOriginals returns the keys of our new rows that their queries may have copied.
func (t *tracker) ourOriginals(ctx context.Context) (keys [][]byte, err error) {
	if !t.ByQuery {
		return nil, nil
	}
	if some, err := t.past[Theirs].openShifts(ctx); !some {
		return nil, err
	}
	ended, errEnded := t.endedOnTheWay(ctx, Theirs)
	s, err := t.shiftsOf(Theirs)
	if err := errors.Join(errEnded, err); err != nil {
		return nil, err
	}
	for _, first := range slices.Sorted(maps.Keys(ended)) {
		if s.hasEnded(ended[first].key) { // a row of the base, which tieCopies ties
			continue
		}
		namesakes, err := t.namesakesOf(ctx, ended[first].id, nil)
		if err != nil {
			return nil, err
		}
		keys = append(keys, namesakes...)
	}
	return keys, nil
}

// An endedRow is a row's ID and its last key.
type endedRow struct {
	id  table.RowID
	key []byte
}

// endedOnTheWay returns, by their first keys, all the rows that a side's commits have ended.
func (t *tracker) endedOnTheWay(ctx context.Context, side Side) (map[string]endedRow, error) {
	commits, err := t.merger.Commits(side, Logged())
	if err == nil {
		commits, err = t.merger.Graph.WorkIn(commits)
	}
	ended := map[string]endedRow{}
	versions := newVersions(t.merger.Graph, t.Layout)
	if err == nil && t.canClashWhole() {
		err = t.requireReadableRefills(versions, commits)
	}
	for _, commit := range commits {
		if len(commit.Parents) > 1 {
			continue
		}
		for c, err := range table.DiffByID(versions.editsOf(ctx, commit)) {
			if err != nil {
				return nil, err
			}
			if c.New == nil {
				ended[c.ID().First] = endedRow{c.ID(), bytes.Clone(c.OldKey)}
			}
		}
	}
	return ended, err
}

// requireReadableRefills has the table clash whole if a query filled it while it had another key for a time. Nothing then
// says which rows that has ended.
func (t *tracker) requireReadableRefills(versions *versions, commits []*history.Commit) error {
	hadKey := false
	for _, commit := range commits {
		if len(commit.Parents) != 1 {
			continue
		}
		parent, err := t.merger.Graph.Load(commit.Parents[0])
		if err != nil {
			return err
		}
		before, errBefore := versions.in(parent)
		after, err := versions.in(commit)
		if err := errors.Join(errBefore, err); err != nil {
			return err
		}
		hadKey = hadKey || before != nil && before.SameKeyColumns()
		if hadKey && after != nil && !after.SameKeyColumns() && commit.RecordsFillings(after.From.ID) {
			return &UnmatchedError{t.Table}
		}
	}
	return nil
}

// madeByRefills returns the keys of the rows that a side's refills have made.
func (t *tracker) madeByRefills(ctx context.Context, side Side) (keys [][]byte, err error) {
	refills, err := t.refillsBy(ctx, side)
	if err != nil {
		return nil, err
	}
	for c, err := range table.DiffByID(t.changesOf(side)) {
		if err != nil {
			return nil, err
		}
		if (c.Old == nil || joinsCopy(c)) && refills.Made(c.ID()) {
			keys = append(keys, bytes.Clone(c.NewKey))
		}
	}
	return keys, nil
}
