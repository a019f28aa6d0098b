package repo

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// The revert of an import may be held in part, and then be turned down or withdrawn. It has fallen in those rows, and stands
// in the others.

// reverts works out which of their marks are in effect.
type reverts struct {
	w *Work
	// marks are those that count for a whole table. withdrawn has the rows of the others, by what they name.
	marks     history.Fields
	withdrawn map[string][]table.TableDelta
	fallen    map[revertedTable]*fallenRows
}

// A revertedTable is one table of the commit whose hash has these bytes.
type revertedTable struct {
	commit string
	table  table.ID
}

// fallenRows are those in which a revert doesn't stand.
type fallenRows struct {
	keys  map[string]bool
	isAll bool
}

// heedDecisions notes what some commits turn down.
func (r *reverts) heedDecisions(ctx context.Context, commits []*history.Commit) error {
	for _, c := range commits {
		if !c.TurnsDown() {
			continue
		}
		splits, err := r.w.splitsDeclinedBy(c)
		for i := 0; i < len(splits) && err == nil; i++ {
			err = r.noteSplit(ctx, splits[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// heed puts some marks into effect. One that names a split withdraws its held rows.
func (r *reverts) heed(ctx context.Context, marks ...history.Field) error {
	r.marks = append(r.marks, marks...)
	for _, f := range marks {
		if len(f.Bytes) != chunk.HashSize {
			continue
		}
		named, _ := r.w.Repo.Graph.Load(chunk.Hash(f.Bytes)) // no other laptop has one that was undone
		if named == nil || !named.WaitsForReview() {
			continue
		}
		if err := r.noteSplit(ctx, named); err != nil {
			return err
		}
	}
	return nil
}

// noteSplit is for one whose held rows have been turned down or withdrawn.
func (r *reverts) noteSplit(ctx context.Context, split *history.Commit) error {
	behind, err := r.w.revertsBehind(split.Holding())
	if len(behind) == 0 || err != nil {
		return err
	}
	held, err := r.w.Repo.Graph.OwnDelta(ctx, split)
	for _, t := range held.Tables {
		for _, c := range behind {
			err = errors.Join(err, r.noteFallen(string(c.Hash[:]), t))
		}
	}
	return err
}

func (r *reverts) noteFallen(commit string, t table.TableDelta) error {
	at := revertedTable{commit, t.Layout().ID}
	if r.fallen[at] == nil {
		r.fallen[at] = &fallenRows{keys: map[string]bool{}}
	}
	rows := r.fallen[at]
	rows.isAll = rows.isAll || IsRedefined(t)
	for change, err := range t.Rows {
		if err != nil {
			return err
		}
		rows.keys[string(change.Key)] = true
	}
	return nil
}

// weigh takes in the marks of one commit, once it has had those of all later ones.
func (r *reverts) weigh(ctx context.Context, c *history.Commit) error {
	for _, f := range c.Fields.Tagged(history.TagImportUndone) {
		if namesCommit(r.marks, c, f.Table) {
			continue
		}
		left, isWhole, err := r.rowsLeftOf(ctx, c, f.Table)
		if err == nil && isWhole {
			err = r.heed(ctx, f)
		} else if left != nil {
			r.withdrawn[string(f.Bytes)] = append(r.withdrawn[string(f.Bytes)], *left)
			err = r.noteFallen(string(f.Bytes), *left) // f may name an earlier revert
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// rowsLeftOf returns what stands of a revert's changes to a table. That is nil if it is all of them, or none.
func (r *reverts) rowsLeftOf(ctx context.Context, c *history.Commit, id table.ID) (_ *table.TableDelta, isWhole bool, _ error) {
	fallen := r.fallen[revertedTable{string(c.Hash[:]), id}]
	if fallen == nil || fallen.isAll {
		return nil, fallen == nil, nil
	}
	own, err := r.w.Repo.Graph.OwnDelta(ctx, c)
	at := slices.IndexFunc(own.Tables, func(t table.TableDelta) bool { return t.Layout().ID == id })
	if err != nil || at < 0 || IsRedefined(own.Tables[at]) {
		return nil, true, err
	}
	left := own.Tables[at]
	for change, err := range left.Rows {
		if err != nil {
			return nil, false, err
		}
		if fallen.keys[string(change.Key)] {
			left.Rows = fallen.leaveOut(left.Rows)
			return &left, false, nil
		}
	}
	return nil, true, nil
}

func (f *fallenRows) leaveOut(changes tree.Changes) tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		for change, err := range changes {
			if (err != nil || !f.keys[string(change.Key)]) && !yield(change, err) {
				return
			}
		}
	}
}

// revertsBehind returns the commits with marks in a sync that was split.
func (w *Work) revertsBehind(h *history.Holding) (behind []*history.Commit, _ error) {
	work, err := w.taggedBehind(h, history.TagImportUndone, history.TagHolding)
	for _, c := range work {
		if c.WaitsForReview() { // a review takes rows out of the commit that wrote them again
			more, moreErr := w.revertsBehind(c.Holding())
			behind, err = append(behind, more...), errors.Join(err, moreErr)
		} else if c.Holding() == nil {
			behind = append(behind, c)
		}
	}
	return behind, err
}
