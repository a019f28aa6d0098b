package dispute

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// Repeats reports whether any of some later commits has itself written anything that leads from parent to c: the same
// value in a cell, also with the whole row, a row's coming or going, or a change to a definition.
func Repeats(ctx context.Context, g *history.Graph, parent, c *history.Commit, later []*history.Commit) (repeats bool, err error) {
	if len(later) == 0 {
		return false, nil
	}
	m := Merge{Graph: g, Moves: func(_, _ *history.Commit, delta table.Delta) ([][]table.KeyChange, error) {
		return make([][]table.KeyChange, len(delta.Tables)), nil
	}}
	written := map[cell]value.Value{}
	err = m.eachChange(ctx, parent, c, func(_ context.Context, w write) error {
		written[w.cell()] = w.now.Clone()
		return nil
	})
	for i := 0; i < len(later) && !repeats && err == nil; i++ {
		err = m.eachWrite(ctx, later[i], func(_ context.Context, w write) error {
			words := lastWords{w.cell(): w}
			if w.Keys != nil {
				if err := words.enter(w); err != nil {
					return err
				}
			}
			for at, w := range words {
				first, found := written[at]
				repeats = repeats || found && (first.Equal(w.now) || w.Column < 0 && first.IsNull() == w.now.IsNull())
			}
			return nil
		})
	}
	return repeats, err
}

// markWithdrawals marks the held rows that one side has withdrawn, and the other has chosen to have.
func (m Merge) markWithdrawals(ctx context.Context, side record.Side) error {
	decides := func(c *history.Commit) bool { return c.IsChosen() || len(c.Parents) == 2 && !c.Resolutions.IsZero() }
	if !slices.ContainsFunc(m.Commits[side.Other()], decides) {
		return nil
	}
	reverts, err := m.Own(side, history.Tagged(history.TagWentBack))
	for i := 0; i < len(reverts) && err == nil; i++ {
		if !reverts[i].Reverted().IsZero() {
			err = m.markIfWithdrawn(ctx, reverts[i], side)
		}
	}
	return err
}

// markIfWithdrawn is for a revert that was made on a review branch. If it is of somebody else's work, it is a curator's
// decision against those rows, and meets the other side's choice to have them, or its answer that may keep one.
func (m Merge) markIfWithdrawn(ctx context.Context, revert *history.Commit, side record.Side) error {
	review, err := m.Graph.Load(revert.Parents[0])
	if err != nil || !review.WaitsForReview() {
		return err
	}
	reverted, err := m.Graph.Load(revert.Reverted())
	if err != nil || history.AddressOf(reverted.Author) == history.AddressOf(revert.Author) {
		return err
	}
	work := []*history.Commit{review}
	isChosen, errChosen := m.choseByName(side.Other(), review)
	decided, errAnswers := m.answersBy[side.Other()]()
	catalog, errCatalog := m.Base.Catalog(m.Graph)
	if err := errors.Join(errChosen, errAnswers, errCatalog); !isChosen && len(decided) == 0 || err != nil {
		return err
	}
	toBase := rowops.NewConverters(catalog)
	held, err := HoldingsOf(m.Graph, review)
	if err != nil {
		return err
	}
	return m.eachWrite(ctx, revert, func(ctx context.Context, w write) error {
		if waits, err := held.has(ctx, w.Doubt); !waits {
			return err
		}
		if !isChosen {
			d, ok := w.In(toBase)
			if !ok {
				return nil
			}
			if kept, err := m.mayKeep(decided, d, work); !kept {
				return err
			}
		}
		return m.markAlways(ctx, w)
	})
}

// choseByName reports whether a side has a merge that somebody asked for, and chose to have a review's rows.
func (m Merge) choseByName(side record.Side, review *history.Commit) (bool, error) {
	if !slices.ContainsFunc(m.Commits[side], (*history.Commit).IsChosen) {
		return false, nil
	}
	return m.chose(m.Commits[side], review, []*history.Commit{review})
}
