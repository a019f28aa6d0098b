package moves

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A table that is taken whole from another version has its rows under that version's keys. The moves that lead there
// must be recorded, or a later merge would put an edit in whichever row has come to its key.

// Retrace returns a working set on top of head, in which tables were put back as they are in commit to, with the moves
// that this made. picked says which tables, and is nil for all.
func Retrace(ctx context.Context, g *history.Graph, head, to *history.Commit, restored table.Snapshot, picked func(*table.Layout) bool) (table.Snapshot, error) {
	route, errRoute := Between(g, Position{Commit: head}, Position{Commit: to})
	before, err := g.Snapshot(ctx, head)
	if err := errors.Join(errRoute, err); err != nil {
		return restored, err
	}
	e := restored.Edit()
	for i, source := range table.MatchTables(before.Catalog, restored.Catalog) {
		r := retracer{graph: g, now: restored.At(i), was: rowops.EmptyTree(g.Env)}
		if picked != nil && !picked(r.now.Layout) {
			continue
		}
		if source >= 0 {
			r.was, err = keysFor(ctx, g.Env, before.At(source), r.now.Layout)
		}
		commits, errCommits := editorsBetween(g, head, to, r.now.Layout)
		if err := errors.Join(err, errCommits); err != nil {
			return restored, err
		}
		changes, err := r.changes(ctx, route, commits)
		if err := cmp.Or(err, e.ForgetMoves(ctx, r.now.Layout), e.RecordMoves(r.now.Layout, changes...)); err != nil {
			return restored, err
		}
	}
	return e.Snapshot(ctx)
}

// editorsBetween returns the commits that may have edited a table on the way from one commit to another.
func editorsBetween(g *history.Graph, a, b *history.Commit, l *table.Layout) ([]*history.Commit, error) {
	shared, err := g.Common([]*history.Commit{a}, []*history.Commit{b})
	if err != nil {
		return nil, err
	}
	commits, err := shared.MissingOf(history.Editing(history.RefTo(l)), a, b)
	for _, c := range commits {
		if err == nil && c.Holding() != nil { // which goes over the work behind it again
			var work []*history.Commit
			work, err = g.WorkBehind(c)
			commits = append(commits, work...)
		}
	}
	return history.Union(commits), err
}

// A retracer works out which rows of a restored table are the head's.
type retracer struct {
	graph *history.Graph
	now   table.Table
	// was has the head's rows.
	was   tree.Tree
	trail *Trail
}

// changes returns the changes of key that lead to the restored table. A row is known to be one of the head's only if none
// of the commits in between inserted a row under any key on its way. Any other takes the place of what the head has.
func (r *retracer) changes(ctx context.Context, route *Route, commits []*history.Commit) (changes []table.KeyChange, err error) {
	if r.trail, err = route.Trail(r.now.Layout); err != nil {
		return nil, err
	}
	inserted, err := r.insertedKeys(ctx, commits)
	if err != nil {
		return nil, err
	}
	moves, err := r.trail.Changes()
	for i := 0; i < len(moves) && err == nil; i++ {
		var path [][]byte
		path, err = r.trail.Path(moves[i].From)
		if slices.ContainsFunc(path, func(key []byte) bool { return inserted[string(key)] }) {
			changes = append(changes, table.Replacement(moves[i].From), table.Replacement(moves[i].To))
		} else {
			changes = append(changes, moves[i])
		}
	}
	for _, key := range slices.Sorted(maps.Keys(inserted)) {
		changes = append(changes, table.Replacement([]byte(key)))
	}
	return changes, err
}

// insertedKeys returns the keys under which some commits inserted a row, and which a row left, came to or changed under.
func (r *retracer) insertedKeys(ctx context.Context, commits []*history.Commit) (map[string]bool, error) {
	inserted := map[string]bool{}
	if !slices.ContainsFunc(commits, (*history.Commit).MayAddOrDelete) { // and so no decision has brought a row back either
		return inserted, nil
	}
	if r.trail == nil && (r.was.Root() == r.now.Rows.Root() || r.was.Root().IsZero() || r.now.Rows.Root().IsZero()) {
		return inserted, nil
	}
	before := r.was.Edit().Finder()
	after := r.now.Rows.Edit().Finder()
	for _, c := range commits {
		for edit, err := range insertsOf(ctx, r.graph, c, r.now.Layout) {
			if err != nil {
				return nil, err
			}
			was, had, errWas := before.Get(edit.Key)
			now, has, errNow := after.Get(edit.Key)
			moved, err := r.trail.Touches(edit.Key)
			if err := errors.Join(errWas, errNow, err); err != nil {
				return nil, err
			}
			if moved || had && has && !rowops.Same(was, now) {
				inserted[string(edit.Key)] = true
			}
		}
	}
	return inserted, nil
}

// insertsOf yields the edits by which a commit's author gave a table new rows.
func insertsOf(ctx context.Context, g *history.Graph, c *history.Commit, l *table.Layout) tree.Changes {
	return rowops.Lazily(func() (tree.Changes, error) {
		to, err := converterFrom(g, c, l)
		mayInsert := len(c.Parents) == 1 && c.MayAddOrDelete() || !c.Resolutions.IsZero()
		if to == nil || !mayInsert || c.Holding() != nil {
			return nil, err
		}
		moves, err := respelled(g.Env, c.Fields.Moves(), to)
		return func(yield func(tree.Change, error) bool) {
			for edit, err := range editsOf(ctx, g, c, l) {
				move, moved, errMoves := moves.Get(edit.Key)
				isNew := edit.New != nil && (moved && move.Came == nil || !moved && edit.Old == nil)
				if err := errors.Join(err, errMoves); (isNew || err != nil) && !yield(edit, err) {
					return
				}
			}
		}, err
	})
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
