package rules

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// OnlyPutsBack reports whether the first commit of a split does nothing but take back changes of its own backlog, as
// that comes to a merger. It is for a split whose maker nobody trusts. Such a one may hold the wrong rows, but writes none.
func OnlyPutsBack(ctx context.Context, g *history.Graph, m *merge.Merger, first *history.Commit) (bool, error) {
	holding := first.Holding()
	if holding == nil || holding.Waits || holding.Tip != first.Parents[0] || first.TurnsDown() || !first.Resolutions.IsZero() {
		return false, nil
	}
	tip, err := g.Load(holding.Tip)
	if err != nil {
		return false, err
	}
	m = m.Fork()
	m.Guard()
	input, err := m.InputFor(ctx, tip)
	if err != nil {
		return false, err
	}
	backlog, err := input.Changes(ctx, g)
	if err != nil {
		return false, err
	}
	back, err := g.Delta(ctx, tip, first)
	if err != nil {
		return false, err
	}
	for _, name := range back.ChangedViews() {
		if back.To.View(name) != backlog.From.View(name) {
			return false, nil
		}
	}
	for _, t := range back.Tables {
		if ok, err := takesBack(ctx, g, input, backlog, t, first); !ok || err != nil {
			return false, err
		}
	}
	return true, nil
}

// IsSoundSplit is OnlyPutsBack by the bases that a split records. It is for one that comes again, after its host has lost it.
func IsSoundSplit(ctx context.Context, g *history.Graph, first *history.Commit) (bool, error) {
	holding := first.Holding()
	if holding == nil || len(holding.Bases) == 0 {
		return false, nil
	}
	tip, err := g.Load(first.Parents[0])
	if err != nil || tip.Author != first.Author {
		return false, err
	}
	m, err := MergerOf(ctx, g, holding.Bases)
	if err != nil {
		return false, err
	}
	if has, err := m.Has(tip); has || err != nil {
		return false, err
	}
	return OnlyPutsBack(ctx, g, m, first)
}

// takesBack is OnlyPutsBack for one table. One whose definition is put back must be all as it was.
func takesBack(ctx context.Context, g *history.Graph, input merge.Input, backlog table.Delta, back table.TableDelta, first *history.Commit) (bool, error) {
	if !table.SameSchema(back.From, back.To) {
		return isAsInBase(ctx, g, input, back.Layout().Name, first)
	}
	written := map[string][]byte{}
	for change, err := range back.Rows {
		if err != nil {
			return false, err
		}
		written[string(change.Key)] = slices.Clone(change.New)
	}
	at := slices.IndexFunc(backlog.Tables, func(t table.TableDelta) bool { return table.SameSchema(t.To, back.To) })
	if at < 0 {
		return len(written) == 0, nil
	}
	for change, err := range backlog.Tables[at].Rows {
		if err != nil {
			return false, err
		}
		if cells, found := written[string(change.Key)]; found && tree.SameValue(cells, change.Old) {
			delete(written, string(change.Key))
		}
	}
	return len(written) == 0, nil
}

func isAsInBase(ctx context.Context, g *history.Graph, input merge.Input, name string, first *history.Commit) (bool, error) {
	base, err := input.Base.Snapshot(ctx, g)
	if err != nil {
		return false, err
	}
	now, err := g.Snapshot(ctx, first)
	if err != nil {
		return false, err
	}
	was, is := base.Catalog.Position(name), now.Catalog.Position(name)
	if was < 0 || is < 0 {
		return was == is, nil
	}
	return table.SameSchema(base.At(was).Layout, now.At(is).Layout) && base.At(was).Rows.Root() == now.At(is).Rows.Root(), nil
}
