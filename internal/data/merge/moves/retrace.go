package moves

import (
	"cmp"
	"context"
	"slices"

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
		if err := cmp.Or(route.Repeat(e, l), replaceReusedKeys(ctx, g, e, l, head, to)); err != nil {
			return restored, err
		}
	}
	return e.Snapshot(ctx)
}

// replaceReusedKeys records that another row has come to each key which was used again between two commits.
func replaceReusedKeys(ctx context.Context, g *history.Graph, e *table.Editor, l *table.Layout, a, b *history.Commit) error {
	for _, pair := range [...][2]*history.Commit{{a, b}, {b, a}} {
		commits, err := g.Ancestry(pair[0]).MissingOf(history.Editing(history.RefTo(l)), pair[1])
		for i := len(commits) - 1; i >= 0 && err == nil; i-- {
			if putsBack(commits[i]) { // which goes back over the work behind it
				var work []*history.Commit
				work, err = g.WorkBehind(commits[i])
				commits = slices.Insert(commits, i, work...)
			}
		}
		if err != nil {
			return err
		}
		changes, err := (&Route{env: g.Env}).Changes(ctx, g, commits, table.TableDelta{To: l})
		if err := cmp.Or(err, e.RecordMoves(l, changes...)); err != nil {
			return err
		}
	}
	return nil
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
