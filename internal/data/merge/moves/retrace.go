package moves

import (
	"context"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
)

// A table that is taken whole from another version has its rows under that version's keys. The moves that lead there
// must be recorded, or a later merge would put an edit in whichever row has come to its key.

// Retrace returns a working set on top of head, in which tables were put back as they are in commit to, with the moves
// that this made. picked says which tables, and is nil for all.
func Retrace(ctx context.Context, g *history.Graph, head, to *history.Commit, restored table.Snapshot, picked func(*table.Layout) bool) (table.Snapshot, error) {
	route, err := Between(g, Position{Commit: head}, Position{Commit: to})
	if err != nil {
		return restored, err
	}
	e := restored.Edit()
	for _, l := range restored.Catalog.Tables {
		if picked != nil && !picked(l) {
			continue
		}
		if err := e.ForgetMoves(ctx, l); err != nil {
			return restored, err
		}
		if err := route.Repeat(e, l); err != nil {
			return restored, err
		}
	}
	return e.Snapshot(ctx)
}

// Repeat records the route's net moves in one table.
func (r *Route) Repeat(e *table.Editor, l *table.Layout) error {
	trail, err := r.Trail(l)
	if err != nil {
		return err
	}
	changes, err := trail.Changes()
	if err != nil {
		return err
	}
	return e.RecordMoves(l, changes...)
}
