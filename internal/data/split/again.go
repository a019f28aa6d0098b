package split

import (
	"context"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/storage/tree"
)

// WriteAgain writes the second commit of a split from its first, for a host that has lost it. It must be the very commit
// that was lost, since that may come back too, and a merge would take the two for different work.
func WriteAgain(ctx context.Context, g *history.Graph, first *history.Commit) (*history.Commit, error) {
	holding := *first.Holding()
	holding.Waits = true
	tip, err := g.Load(holding.Tip)
	if err != nil {
		return nil, err
	}
	work, err := g.WorkBehind(first)
	if err != nil {
		return nil, err
	}
	held, err := selectionOf(ctx, g, &holding, tip)
	if err != nil {
		return nil, err
	}
	second := history.Draft{
		Parents:     []*history.Commit{first},
		Author:      first.Author,
		Time:        first.Time,
		Message:     "Held for review: " + strings.TrimSuffix(strings.TrimPrefix(first.Message, "Hold back "), " for review"),
		Fields:      sourcesOf(work).With(holding.Field()),
		Derived:     true,
		StampedLike: first,
	}
	if first.Snapshot.IsZero() {
		if second.Data, err = held.withMoves(ctx, g.Env.Empty().Edit(), true); err != nil {
			return nil, err
		}
		if again, err := writeInverse(ctx, g, second, tip); again != nil || err != nil {
			return again, err
		}
	}
	if second.Data, err = g.Snapshot(ctx, tip); err != nil {
		return nil, err
	}
	if second.Data, err = held.withMoves(ctx, second.Data.Edit(), true); err != nil {
		return nil, err
	}
	if len(first.Parents) > 1 {
		second.Parents = append(second.Parents, tip)
		second.AgainstSecond = true
	}
	return g.Write(ctx, second)
}

// selectionOf returns the backlog of a split, in which just the rows are picked whose moves wait.
func selectionOf(ctx context.Context, g *history.Graph, h *history.Holding, tip *history.Commit) (*selection, error) {
	if len(h.Bases) == 0 { // nothing can have moved
		return &selection{}, nil
	}
	input, err := inputOf(ctx, g, h, tip)
	if err != nil {
		return nil, err
	}
	b, err := newBacklog(ctx, g, input)
	if err != nil {
		return nil, err
	}
	reasons := g.Env.Trees.Open(h.Reasons)
	for _, p := range b.held.parts {
		for _, move := range p.moves {
			for _, key := range [...][]byte{nil, move.From} { // a reason of the table's counts for all its moves
				reason, found, err := reasons.Get(record.RowPlace(p.Layout().Name, key))
				if err != nil {
					return nil, err
				}
				if found {
					p.rows[string(move.From)] = string(reason)
				}
			}
		}
	}
	return b.held, nil
}

// inputOf returns the backlog of a split as a branch takes it in that has only its bases.
func inputOf(ctx context.Context, g *history.Graph, h *history.Holding, tip *history.Commit) (input merge.Input, err error) {
	var m *merge.Merger
	for _, hash := range h.Bases {
		base, err := g.Load(hash)
		switch {
		case err != nil:
		case m == nil:
			m, err = merge.Start(ctx, g, base)
		default:
			_, err = m.Add(ctx, base, "")
		}
		if err != nil {
			return input, err
		}
	}
	m.Guard()
	return m.InputFor(ctx, tip)
}

// writeInverse writes the second commit of a split whose first is only edits.
func writeInverse(ctx context.Context, g *history.Graph, second history.Draft, tip *history.Commit) (*history.Commit, error) {
	first := second.Parents[0]
	catalog, err := g.Catalog(first)
	if err != nil {
		return nil, err
	}
	edits := make([]tree.Changes, len(catalog.Tables))
	for i, l := range catalog.Tables {
		back, ok, err := g.StoredEdits(first, l)
		if !ok {
			return nil, err
		}
		edits[i] = rowops.Inverses(back)
	}
	return g.WriteEdits(ctx, second, edits, tip.Snapshot)
}
