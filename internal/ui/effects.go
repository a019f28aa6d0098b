package ui

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"tabletrail"
)

// errTried ends a trial just before it would be saved.
var errTried = errors.New("it was only tried")

// effects are all that a change does, through foreign keys too. The page makes a change in two calls: the first has
// no Seen and is only a trial, and the second gives the Seen of the first and is saved if its effects are the same.
type effects struct {
	Tables         []tabletrail.Summary  `json:"tables"`
	Views          []tabletrail.ViewDiff `json:"views"`
	DroppedColumns []droppedColumn       `json:"dropped_columns"`
	ClashesBefore  int                   `json:"clashes_before"`
	ClashesAfter   int                   `json:"clashes_after"`
	// Fates says which rows come and go. Tables counts by key, so a renumbered row is added and deleted there.
	Fates []fates `json:"fates"`
	// Frozen counts the frozen rows that it changes. Only a trial in an open merge has it.
	Frozen int `json:"frozen"`
	// Preview has the first rows of each table. Only a trial has it.
	Preview []tableChanges `json:"preview"`
	// Seen names the version that the change starts from, the counts, and each row and cell that it deletes or
	// overwrites. It leaves out the new values, since made-up keys and the time differ from one run to the next.
	Seen string `json:"seen"`
}

// approve works out the effects of a change, and returns nil if it may be saved: if seen is that of its trial.
// With an empty seen it is the trial, and the error is errTried. asked is what else the two calls must share.
func (e *effects) approve(ctx context.Context, before, after *tabletrail.State, asked, seen string) error {
	diff, err := before.Working().Diff(ctx, after.Working())
	if err != nil {
		return err
	}
	e.Views = diff.Views
	if e.DroppedColumns, err = droppedColumns(ctx, diff, before.Working()); err != nil {
		return err
	}
	if e.Tables, err = diff.Summarize(ctx); err != nil {
		return err
	}
	if e.Fates, err = fatesIn(ctx, diff, e.Tables); err != nil {
		return err
	}
	if e.ClashesBefore, err = before.CountConflicts(ctx); err != nil {
		return err
	}
	if e.ClashesAfter, err = after.CountConflicts(ctx); err != nil {
		return err
	}
	overwritten, err := digestOverwritten(ctx, diff)
	if err != nil {
		return err
	}
	e.Seen = digest(asked, before.Version(), e.Tables, e.Views, e.ClashesAfter, overwritten)
	switch seen {
	case e.Seen:
		return nil
	case "":
		if e.Preview, err = preview(ctx, before.Working(), after.Working()); err != nil {
			return err
		}
		if before.Merging() {
			e.Frozen, err = countFrozen(ctx, before, diff)
		}
		return cmp.Or(err, errTried)
	default:
		return fmt.Errorf("the result would no longer be the one that you were shown, so %w", tabletrail.ErrStale)
	}
}

// unlessTried returns nil for the end of a trial, and any other error as it is.
func unlessTried(err error) error {
	if errors.Is(err, errTried) {
		return nil
	}
	return err
}

// digestOverwritten hashes the rows that a diff deletes or changes, as they were, and which of their cells change.
func digestOverwritten(ctx context.Context, diff *tabletrail.Diff) ([]byte, error) {
	sum := sha256.New()
	for _, t := range diff.Tables {
		if t.Kind != tabletrail.Changed {
			continue
		}
		for row, err := range t.Rows(ctx) {
			if err != nil {
				return nil, err
			}
			if row.Old != nil {
				writeValues(sum, row.Old)
				fmt.Fprint(sum, row.Columns)
			}
		}
	}
	return sum.Sum(nil), nil
}
