package merge

import (
	"context"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
)

// A rehearsal is a fork to which the merger's next source has been added.
type rehearsal struct {
	// next and editor are what the merger had then.
	next   *source
	editor *table.Editor
	fork   *Merger
}

// Rehearse is Add, but leaves m as it is. It returns the merged tables, which must not be changed, and the rows that were put
// in them. The tables are nil if it can't list those rows. Unless anything has clashed, a TryAdd of the same commit that
// follows at once costs nothing.
func (m *Merger) Rehearse(ctx context.Context, theirs *history.Commit) (*table.Editor, []table.Writes, error) {
	if _, err := m.InputFor(ctx, theirs); err != nil {
		return nil, nil, err
	}
	fork, start := m.Fork(), m.editor.Noting()
	fork.editor = start
	clashes, err := fork.TryAdd(ctx, theirs)
	if clashes > 0 && err == nil {
		_, err = fork.Add(ctx, theirs, "")
	} else if err == nil {
		m.rehearsed = rehearsal{next: m.next, editor: m.editor, fork: fork}
	}
	if err != nil {
		return nil, nil, err
	}
	writes, listed := fork.editor.WritesSince(start)
	if !listed {
		return nil, nil, nil
	}
	return fork.editor, writes, nil
}

// takeRehearsed adds a commit, if that has been rehearsed and nothing has happened to m since.
func (m *Merger) takeRehearsed(theirs *history.Commit) bool {
	r := m.rehearsed
	m.rehearsed = rehearsal{}
	if r.fork == nil || r.next != m.next || r.editor != m.editor || r.next.theirs.Commit.Hash != theirs.Hash {
		return false
	}
	*m = *r.fork
	return true
}
