package merge

import (
	"context"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
)

// AddNoting is Add for a source without a name. It also returns the rows that it has put in the tables, or nil if it can't list them.
func (m *Merger) AddNoting(ctx context.Context, theirs *history.Commit) (clashes int, _ *table.Noted, err error) {
	return m.addNoting(ctx, theirs, false)
}

func (m *Merger) addNoting(ctx context.Context, theirs *history.Commit, trying bool) (int, *table.Noted, error) {
	start := m.editor.Noting()
	m.editor = start
	clashes, err := m.add(ctx, theirs, "", trying)
	return clashes, m.editor.NotedSince(start), err
}

// A rehearsal is a fork on which the merger's next source has been tried.
type rehearsal struct {
	// next and editor are what the merger had then.
	next    *source
	editor  *table.Editor
	fork    *Merger
	clashes int
}

// Rehearse is TryAdd, but leaves m as it is, and returns the rows as AddNoting does. A TryAdd of the same commit that follows
// at once costs nothing.
func (m *Merger) Rehearse(ctx context.Context, theirs *history.Commit) (clashes int, noted *table.Noted, err error) {
	if _, err := m.InputFor(ctx, theirs); err != nil {
		return 0, nil, err
	}
	fork := m.Fork()
	if clashes, noted, err = fork.addNoting(ctx, theirs, true); err == nil {
		m.rehearsed = rehearsal{next: m.next, editor: m.editor, fork: fork, clashes: clashes}
	}
	return clashes, noted, err
}

// takeRehearsed is TryAdd, if that has been rehearsed and nothing has happened to m since.
func (m *Merger) takeRehearsed(theirs *history.Commit) (clashes int, ok bool) {
	r := m.rehearsed
	m.rehearsed = rehearsal{}
	if r.fork == nil || r.next != m.next || r.editor != m.editor || r.next.theirs.Commit.Hash != theirs.Hash {
		return 0, false
	}
	if r.clashes == 0 {
		*m = *r.fork
	}
	return r.clashes, true
}
