package ui

import (
	"context"
	"errors"
	"slices"

	"tabletrail"
)

// A clash leaves its row as it is, so the rule "frozen" holds nothing there. The answer is what may change that row.

// frozenAmong returns those of some rows that are frozen.
func frozenAmong(ctx context.Context, state *tabletrail.State, places []rowPlace) (frozen map[rowPlace]bool, err error) {
	locks, err := state.Locks(ctx)
	byTable := map[string][]rowPlace{}
	for _, at := range places {
		if at.key != "" && locks[at.table].MayFreeze {
			byTable[at.table] = append(byTable[at.table], at)
		}
	}
	frozen = map[rowPlace]bool{}
	for _, t := range state.Working().Tables() {
		var rows []*tabletrail.Row
		var found []rowPlace
		for _, at := range byTable[t.Name] {
			if row, _ := t.RowByKey(at.key); row != nil { // it may have gone, or have another kind of key by now
				rows = append(rows, row)
				found = append(found, at)
			}
		}
		if len(rows) == 0 {
			continue
		}
		covered, failure := state.Frozen(ctx, t, rows...)
		err = errors.Join(err, failure)
		for n, isFrozen := range covered {
			if isFrozen {
				frozen[found[n]] = true
			}
		}
	}
	return frozen, err
}

// countFrozen counts the rows that a change from a state overwrites or deletes, and that were frozen.
func countFrozen(ctx context.Context, before *tabletrail.State, diff *tabletrail.Diff) (frozen int, err error) {
	locks, err := before.Locks(ctx)
	if err != nil {
		return 0, err
	}
	for _, changed := range diff.Tables {
		t, missing := before.Working().Table(changed.Schema.Name)
		if missing != nil || !locks[t.Name].MayFreeze || !slices.EqualFunc(t.Columns, changed.Schema.Columns, sameName) {
			continue
		}
		for row, err := range changed.Rows(ctx) {
			var covered []bool
			if err == nil && row.Old != nil {
				covered, err = before.Frozen(ctx, t, &tabletrail.Row{Values: row.Old})
			}
			if err != nil {
				return 0, err
			}
			if slices.Contains(covered, true) {
				frozen++
			}
		}
	}
	return frozen, nil
}

func sameName(a, b tabletrail.Column) bool { return a.Name == b.Name }
