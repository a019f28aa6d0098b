package ui

import (
	"context"

	"tabletrail"
)

// addedTwice counts the keys under which both sides added a row, among the clashes that a filter picks. To keep one side
// there drops a row, though the tables may show no change.
func addedTwice(ctx context.Context, state *tabletrail.State, in struct{ Filter clashFilter }) (int, error) {
	picks := in.Filter.in(state.Working())
	rows := map[string]bool{}
	for c, err := range state.Conflicts(ctx) {
		if err != nil {
			return 0, err
		}
		if c.Kind == "cell" && c.Absent[tabletrail.Base] && picks(c) {
			rows[rowOf(c)] = true
		}
	}
	return len(rows), nil
}
