package conflict

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
)

// To keep ours in a cell or a row is to leave the tables as they stand. But every answer has all turns played again, and a
// later one may then go otherwise. That may bring up a question, and it may let in a deletion that was in question. It may
// not end any other row.

// requireOursLeavesRows refuses a statement of such answers that has done so. earlier is the merge before them.
func (o *Open) requireOursLeavesRows(ctx context.Context, earlier *Open, answered []fit) error {
	mayEndRows := func(f fit) bool {
		return !f.takes(Ours) || f.conflict.Kind != record.Cell && f.conflict.Kind != record.Delete && f.conflict.Kind != record.Tangle
	}
	if o.Played == earlier.Played || slices.ContainsFunc(answered, mayEndRows) {
		return nil
	}
	if asks, err := o.asksMoreThan(earlier.conflicts); asks || err != nil {
		return err
	}
	was, errWas := earlier.played()
	now, errNow := o.played()
	inQuestion, err := earlier.rowsLeftOpenBy(answered)
	if err := errors.Join(errWas, errNow, err); err != nil {
		return err
	}
	delta, err := table.Diff(ctx, was, now)
	lost := false
	for i := 0; i < len(delta.Tables) && !lost && err == nil; i++ {
		if t := delta.Tables[i]; t.From != nil {
			lost, err = o.losesUnshownRow(t, inQuestion)
		}
	}
	if !lost || err != nil {
		return err
	}
	return refuse("%s: %w: run merge --abort, and review one branch at a time", answered[0].conflict, ErrNotAsShown)
}

// asksMoreThan reports whether there is a conflict that an earlier ledger lacks.
func (o *Open) asksMoreThan(earlier *record.Ledger) (bool, error) {
	for c, err := range o.conflicts.All(nil) {
		if err != nil {
			return false, err
		}
		if known, err := earlier.Get(c.ID); known == nil {
			return true, err
		}
	}
	return false, nil
}

// rowsLeftOpenBy returns the rows that are in other conflicts than those of some answers.
func (o *Open) rowsLeftOpenBy(answered []fit) (map[rowName][]table.RowID, error) {
	isAnswered := map[string]bool{}
	for _, f := range answered {
		isAnswered[string(f.conflict.ID)] = true
	}
	var open []fit
	for c, err := range o.conflicts.All(nil) {
		if err != nil {
			return nil, err
		}
		if !isAnswered[string(c.ID)] {
			open = append(open, fit{conflict: c})
		}
	}
	return idsOn(o.rowsAnswered(open), Base, Ours, Theirs), nil
}
