package conflict

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
)

// playAgain plays all turns with the answers so far, and makes the outcome the working set. What was changed there
// by other means is kept.
func (o *Open) playAgain(ctx context.Context, waiting []*record.Conflict) error {
	edited, err := o.editor.Snapshot(ctx)
	if err != nil {
		return err
	}
	was, err := o.played()
	if err != nil {
		return err
	}
	if err := o.reopenIfRuled(ctx, waiting); err != nil {
		return err
	}
	next, err := o.playTurns(ctx, func(storedAnswer) bool { return true })
	if err != nil {
		return err
	}
	if err := next.noteRevisions(o.conflicts); err != nil {
		return err
	}
	played := next.opened
	if edited, err = carryEdits(ctx, o.graph, was, edited, played); err != nil {
		return err
	}
	next.opened = o.opened
	next.Opened = o.Opened
	next.OpenedMoves = o.OpenedMoves
	next.answers = o.answers
	next.Reaching = true
	next.Answered = o.Answered
	next.Rounds = o.Rounds
	next.Counted = o.Counted
	*o = *next
	o.use(edited.Edit())
	for _, c := range waiting {
		if err := o.imposeRow(ctx, c); err != nil {
			return err
		}
	}
	if edited, err = o.editor.Snapshot(ctx); err != nil {
		return err
	}
	return o.Refresh(ctx, edited)
}

// noteRevisions counts a revision for each conflict over a cell or row whose ours has changed since an earlier ledger.
func (o *Open) noteRevisions(earlier *record.Ledger) error {
	for c, err := range o.conflicts.All(nil) {
		if err != nil {
			return err
		}
		was, err := earlier.Get(c.ID)
		if err == nil && was != nil && c.Key != nil && !c.Kind.IsConstraint() {
			c.Revision = was.Revision
			if !was.Sides[Ours].Equal(c.Sides[Ours]) {
				c.Revision++
			}
			err = o.conflicts.Update(c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// played returns the tables as the turns last left them.
func (o *Open) played() (table.Snapshot, error) {
	data, err := o.graph.Env.Load(o.Played)
	data.Moves = o.PlayedMoves
	return data, err
}

// reopenIfRuled makes the rows that a rule's conflict row has just let in part of the merge as it opened. They are the
// branch's own work, and no consequence of a decision.
func (o *Open) reopenIfRuled(ctx context.Context, waiting []*record.Conflict) error {
	if !slices.ContainsFunc(waiting, func(c *record.Conflict) bool { return c.Kind == record.Rule }) {
		return nil
	}
	ruled, err := o.playTurns(ctx, func(a storedAnswer) bool { return a.kind == record.Rule })
	if err != nil {
		return err
	}
	o.opened = ruled.opened
	o.Opened = ruled.Opened
	o.OpenedMoves = ruled.OpenedMoves
	return nil
}

// playTurns returns the merge as all its turns leave it, with those of their answers that count.
func (o *Open) playTurns(ctx context.Context, counts func(storedAnswer) bool) (*Open, error) {
	ours, err := o.graph.Load(o.Parents[0])
	if err != nil {
		return nil, err
	}
	s, err := startSeries(ctx, o.graph, ours, o.Mode, true)
	if err != nil {
		return nil, err
	}
	last, err := o.answersOf(lastTurn)
	if err != nil {
		return nil, err
	}
	for i, src := range o.Sources {
		head, err := o.graph.Load(cmp.Or(src.Head, src.Theirs.Commit))
		if err != nil {
			return nil, err
		}
		answers, err := o.answersOf(i)
		if err == nil {
			err = s.play(ctx, Source{src.Name, head}, slices.DeleteFunc(append(answers, last...), func(a storedAnswer) bool { return !counts(a) }))
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", src.Name, err)
		}
	}
	merged, err := s.outcome(ctx)
	if err != nil {
		return nil, err
	}
	next, err := openMerge(ctx, o.graph, merged, true)
	if err != nil {
		return nil, err
	}
	s.describe(next)
	next.log = s.log
	next.Logged = s.logged
	return next, nil
}

// carryEdits makes in played the changes that lead from was to edited. Where they clash played wins, since its
// answers are the newer.
func carryEdits(ctx context.Context, g *history.Graph, was, edited, played table.Snapshot) (table.Snapshot, error) {
	if was.Hash() == edited.Hash() {
		return played, nil
	}
	merged, err := merge.Apply(ctx, g, merge.Version{Data: &was}, merge.Version{Data: &played}, merge.Version{Data: &edited}, "")
	return merged.Data, err
}

// repeat carries out a stored answer. An old one that no longer fits is passed over, and its conflict row asks again.
func (o *Open) repeat(ctx context.Context, c *record.Conflict, a storedAnswer) error {
	o.stale = true
	if a.fresh || a.takes(Ours) || c.Kind == record.Rule {
		return o.carryOut(ctx, c, a.Answer)
	}
	trial := o.Clone()
	trial.use(o.editor.Clone())
	if trial.carryOut(ctx, c, a.Answer) == nil {
		*o = *trial
	}
	return ctx.Err()
}

// imposeRow is for a row that was just decided, and that someone had deleted or put back by hand: the decision counts.
func (o *Open) imposeRow(ctx context.Context, stored *record.Conflict) error {
	c, ok := stored.In(o.toCurrent)
	if !ok || c.Key == nil || c.Kind.IsConstraint() {
		return nil
	}
	played, err := o.reader(ctx, storedVersion{Data: o.Played})
	if err != nil {
		return err
	}
	decided, err := played.row(c.Table, c.Key)
	if err != nil {
		return err
	}
	rows, err := o.editor.Table(c.Table.Name)
	if err != nil {
		return err
	}
	cells, err := rows.Get(c.Key)
	if err != nil || (cells == nil) == (decided.Data == nil) {
		return err
	}
	return rows.Set(c.Key, decided.Data)
}
