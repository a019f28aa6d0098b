package merge

import (
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/merge/definitions"
	"tabletrail/internal/data/merge/moves"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A tablePlan is what becomes of one table's definition, and what merging its rows has done so far.
type tablePlan struct {
	*definitions.Table

	// written are the changes that taking in their rows made, unless rewritten says that they are incomplete.
	written      []tree.Change
	writtenBytes int
	rewritten    bool

	// contested says that both sides changed a row.
	contested bool
	// moves is what package moves knows of the table.
	moves *moves.Table
}

// definitions returns what a merge of the definitions goes by.
func (s *step) definitions() definitions.Input {
	return definitions.Input{
		Env:            s.graph.Env,
		Catalogs:       s.catalogs,
		Unknown:        s.base.Unknown,
		Earlier:        s.conflicts,
		Rekeyed:        slices.Collect(maps.Keys(s.rekeyed)),
		MayHaveCounted: s.mayHaveCounted,
		Moves:          s.movesOf,
		Unmatched:      s.unmatched,
		Changes:        s.changesOf,
		Rows:           s.treeOf,
		MayChange:      func(*definitions.Table) bool { return !s.routes[Theirs].IsEmpty() },
	}
}

// plan merges the catalogs. It fills in s.plans with the tables that remain, and returns the views.
func (s *step) plan(ctx context.Context) ([]table.View, error) {
	plan, err := definitions.Merge(ctx, s.definitions())
	if err != nil {
		return nil, err
	}
	for _, t := range plan.Tables {
		s.plans = append(s.plans, &tablePlan{Table: t})
	}
	for _, c := range plan.Conflicts {
		if err := s.clash(c); err != nil {
			return nil, err
		}
	}
	return plan.Views, nil
}
