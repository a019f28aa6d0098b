package standing

import (
	"cmp"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// WithdrawnBy returns the commits whose work in a row a commit took out of review, as a revert on a review branch does.
func WithdrawnBy(g *history.Graph, c *history.Commit, l *table.Layout, key []byte) ([]chunk.Hash, error) {
	if c.Reverted().IsZero() {
		return nil, nil
	}
	review, err := g.Load(c.Parents[0])
	if err != nil || !review.WaitsForReview() {
		return nil, err
	}
	catalog, err := g.Catalog(review)
	if err != nil {
		return nil, err
	}
	name := cmp.Or(history.RefTo(l).In(catalog), l).Name
	if held, err := record.IsHeld(g.Env.Trees.Open(review.Holding().Reasons), name, key); !held {
		return nil, err
	}
	undone, err := g.Load(c.Reverted())
	if err != nil {
		return nil, err
	}
	work, err := g.BroughtBy(undone)
	withdrawn := []chunk.Hash{undone.Hash}
	for _, brought := range work {
		withdrawn = append(withdrawn, brought.Hash)
	}
	return withdrawn, err
}
