package ui

import (
	"context"

	"tabletrail"
)

// A cellEvent is what one commit did to a cell.
type cellEvent struct {
	tabletrail.Commit
	Kind     tabletrail.ChangeKind `json:"kind"`
	Value    cell                  `json:"value"`
	Clipped  bool                  `json:"clipped"`
	Standing tabletrail.Standing   `json:"standing"`
}

// cellLog returns the values that one cell has been given: the one that stands, and then the newest first.
func cellLog(ctx context.Context, state *tabletrail.State, in struct {
	rowRef
	Column string
}) ([]cellEvent, error) {
	t, row, err := in.find(state)
	if err != nil {
		return nil, err
	}
	column, err := t.Position(in.Column)
	if err != nil {
		return nil, err
	}
	found, err := state.CellLog(ctx, t, row, column)
	events := make([]cellEvent, len(found))
	for i, e := range found {
		events[i] = cellEvent{Commit: e.Commit, Kind: e.Kind, Standing: e.Standing, Value: clip(e.Value, detailBytes), Clipped: tooLong(e.Value, detailBytes)}
	}
	return events, err
}
