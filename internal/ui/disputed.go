package ui

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"tabletrail"
)

// A disputeError refuses a value for a cell in which the same person's earlier value waits for review. They may
// mean to correct that one, but the edit would replace the colleague's.
type disputeError struct{ fieldError }

func (e *disputeError) Unwrap() error { return &e.fieldError }

// ownHeldRows are this author's changes that wait in one table, by the ID of their rows.
type ownHeldRows map[string]heldRow

// requireUndisputed refuses an edit of a cell that still has the shared value against which the person's own waits.
func (own ownHeldRows) requireUndisputed(t *tabletrail.Table, stored *tabletrail.Row, edit rowEdit) error {
	waits := own[string(stored.ID)]
	for _, typed := range edit.Cells {
		i, err := t.Position(typed.Column)
		if err != nil {
			return err
		}
		isShared := slices.Contains(waits.Changed, i) && sameCell(waits.Old[i], clip(stored.Values[i], gridBytes))
		if isShared && !sameCell(typed.Value, waits.Old[i]) {
			const words = "Your %s waits for review here, and everyone has %s. Saving would replace that for everyone, and yours would go on waiting."
			return &disputeError{fieldError{[]string{typed.Column}, fmt.Sprintf(words, spellValue(waits.New[i]), spellValue(waits.Old[i]))}}
		}
	}
	return nil
}

func spellValue(c cell) string {
	if c == nil {
		return "“no value”"
	}
	return quoted(*c)
}

// An ownHeldCache keeps those of the table that was last edited, since they change only with a sync or a commit.
type ownHeldCache struct {
	mu   sync.Mutex
	of   string
	rows ownHeldRows
}

func (c *ownHeldCache) get(ctx context.Context, state *tabletrail.State, t *tabletrail.Table) (ownHeldRows, error) {
	author, err := state.Author()
	if err != nil {
		return nil, err
	}
	of := digest(state.HostVersion(), state.Branches(), author, t.Name, columnsOf(t.Columns))
	c.mu.Lock()
	defer c.mu.Unlock()
	if of == c.of {
		return c.rows, nil
	}
	rows := ownHeldRows{}
	for row, err := range state.Held(ctx, t.Name) {
		if err != nil {
			return nil, err
		}
		if !row.Own || row.Values == nil || row.Shared == "" {
			continue
		}
		var shown heldRow
		if err := shown.describe(state.Working(), t, row); err != nil {
			return nil, err
		}
		rows[string(shown.Key)] = shown
	}
	c.of = of
	c.rows = rows
	return rows, nil
}
