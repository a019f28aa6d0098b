package merge

import (
	"context"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/merge/dispute"
)

// A memory holds what merges have read of history and worked out from it, none of which depends on what is ours. Mergers
// that share one must not be used at once.
type memory struct {
	graph *history.Graph
	// finder works out bases.
	finder   *bases.Finder
	book     *counts.Book
	disputes *dispute.Memory
	// lastReversal is nil until a merge has been made in the other direction.
	lastReversal *reversal
	// trustsEdits is set by TrustEdits.
	trustsEdits bool
}

func newMemory(g *history.Graph) *memory {
	mem := &memory{graph: g, book: counts.NewBook(g), disputes: &dispute.Memory{}}
	mem.finder = bases.NewFinder(g, func(ctx context.Context, first *history.Commit) (bases.Merge, error) {
		m, err := mem.Start(ctx, first)
		if err != nil {
			return nil, err
		}
		m.joining = true
		return m, nil
	})
	return mem
}

// Start begins another merge, into any commit, that need not read again what this one has.
func (mem *memory) Start(ctx context.Context, ours *history.Commit) (*Merger, error) {
	m, err := mem.startFrom(ctx, Version{Commit: ours})
	if err == nil {
		m.known.Add(ours)
	}
	return m, err
}
