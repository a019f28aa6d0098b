package moves

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A key that was corrected or deleted before the commit must not reach the host. So a commit's moves lead only from
// keys that were committed before, and only to keys that it has.

// Prune returns the tables of a draft, with only such moves. A merge or an undoing may move rows that its parent lacks,
// from keys that earlier commits had. settled says that the draft ends an open merge.
func Prune(ctx context.Context, g *history.Graph, data table.Snapshot, d history.Draft, settled bool) (table.Snapshot, error) {
	head := d.Parents[0]
	at, err := At(g, head, data.Moves)
	if err != nil || data.Moves.IsZero() {
		return data, err
	}
	p := &pruner{graph: g, route: &Route{env: g.Env}}
	if settled || len(d.Parents) > 1 || (&history.Commit{Fields: d.Fields, Resolutions: d.Resolutions}).MayRevive() {
		p.sources = d.Parents
	}
	p.route.add(data.Moves, false)
	if data, err = p.prune(ctx, at.Commit, data); err != nil || at.Commit == head {
		return data, err
	}
	e := data.Edit()
	if err := e.StartMovesFrom(ctx, at.Commit.Hash); err != nil {
		return data, err
	}
	return e.Snapshot(ctx)
}

// Rebase returns a working set on top of head, with the pruned moves that lead to it from base instead. If it is
// to be committed as a merge, others are the parents of that besides base.
func Rebase(ctx context.Context, g *history.Graph, base, head *history.Commit, data table.Snapshot, others ...*history.Commit) (table.Snapshot, error) {
	at, err := At(g, head, data.Moves)
	if err != nil {
		return data, err
	}
	route, err := Between(g, Position{Commit: base}, at)
	if err != nil || route.IsEmpty() {
		return data, err
	}
	return (&pruner{graph: g, route: route, sources: append([]*history.Commit{base}, others...)}).prune(ctx, base, data)
}

// A pruner makes one tree of a route's moves.
type pruner struct {
	graph *history.Graph
	route *Route
	// sources are the commits behind which the moves of rows that the parent lacks are looked for.
	sources []*history.Commit
}

// prune returns data with the moves that lead to it from a commit.
func (p *pruner) prune(ctx context.Context, from *history.Commit, data table.Snapshot) (table.Snapshot, error) {
	before, err := p.graph.Snapshot(ctx, from)
	if err != nil {
		return data, err
	}
	if only := p.route.stages[0]; len(p.route.stages) == 1 && !only.undone { // a commit may have moved millions of rows
		data.Moves = only.root
		if pruned, err := isPruned(before, data); pruned || err != nil {
			return data, err
		}
	}
	data.Moves = chunk.Hash{}
	e := data.Edit()
	for i, source := range table.MatchTables(before.Catalog, data.Catalog) {
		was := table.Table{Rows: rowops.EmptyTree(data.Env)}
		if source >= 0 {
			was = before.At(source)
			was.Rows, err = keysFor(ctx, data.Env, was, data.At(i).Layout)
		}
		if err != nil {
			return data, err
		}
		changes, err := p.changesIn(ctx, was, data.At(i))
		if err == nil {
			err = cmp.Or(e.RecordMoves(data.Catalog.Tables[i], changes...), p.markFormerKeys(e, was.Layout, before, data.Catalog.Tables[i]))
		}
		if err != nil {
			return data, err
		}
	}
	return e.Snapshot(ctx)
}

// markFormerKeys is for a table whose key now has other columns. It records from which of its committed keys rows moved
// before that, but not where to.
func (p *pruner) markFormerKeys(e *table.Editor, was *table.Layout, before table.Snapshot, now *table.Layout) error {
	if was == nil || table.NewConverter(was, now).SameKeyColumns() {
		return nil
	}
	trail, err := p.route.Trail(was)
	if err != nil {
		return err
	}
	rows := before.At(before.Catalog.Position(was.Name)).Rows.Edit().Finder()
	for key, err := range trail.keys() {
		had := false
		if err == nil {
			_, had, err = rows.Get(key)
		}
		if had {
			err = e.RecordMoves(was, table.Replacement(key))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// keysFor returns a table's rows under the types that another layout gives its key, or none if they don't fit those.
func keysFor(ctx context.Context, env *table.Env, t table.Table, l *table.Layout) (tree.Tree, error) {
	if to := table.NewConverter(t.Layout, l); to.SameKeys() || !to.SameKeyColumns() {
		return t.Rows, nil
	}
	rows, err := env.Carry(ctx, t, l)
	if errors.Is(err, table.ErrRekey) {
		return rowops.EmptyTree(env), nil
	}
	return rows, err
}

// changesIn returns the changes of key that may be recorded for one table.
func (p *pruner) changesIn(ctx context.Context, was, now table.Table) (kept []table.KeyChange, err error) {
	trail, err := p.route.Trail(now.Layout, was.Layout)
	if err != nil {
		return nil, err
	}
	changes, err := trail.Changes()
	if err != nil {
		return nil, err
	}
	before := was.Rows.Edit().Finder()
	after := now.Rows.Edit().Finder()
	var unknown []table.KeyChange
	for _, c := range changes {
		_, had, errBefore := before.Get(c.From)
		_, arrived, errAfter := after.Get(c.To)
		switch {
		case errBefore != nil || errAfter != nil:
			return nil, errors.Join(errBefore, errAfter)
		case arrived && (had || c.Replaced && p.sources != nil):
			kept = append(kept, c)
		case arrived && !c.Replaced:
			unknown = append(unknown, c)
		case had && p.sources != nil: // a merge has no edit of its own to say that the row went
			kept = append(kept, table.Replacement(c.From))
			continue
		}
		if kept, err = appendReplaced(kept, c, had, arrived, before, after); err != nil {
			return nil, err
		}
	}
	known, err := p.fromKnownKeys(ctx, now.Layout, unknown)
	return append(kept, known...), err
}

// appendReplaced is for a move of which one end is left out. If the other end has a row both before and after, those
// are still two rows. A change that is kept may bring the new one there, and then comes to the same.
func appendReplaced(kept []table.KeyChange, c table.KeyChange, had, arrived bool, before, after *tree.Finder) ([]table.KeyChange, error) {
	if had == arrived || c.Replaced {
		return kept, nil
	}
	key, other := c.From, after
	if arrived {
		key, other = c.To, before
	}
	_, both, err := other.Get(key)
	if both {
		kept = append(kept, table.Replacement(key))
	}
	return kept, err
}

// fromKnownKeys returns those changes whose old keys some commit behind the sources has written or deleted.
func (p *pruner) fromKnownKeys(ctx context.Context, l *table.Layout, changes []table.KeyChange) (known []table.KeyChange, err error) {
	var keys [][]byte
	for _, c := range changes {
		keys = append(keys, c.From)
	}
	written, err := WrittenKeys(ctx, p.graph, l, keys, func(f history.Filter) ([]*history.Commit, error) {
		return p.graph.Ancestry().MissingOf(f, p.sources...)
	})
	return slices.DeleteFunc(changes, func(c table.KeyChange) bool { return !written[string(c.From)] }), err
}

// WrittenKeys returns those of a table's keys that any of the commits which find searches has written or deleted.
func WrittenKeys(ctx context.Context, g *history.Graph, l *table.Layout, keys [][]byte, find func(history.Filter) ([]*history.Commit, error)) (map[string]bool, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	sought := map[string]bool{}
	for _, key := range keys {
		sought[string(key)] = true
	}
	written := map[string]bool{}
	commits, err := g.FindEditingKeys(l, keys, find)
	for i := len(commits) - 1; i >= 0 && len(written) < len(sought); i-- {
		for edit, err := range editsOf(ctx, g, commits[i], l) {
			if err != nil {
				return nil, err
			}
			if sought[string(edit.Key)] {
				written[string(edit.Key)] = true
			}
		}
	}
	return written, err
}

// isPruned reports whether a working set's moves are all from keys that were there before, and to keys that it has.
func isPruned(before, data table.Snapshot) (bool, error) {
	unread, err := data.Env.Trees.Open(data.Moves).Count()
	for i, source := range table.MatchTables(before.Catalog, data.Catalog) {
		if source < 0 || err != nil {
			continue
		}
		var sound int64
		sound, err = countSoundMoves(data.Env.OpenMoves(data.Moves, data.Catalog.Tables[i].KeySpace()), before.At(source).Rows, data.At(i).Rows)
		unread -= sound
	}
	return unread == 0, err
}

func countSoundMoves(moves *table.Moves, was, now tree.Tree) (sound int64, err error) {
	before := was.Edit().Finder()
	after := now.Edit().Finder()
	for move, err := range moves.All() {
		if err != nil {
			return 0, err
		}
		_, had, errBefore := before.Get(move.Key)
		_, has, errAfter := after.Get(move.Key)
		passedThrough := move.Went == nil && move.Came == nil && (!had || !has)
		if passedThrough || (move.Went != nil && !had) || (move.Came != nil && !has) || errBefore != nil || errAfter != nil {
			return sound, errors.Join(errBefore, errAfter)
		}
		sound++
	}
	return sound, nil
}
