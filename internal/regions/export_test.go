package regions

import (
	"context"
	"testing"

	"tabletrail/internal/data/history"
)

// Meddle has a function make the fields that stand for the additions in somebody's commits, on their way up. It lasts for
// one test, which must not be parallel.
func Meddle(t *testing.T, author string, fields func() (history.Fields, error)) {
	was := fieldWays[history.TagAdded]
	t.Cleanup(func() { fieldWays[history.TagAdded] = was })
	fieldWays[history.TagAdded] = ways{down: was.down, up: func(ctx context.Context, p *passage, f history.Field) (history.Fields, error) {
		if p.commit.Author == author {
			return fields()
		}
		return was.up(ctx, p, f)
	}}
}

// These are for tests of the limits, and of the pace.
var (
	Within    = within
	Looks     = looks
	FairShare = fairShare
)
