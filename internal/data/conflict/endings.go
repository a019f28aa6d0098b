package conflict

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// What an overruled deletion gives back is what the deleting commit removed, and so is in that commit's parent. The side
// that kept the row may never have heard of it. This file finds those commits.

// tableEndings are the rows that one side's commits took from a table, by their first keys and oldest first.
type tableEndings struct {
	deleted map[string][]endedRow
	// retargeted are those whose children lost their references, under ON UPDATE SET NULL or SET DEFAULT.
	retargeted map[string][]endedRow
	// all has each commit that deleted any.
	all []history.Ending
}

type endedRow struct {
	history.Ending
	id table.RowID
}

// An ending is the tables before and after a deletion.
type ending struct {
	before, after *versionReader
	history.Ending
	// cleared says that the parent went only after it, and that it may have cleared the way for that.
	cleared bool
	// takings are the earlier deletions whose children come back with this one's.
	takings []ending
	// accepted says that it is the review or the pull which let a deletion land.
	accepted bool
	// orphaned says that the row only lost a parent. Then before has it without that, and after is nil.
	orphaned bool
	// beside is for an ending that no commit records, and has those that are recorded. Then before is the keeper, and after is nil.
	beside []ending
}

// deletionsOf returns how the deleter came to lack a row. It is empty if no commit says.
func (r *rescue) deletionsOf(ctx context.Context, l *table.Layout, row rowops.Row) ([]ending, error) {
	if r.deleter == Ours && len(r.Parents) == 0 && !r.Ours.Commit.IsZero() { // it may not be committed yet
		head, err := r.reader(ctx, storedVersion{Commit: r.Ours.Commit})
		if err != nil {
			return nil, err
		}
		if had, err := r.rowThen(ctx, head, l, row); had.Data != nil || err != nil {
			return []ending{{before: head, after: r.sides[Ours], Ending: history.Ending{Before: r.past.heads[Ours][0]}}}, err
		}
	}
	endings, err := r.endingsIn(ctx, l)
	if err != nil {
		return nil, err
	}
	last, err := r.lastOf(ctx, endings.deleted, row.ID())
	if err != nil {
		return nil, err
	}
	return r.withAcceptances(ctx, l, row, last)
}

// withAcceptances adds to a row's deletions the answers that accepted them. Those removed what had landed meanwhile.
func (r *rescue) withAcceptances(ctx context.Context, l *table.Layout, row rowops.Row, endings []ending) ([]ending, error) {
	acceptable := slices.Clone(endings)
	if r.Mode == Review && r.deleter == Theirs { // the keeper has all that has landed here
		acceptable = slices.DeleteFunc(acceptable, func(e ending) bool { return e.Again == nil })
	}
	if len(acceptable) == 0 {
		return endings, nil
	}
	answers, err := r.answerSteps()
	for _, answer := range answers {
		accepts, err := r.followsAny(answer.After, acceptable)
		if err != nil {
			return nil, err
		}
		if !accepts {
			continue
		}
		step, err := r.readEndings(ctx, []history.Ending{answer})
		if err != nil {
			return nil, err
		}
		had, errHad := r.rowThen(ctx, step[0].before, l, row)
		left, err := r.rowThen(ctx, step[0].after, l, row)
		if err := errors.Join(errHad, err); err != nil {
			return nil, err
		}
		if had.Data != nil && left.Data == nil {
			step[0].accepted = true
			endings = append(endings, step[0])
		}
	}
	return endings, err
}

// answerSteps returns the deleter's reviews and pulls that have answers, each with its parent that was shared.
func (r *rescue) answerSteps() (steps []history.Ending, _ error) {
	if known, ok := r.past.answers[r.deleter]; ok {
		return known, nil
	}
	merges, err := r.graph.Ancestry(r.past.heads[r.deleter.Other()]...).MissingOf(history.Deciding(), r.past.heads[r.deleter]...)
	if err != nil {
		return nil, err
	}
	for _, c := range merges {
		parents, err := r.graph.LoadAll(c.Parents)
		switch {
		case err != nil:
			return nil, err
		case len(parents) < 2:
		case len(c.Fields.Tagged(history.TagPulled)) > 0:
			steps = append(steps, history.Ending{Before: parents[1], After: c})
		case c.IsReview() || slices.ContainsFunc(parents[1:], (*history.Commit).WaitsForReview):
			steps = append(steps, history.Ending{Before: parents[0], After: c})
		}
	}
	r.past.answers[r.deleter] = steps
	return steps, nil
}

// followsAny reports whether a merge comes after one of some endings has taken effect.
func (r *rescue) followsAny(merge *history.Commit, endings []ending) (bool, error) {
	for _, e := range endings {
		follows, err := r.graph.IsAncestor(e.effective(), merge)
		if err != nil || follows && e.After.Hash != merge.Hash {
			return err == nil, err
		}
	}
	return false, nil
}

// effective returns the commit from which a recorded ending holds.
func (e ending) effective() *history.Commit { return cmp.Or(e.Hold, e.Again, e.After) }

// lastOf returns those of a row's endings that stand.
func (r *rescue) lastOf(ctx context.Context, ended map[string][]endedRow, id table.RowID) ([]ending, error) {
	var all []history.Ending
	for _, row := range ended[id.First] {
		if row.id.Is(id) {
			all = append(all, row.Ending)
		}
	}
	last, err := r.graph.LastEndings(all)
	if err != nil {
		return nil, err
	}
	return r.readEndings(ctx, last)
}

func (o *Open) readEndings(ctx context.Context, all []history.Ending) (endings []ending, err error) {
	for _, e := range all {
		before, errBefore := o.reader(ctx, storedVersion{Commit: e.Before.Hash})
		after, errAfter := o.reader(ctx, storedVersion{Commit: e.After.Hash})
		if err := errors.Join(errBefore, errAfter); err != nil {
			return nil, err
		}
		endings = append(endings, ending{before: before, after: after, Ending: e})
	}
	return endings, nil
}

// endingsIn returns what the deleter's commits took from a table.
func (r *rescue) endingsIn(ctx context.Context, l *table.Layout) (*tableEndings, error) {
	if known := r.past.endings[sideTable{r.deleter, l.ID}]; known != nil {
		return known, nil
	}
	steps, err := r.stepsOf(history.Editing(history.RefTo(l)))
	if err != nil {
		return nil, err
	}
	endings := &tableEndings{deleted: map[string][]endedRow{}, retargeted: map[string][]endedRow{}}
	emptying := slices.DeleteFunc(slices.Clone(r.editor.Catalog().Links()), func(link *table.Link) bool {
		return !link.EmptiesOnUpdate() || link.Target.ID != l.ID
	})
	for _, step := range steps {
		if c := step.After; len(c.Parents) == 1 && !c.MayDelete() && !c.Shifts() && len(emptying) == 0 {
			continue
		}
		if err := r.addEndings(ctx, endings, step, l, emptying); err != nil {
			return nil, err
		}
	}
	r.past.endings[sideTable{r.deleter, l.ID}] = endings
	return endings, nil
}

// stepsOf returns the endings that may be among those of the deleter's commits which pass a filter.
func (r *rescue) stepsOf(filter history.Filter) ([]history.Ending, error) {
	other := r.graph.Ancestry(r.past.heads[r.deleter.Other()]...)
	commits, err := other.MissingOf(filter.Or(history.Deciding(), history.Tagged(history.TagHolding, history.TagWentBack)), r.past.heads[r.deleter]...)
	if err != nil {
		return nil, err
	}
	return r.graph.EndingsIn(commits, other)
}

// clearingFor returns the deletions that may have cleared the way for one of a parent. Under a foreign key that does nothing
// by itself, the children must go first. They may have gone in the same author's deletions just before it, or in any that
// wait with it.
func (r *rescue) clearingFor(ctx context.Context, e ending) ([]ending, error) {
	bases, err := r.graph.BasesOf(e.Ending, r.graph.Ancestry(r.past.heads[r.deleter.Other()]...))
	if e.After == nil || err != nil {
		return nil, err
	}
	shared := r.graph.Ancestry(bases...)
	var steps []history.Ending
	for c := e.Before; c.Author == e.After.Author && len(c.Parents) == 1 && c.MayDelete() && c.Holding() == nil; {
		isShared, errShared := shared.Contains(c)
		parent, err := r.graph.Load(c.Parents[0])
		if err := errors.Join(errShared, err); err != nil {
			return nil, err
		}
		if isShared {
			break
		}
		steps = append(steps, history.Ending{Before: parent, After: c, Hold: e.Hold})
		c = parent
	}
	if e.Hold != nil {
		putBack, err := r.graph.Load(e.Hold.Parents[0])
		if err != nil {
			return nil, err
		}
		steps = append(steps, history.Ending{Before: putBack, After: e.Hold})
	}
	endings, err := r.readEndings(ctx, steps)
	for i := range endings {
		endings[i].cleared = true
	}
	return endings, err
}

// addEndings enters what one commit took from a table. Rows from before format 5 may share an ID, so such work beside
// the commit leaves it unknown which rows those were.
func (r *rescue) addEndings(ctx context.Context, endings *tableEndings, step history.Ending, l *table.Layout, emptying []*table.Link) error {
	old, err := r.graph.Ancestry(step.Before).MissingOf(history.Unmarked(), slices.Concat(r.past.heads[:]...)...)
	if len(old) > 0 || err != nil {
		return err
	}
	delta, err := r.graph.Delta(ctx, step.Before, step.After)
	if err != nil {
		return err
	}
	at := slices.IndexFunc(delta.Tables, func(t table.TableDelta) bool {
		return t.From != nil && t.To != nil && t.To == history.RefTo(l).In(delta.To)
	})
	if at < 0 {
		return nil
	}
	deletes := false
	for change, err := range table.DiffByID(delta.Tables[at].Rows) {
		if err != nil {
			return err
		}
		id := change.ID()
		switch {
		case change.New == nil:
			endings.deleted[id.First] = append(endings.deleted[id.First], endedRow{step, id})
			deletes = true
		case change.Old != nil && len(emptying) > 0 && retargets(delta.To, delta.Tables[at].To, change):
			endings.retargeted[id.First] = append(endings.retargeted[id.First], endedRow{step, id})
		}
	}
	if deletes {
		endings.all = append(endings.all, step)
	}
	return nil
}

// retargets reports whether a change to a row empties the references to it.
func retargets(catalog *table.Catalog, l *table.Layout, c table.RowChange) bool {
	change := rowops.Change{Was: rowops.Row{Key: c.OldKey, Data: c.Old}, Now: rowops.Row{Key: c.NewKey, Data: c.New}}
	return slices.ContainsFunc(catalog.Links(), func(link *table.Link) bool {
		if !link.EmptiesOnUpdate() || link.Target != l {
			return false
		}
		was, now, _ := rowops.TargetsOf(link, change) // a row that can't be read is refused when it is shown
		return !rowops.EqualValues(was, now)
	})
}
