package conflict

import (
	"context"

	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/value"
)

// Format 1 settled a merge of several sources on its final tables, and kept no answers, only their resolutions. Such a
// merge is opened again in turns, and given the answers that those tell of. Wherever the working set differs from the
// outcome, that counts as an edit by hand, and so stays.

// needsTurns reports whether the merge is one of those.
func (o *Open) needsTurns() bool { return !o.InTurn && len(o.Sources) > 1 }

// takeTurns makes it a merge in turns. The caller then catches up with the working set.
func (o *Open) takeTurns(ctx context.Context) error {
	answers, err := o.loggedAnswers()
	if err != nil {
		return err
	}
	o.answers = rowops.EmptyTree(o.graph.Env).Edit()
	next, err := o.playTurns(ctx, anyAnswer)
	for gave := true; gave && err == nil; {
		next, gave, err = next.afterLogged(ctx, answers)
	}
	if err == nil {
		*o = *next
	}
	return err
}

// questionOf names a conflict row by its source, place and kind, given its values.
func questionOf(values []value.Value) (question string) {
	for _, v := range values[:record.KindColumn+1] {
		question += string(rowops.EncodeCell(v))
	}
	return question
}

// loggedAnswers returns the last answer to each conflict row, by its question. It is nil for one that has none to give.
func (o *Open) loggedAnswers() (map[string]*Answer, error) {
	answers := map[string]*Answer{}
	for r, err := range record.NotesIn(o.log.Cursor()) {
		if err != nil {
			return nil, err
		}
		switch take := rowops.TextOf(r.Get("take")); take {
		case record.ByEdit: // the working set still has that edit
			answers[questionOf(r.Values)] = nil
		case record.ByValue:
			answers[questionOf(r.Values)] = &Answer{Value: r.Get("result")}
		default:
			answers[questionOf(r.Values)] = &Answer{Take: take}
		}
	}
	for row, err := range o.Rows(o.checked.Catalog, "", nil) {
		if err != nil {
			return nil, err
		}
		answers[questionOf(row.Values)] = nil
	}
	return answers, nil
}

// addedUp is for a conflict that format 1 didn't have. That added up any two changes to a count, so this returns their
// sum as an answer, or nil for any other conflict.
func addedUp(c *record.Conflict) *Answer {
	if c.Kind != record.Cell || c.Table.Columns[c.Column].Type.Kind != value.KindCounter {
		return nil
	}
	if sum, fits := counts.Sum(cellsOf(c)); fits {
		return &Answer{Value: sum}
	}
	return nil
}

// afterLogged returns the merge after one statement with those of some answers that fit its conflict rows, and takes them
// off the list. It reports whether there were any. Of two about one place only the first is given, since the second is to what that leaves. If the statement
// is refused, its rows ask again.
func (o *Open) afterLogged(ctx context.Context, answers map[string]*Answer) (_ *Open, gave bool, err error) {
	next := o.Clone()
	editor := o.checked.Edit()
	places := map[string]bool{}
	for c, err := range o.conflicts.All(nil) {
		if err != nil {
			return nil, false, err
		}
		row, err := o.show(c)
		if err != nil {
			return nil, false, err
		}
		answer, wasAsked := answers[questionOf(row.Values)]
		if !wasAsked {
			answer = addedUp(c)
		}
		if answer == nil || places[string(c.Place())] {
			continue
		}
		places[string(c.Place())] = true
		answers[questionOf(row.Values)] = nil
		if editor, err = next.Settle(ctx, editor, row.ID, *answer); err != nil {
			return o, true, ctx.Err()
		}
	}
	if _, err := next.Finish(ctx, editor); err != nil {
		return o, len(places) > 0, ctx.Err()
	}
	return next, len(places) > 0, nil
}
