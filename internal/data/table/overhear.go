package table

import (
	"context"
	"sync"

	"tabletrail/internal/storage/tree"
)

// A Listener hears the changes with which a later snapshot is built from its own. The indexes can then follow them
// without reading and sorting the commits' edits again.
type Listener struct {
	from Snapshot

	mu    sync.Mutex
	heard []heardTable
}

type heardTable struct {
	moves    tableMoves
	from, to tree.Tree
}

type listenerKey struct{}

// Listen returns a context for the build. The listener must be closed.
func (s Snapshot) Listen(ctx context.Context) (context.Context, *Listener) {
	l := &Listener{from: s}
	return context.WithValue(ctx, listenerKey{}, l), l
}

// Patch returns the table's rows with some changes, which the context's Listener hears if this is one of its tables.
func (t Table) Patch(ctx context.Context, changes tree.Changes) (tree.Tree, error) {
	l, listens := ctx.Value(listenerKey{}).(*Listener)
	if !listens || !l.has(t) || l.isFull() {
		return t.Rows.Patch(ctx, changes)
	}
	moves := l.from.Env.Indexes.newMoves(t.distinctIndexes())
	var missed error // which is no reason for the build to fail
	rows, err := t.Rows.Patch(ctx, func(yield func(tree.Change, error) bool) {
		for c, err := range changes {
			if err == nil && missed == nil {
				missed = moves.add(c)
			}
			if !yield(c, err) {
				return
			}
		}
	})
	if err != nil || missed != nil {
		moves.close()
		return rows, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.heard = append(l.heard, heardTable{moves, t.Rows, rows})
	return rows, nil
}

// has passes over an empty table, whose indexes are quicker to build anew.
func (l *Listener) has(t Table) bool {
	at := l.from.Catalog.Position(t.Name)
	return at >= 0 && l.from.At(at) == t && !t.Rows.Root().IsZero()
}

// A listener hears no further table once its sorts may hold this much memory, at about bytesPerMove for each move.
const listenerMemory, bytesPerMove = 4 * catchUpMemory, 128

func (l *Listener) isFull() bool {
	return l.sum(func(moves int64) int64 { return min(moves*bytesPerMove, catchUpMemory) }) >= listenerMemory
}

// Moves returns how many entries the indexes are to gain or lose.
func (l *Listener) Moves() int64 { return l.sum(func(moves int64) int64 { return moves }) }

func (l *Listener) sum(ofIndex func(moves int64) int64) (sum int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, heard := range l.heard {
		for _, m := range heard.moves {
			sum += ofIndex(m.count)
		}
	}
	return sum
}

// Follow takes the indexes along what was heard. It leaves alone one that is not near the listener's snapshot.
func (l *Listener) Follow(ctx context.Context) error {
	return Each(ctx, len(l.heard), func(ctx context.Context, i int) error {
		heard := l.heard[i]
		defer heard.moves.close()
		for _, m := range heard.moves {
			if err := m.finishFrom(ctx, heard.from, heard.to); err != nil {
				return err
			}
		}
		return nil
	})
}

func (m *entryMoves) finishFrom(ctx context.Context, from, to tree.Tree) error {
	m.index.mu.Lock()
	defer m.index.mu.Unlock()
	if ready, err := m.index.setOut(ctx, m.path, from, to); !ready || err != nil {
		return err
	}
	return m.finish(ctx, to)
}

// Close frees what was heard. The build must have ended.
func (l *Listener) Close() {
	for _, heard := range l.heard {
		heard.moves.close()
	}
}
