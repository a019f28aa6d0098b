package ui

import (
	"context"
	"errors"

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

// countFrozen counts the frozen rows that some clashes are about.
func countFrozen(ctx context.Context, state *tabletrail.State, in struct{ Filter clashFilter }) (int, error) {
	picks := in.Filter.in(state.Working())
	var places []rowPlace
	for c, err := range state.Conflicts(ctx) {
		if err != nil {
			return 0, err
		}
		if picks(c) {
			places = append(places, placeOf(c))
		}
	}
	frozen, err := frozenAmong(ctx, state, places)
	return len(frozen), err
}
