package merging

import (
	"context"
	"runtime"
	"sync"

	"tabletrail/internal/base/async"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
)

// A scout has spare cores read the leaves that the next backlogs will change, so that their merges find them cached. It
// decides nothing: whatever goes wrong, the merge meets it too.
type scout struct {
	// next is the position of the first work that it has not begun on.
	next    int
	running sync.WaitGroup
}

// readAhead is called before a batch is given the work at a position, of so many. tipAt may return nil.
func (s *scout) readAhead(ctx context.Context, l *lane, at, count int, tipAt func(int) *history.Commit) {
	if l == nil || l.head == nil || !l.graph.Built(l.head) {
		return
	}
	spare := min(runtime.GOMAXPROCS(0)-2, 3)
	for s.next = max(s.next, at+1); s.next < min(at+1+spare, count); s.next++ {
		tip := tipAt(s.next)
		if tip == nil {
			continue
		}
		if commits, isSmall, _ := l.held.MissingUpTo(history.Bulk, tip); isSmall {
			g, head := l.graph, l.head
			s.running.Go(func() { _ = async.Guard(func() error { return lookUpAll(ctx, g, head, commits) }) })
		}
	}
}

func lookUpAll(ctx context.Context, g *history.Graph, head *history.Commit, commits []*history.Commit) error {
	data, err := g.Snapshot(ctx, head)
	for _, c := range commits {
		for i := 0; err == nil && i < len(data.Catalog.Tables); i++ {
			err = lookUp(g, data.At(i), c)
		}
	}
	return err
}

// lookUp reads the rows of a table that a commit has edited.
func lookUp(g *history.Graph, t table.Table, c *history.Commit) error {
	edits, stored, err := g.StoredEdits(c, t.Layout)
	if !stored || err != nil {
		return err
	}
	rows := t.Rows.Edit().Finder()
	for edit, err := range edits {
		if err == nil {
			_, _, err = rows.Get(edit.Key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
