package split

import (
	"context"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/storage/tree"
)

// WriteAgain writes the second commit of a split from its first, for a host that has lost it. It is the very commit that
// was lost, since that may come back too. Only one that recorded moves, before format 5, comes out otherwise. A merge then
// takes the two for work that was held twice.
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
	var cascades history.Fields
	if !first.IsBeforeIDs() {
		if cascades, err = g.CascadeRecords(work); err != nil {
			return nil, err
		}
	}
	second := history.Draft{
		Parents:     []*history.Commit{first},
		Author:      first.Author,
		Time:        first.Time,
		Message:     "Held for review: " + strings.TrimSuffix(strings.TrimPrefix(first.Message, "Hold back "), " for review"),
		Fields:      sourcesOf(work).With(cascades...).With(holding.Field()),
		Derived:     true,
		StampedLike: first,
	}
	if first.Snapshot.IsZero() {
		second.Data = g.Env.Empty()
		if again, err := writeInverse(ctx, g, second, tip); again != nil || err != nil {
			return again, err
		}
	}
	if second.Data, err = g.Snapshot(ctx, tip); err != nil {
		return nil, err
	}
	if len(first.Parents) > 1 {
		second.Parents = append(second.Parents, tip)
		second.AgainstSecond = true
	}
	return g.Write(ctx, second)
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
