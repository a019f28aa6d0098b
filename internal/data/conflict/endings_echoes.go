package conflict

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// Cy adds to a count and takes that back. Ana, who has heard of neither, deletes the row. The two merge, since the row is
// as she found it. If Ben has heard only of the addition, keeping his row must take that out again. So the merge counts as
// one more ending, an echo of hers: it removed the row as Cy had it.

// withEchoes returns a row's endings, followed by their echoes if the keeper has work on the row that they had not heard of.
func (r *rescue) withEchoes(ctx context.Context, l *table.Layout, row rowops.Row, endings []ending) ([]ending, error) {
	if len(endings) == 0 || len(r.Parents) == 0 || endings[0].after == nil {
		return endings, nil
	}
	heard, errHeard := r.sharedRow(ctx, endings[0], l, row)
	base, err := r.rowThen(ctx, r.sides[Base], l, row)
	if err := errors.Join(errHeard, err); err != nil || len(endings) == 1 && heard.Equal(base) {
		return endings, err
	}
	steps, err := r.mergeSteps()
	if err != nil {
		return nil, err
	}
	all := slices.Clone(endings)
	for _, step := range steps {
		isEcho, err := r.isEcho(ctx, step, l, row, endings)
		var echo []ending
		if isEcho && err == nil {
			echo, err = r.readEndings(ctx, []history.Ending{step})
		}
		if err != nil {
			return nil, err
		}
		all = append(all, echo...)
	}
	return all, nil
}

// mergeSteps returns the deleter's merges that stand, each with each of its parents.
func (r *rescue) mergeSteps() (steps []history.Ending, _ error) {
	if known, ok := r.past.merges[r.deleter]; ok {
		return known, nil
	}
	other := r.graph.Ancestry(r.past.heads[r.deleter.Other()]...)
	commits, err := other.Missing(r.past.heads[r.deleter]...)
	if err == nil {
		commits, err = r.graph.Standing(commits, r.past.heads[r.deleter]...)
	}
	if err == nil {
		steps, err = r.graph.MergesIn(commits, other)
	}
	if err == nil {
		r.past.merges[r.deleter] = steps
	}
	return steps, err
}

// isEcho reports whether a merge took a row from its parent, which had it as it was when it parted from one of some endings.
func (r *rescue) isEcho(ctx context.Context, step history.Ending, l *table.Layout, row rowops.Row, endings []ending) (bool, error) {
	left, errLeft := r.rowInCommit(ctx, step.After.Hash, l, row)
	had, err := r.rowInCommit(ctx, step.Before.Hash, l, row)
	if err := errors.Join(errLeft, err); err != nil || left.Data != nil || had.Data == nil {
		return false, err
	}
	for _, e := range endings {
		bases, err := r.graph.Ancestry(e.Before).Bases(step.Before)
		if err != nil {
			return false, err
		}
		base, err := r.baseReader(ctx, bases)
		if err != nil {
			return false, err
		}
		if parted, err := r.rowThen(ctx, base, l, row); parted.Equal(had) || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// cameBackUnheard reports whether a row that the keeper lacks has come back since. An echo of its ending then took it from
// a line that lacked it when the keeper last heard of that.
func (r *rescue) cameBackUnheard(ctx context.Context, e ending, l *table.Layout, row rowops.Row) (bool, error) {
	endings, err := r.withEchoes(ctx, l, row, []ending{e})
	if err != nil {
		return false, err
	}
	for _, echo := range endings[1:] {
		if shared, err := r.sharedRow(ctx, echo, l, row); shared.Data == nil || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}
