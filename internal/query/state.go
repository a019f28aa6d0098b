package query

import (
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/table"
	"tabletrail/internal/query/scan"
	"tabletrail/internal/repo"
)

// A State is the database as a session has it between two statements. A statement that writes reads one State
// and changes a clone, which takes its place if all goes well. A savepoint is an earlier State.
type State struct {
	// Work is this state's own copy of the working set. Its Data is out of date until the state is saved: read Editor.
	// With a revision to read at, Head and Data are that commit's and no merge is open.
	Work *repo.Work
	// Editor holds the tables. It may be replaced, for instance by one with another catalog.
	Editor *table.Editor

	// past is set for a revision that is not built. Work.Data and Editor then have no rows: see whole.
	past scan.Lazy
	// added holds what the transaction has added to counts. It joins Work's facts when the state is saved.
	added counts.Recorder
	// inserts is emptied by whatever changes rows without a write.Writer.
	inserts repo.Inserts
	parts   map[string]Part
}

// A Part is what a virtual table adds to a State, such as the conflict rows of an open merge.
type Part interface {
	// Clone returns an independent copy of the part. It is called for every statement that writes.
	Clone() Part
	// EndStatement follows each statement that writes, to whichever table. An error undoes the statement.
	EndStatement(ctx context.Context, s *State) error
	// Save puts the part into s.Work before that is stored. s.Work.Data is up to date, and is stored as Save leaves it.
	Save(ctx context.Context, s *State) error
}

// partMakers makes each kind of Part, by name. A maker returns nil if the working set has no need of one.
func partMakers() map[string]func(context.Context, *State) (Part, error) {
	return map[string]func(context.Context, *State) (Part, error){
		mergePartName: newMergePart,
	}
}

func newState(ctx context.Context, work *repo.Work) (*State, error) {
	own := *work
	s := &State{Work: &own, Editor: work.Data.Edit(), inserts: work.ResumeInserts(), parts: map[string]Part{}}
	for name, makePart := range partMakers() {
		if part, err := makePart(ctx, s); err != nil {
			return nil, err
		} else if part != nil {
			s.parts[name] = part
		}
	}
	return s, nil
}

// Part returns the part with this name in partMakers, or nil.
func (s *State) Part(name string) Part { return s.parts[name] }

func (s *State) clone() *State {
	work := *s.Work
	clone := &State{Work: &work, Editor: s.Editor.Clone(), past: s.past, added: s.added.Clone(), inserts: s.inserts, parts: maps.Clone(s.parts)}
	for name, part := range s.parts {
		clone.parts[name] = part.Clone()
	}
	return clone
}

// eachPart calls one of Part's hooks on every part, in order of name.
func (s *State) eachPart(ctx context.Context, hook func(Part, context.Context, *State) error) error {
	for _, name := range slices.Sorted(maps.Keys(s.parts)) {
		if err := hook(s.parts[name], ctx, s); err != nil {
			return err
		}
	}
	return nil
}
