package conflict

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
)

// takeAnswers brings the merge in step with the answers that some conflicts have just been given.
func (o *Open) takeAnswers(ctx context.Context, answered []fit) error {
	before := *o
	next, err := o.previewed(ctx, answered)
	if errors.Is(err, errNoPreview) {
		err = o.playAgain(ctx, answered)
	} else if err == nil {
		*o = *next
	}
	if err != nil {
		return err
	}
	return o.requireAllKept(ctx, &before, answered)
}

// playAgain plays all turns with the answers so far, and makes the outcome the working set.
func (o *Open) playAgain(ctx context.Context, answered []fit) error {
	o.unseen = slices.ContainsFunc(answered, func(f fit) bool { return f.Unseen })
	next, err := o.playTurns(ctx, anyAnswer)
	if errors.Is(err, errInTheWay) && o.Edited {
		advice := "take ours, and then make the branch's change with SQL"
		if len(o.Sources) > 1 {
			advice = "review that branch by itself, or take ours and then make its change with SQL"
		}
		return fmt.Errorf("%w. In this review only a new key for one of the conflict's own rows makes room, or its deletion, since answers come before other edits by hand: %s", err, advice)
	}
	if err != nil {
		return err
	}
	played := next.opened
	asOpened := o
	if slices.ContainsFunc(answered, func(f fit) bool { return f.conflict.Kind == record.Rule }) {
		// The rows that this lets in are the branch's own work, and no consequence of a decision.
		if asOpened, err = o.playTurns(ctx, func(a storedAnswer) bool { return a.kind == record.Rule }); err != nil {
			return err
		}
	}
	next.opened = asOpened.opened
	next.Opened = asOpened.Opened
	next.Reaching = true
	next.Answered = o.Answered
	next.Counted = o.Counted
	if err := cmp.Or(next.noteRevisions(o.conflicts), next.takeEditsOver(ctx, o, played, answered)); err != nil {
		return err
	}
	*o = *next
	return nil
}

// noteRevisions counts a revision for each conflict over a cell or row whose ours has changed since an earlier ledger.
func (o *Open) noteRevisions(earlier *record.Ledger) error {
	for c, err := range o.conflicts.All(nil) {
		if err != nil {
			return err
		}
		was, err := earlier.Get(c.ID)
		if err == nil && was != nil && c.Key != nil && !c.Kind.IsConstraint() {
			c.Revision = max(c.Revision, was.Revision)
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
	return o.graph.Env.Load(o.Played)
}

func anyAnswer(storedAnswer) bool { return true }

// startAgain returns a series in which to play the turns.
func (o *Open) startAgain(ctx context.Context) (*series, error) {
	ours, err := o.graph.Load(o.Parents[0])
	if err != nil {
		return nil, err
	}
	if o.merger == nil {
		o.merger, err = merge.Start(ctx, o.graph, ours)
	} else {
		o.merger, err = o.merger.Start(ctx, ours)
	}
	if err != nil {
		return nil, err
	}
	s := newSeries(o.graph, o.merger, ours, o.Mode, true)
	maps.Copy(s.first, o.FirstIDs) // answers have the IDs of the last turn
	if o.MadeBefore {
		s.makeAgain()
	}
	if !o.Main.IsZero() {
		s.main, err = o.graph.Load(o.Main)
	}
	return s, err
}

// playTurns returns the merge that the turns make, with those of their answers that count.
func (o *Open) playTurns(ctx context.Context, counts func(storedAnswer) bool) (*Open, error) {
	s, err := o.startAgain(ctx)
	if err != nil {
		return nil, err
	}
	for i, src := range o.Sources {
		head, errHead := o.graph.Load(cmp.Or(src.Head, src.Theirs.Commit))
		answers, errAnswers := o.answersOf(i)
		if err := errors.Join(errHead, errAnswers); err != nil {
			return nil, err
		}
		answers, replaced := splitReplaced(answers)
		s.spent = append(s.spent, replaced...) // or one would count again once the last is spent
		answers = slices.DeleteFunc(answers, func(a storedAnswer) bool { return !counts(a) })
		if err := s.play(ctx, i, Source{src.Name, head}, answers); err != nil {
			return nil, err
		}
	}
	merged, err := s.result(ctx)
	if err != nil {
		return nil, err
	}
	next, err := s.open(ctx, merged)
	if err != nil {
		return nil, err
	}
	next.overturned = s.heldBack
	maps.Copy(next.overturned, o.overturned)
	for _, a := range s.spent {
		if !a.fresh && !a.takes(Ours) {
			next.overturned[a.stamp.Identity] = true
		}
	}
	next.Rounds = o.Rounds
	next.answers = o.answers.Clone()
	for i := 0; i < len(s.spent) && err == nil; i++ {
		err = next.answers.Delete(s.spent[i].entry)
	}
	return next, cmp.Or(err, next.disownDecidedCells())
}

// disownDecidedCells names no author for ours where an earlier turn's answer gave the cell a value of neither side.
func (o *Open) disownDecidedCells() error {
	answered := map[location][]storedAnswer{}
	for source := range o.Sources {
		answers, err := o.answersOf(source)
		if err != nil {
			return err
		}
		for _, a := range answers {
			if a.kind == record.Cell && !a.takes(Ours) {
				at := o.FirstIDs.at(a.location())
				answered[at] = append(answered[at], a)
			}
		}
	}
	for c, err := range o.conflicts.All(nil) {
		if err == nil && c.Kind == record.Cell && isNobodys(c, answered[o.FirstIDs.at(location{c.Table.ID, c.ColumnID(), string(c.Key)})]) {
			c.Authors[Ours] = ""
			err = o.conflicts.UpdateHeading(c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isNobodys reports whether the last of a cell's answers before a conflict's turn was the base, a sum or a typed value.
func isNobodys(c *record.Conflict, answers []storedAnswer) bool {
	for _, a := range slices.Backward(answers) {
		if a.source < c.Source {
			return a.takes(Base) || a.Adds() || a.Take == ""
		}
	}
	return false
}
