package merge

import (
	"context"
	"tabletrail/internal/history"
	"tabletrail/internal/table"
)

// Open is a merge with conflict rows.
type Open struct{ n int }

// Count returns the number of conflict rows.
func (o *Open) Count() int { return o.n }
func (m *Merger) open(context.Context, table.Snapshot, []*history.Commit) (*Open, error) {
	return &Open{m.conflicts.count}, nil
}
