package regions

import (
	"context"
	"sync"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/moves"
	"tabletrail/internal/data/table"
)

// A shiftLog knows under which keys the whole's commits may have ended a row. It reads each commit once, and only as far
// back as it is asked. It is safe for concurrent use.
type shiftLog struct {
	mu   sync.Mutex
	log  *moves.Log
	head *history.Commit
}

// shiftsUpTo returns the log for a head. It is an earlier version's, if the head follows that and has the same definitions.
func shiftsUpTo(g *history.Graph, head *history.Commit, earlier *whole) (_ *shiftLog, err error) {
	follows := false
	if earlier != nil && earlier.head.Catalog == head.Catalog {
		follows, err = g.IsAncestor(earlier.head, head)
	}
	if !follows {
		return &shiftLog{log: moves.NewLog(g), head: head}, err
	}
	s := earlier.shifts
	s.mu.Lock()
	defer s.mu.Unlock()
	gained, err := g.Ancestry(s.head).MissingOf(moves.Logged(), head)
	if err == nil {
		s.log.Add(gained)
		s.head = head
	}
	return s, err
}

// A keyTest reports whether a key is known to have had no row. It is for one goroutine.
type keyTest func(ctx context.Context, key []byte) (bool, error)

// freeAt returns the test for a table in one of the head's ancestors, which it doesn't build: the head lacks the key, and
// nothing in between has shifted it.
func (w *whole) freeAt(g *history.Graph, old *history.Commit, then *table.Layout) (keyTest, error) {
	l := history.RefTo(then).In(w.data.Catalog)
	if l == nil || l.KeySpace() != then.KeySpace() {
		return func(context.Context, []byte) (bool, error) { return false, nil }, nil
	}
	s, behind := w.shifts, g.Ancestry(old)
	rows := w.data.At(w.data.Catalog.Position(l.Name)).Rows.Edit().Finder()
	mayShift := moves.Past{Log: s.log, Has: func(c *history.Commit) (bool, error) {
		isOld, err := behind.Contains(c)
		return !isOld, err
	}}.Shifter(l)
	s.mu.Lock()
	defer s.mu.Unlock()
	return func(ctx context.Context, key []byte) (bool, error) {
		if _, has, err := rows.Get(key); has || err != nil {
			return false, err
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		may, err := mayShift(ctx, key)
		return !may && err == nil, err
	}, s.log.Reach(old, func() []*history.Commit { return []*history.Commit{s.head} })
}
