package merge

import (
	"context"

	"tabletrail/internal/data/merge/definitions"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A tablePlan is what becomes of one table's definition, and what merging its rows has done so far.
type tablePlan struct {
	*definitions.Table

	// written are the changes that taking in their rows made, unless rewritten says that they are incomplete.
	written   []tree.Change
	rewritten bool

	// trails are the sides' moves, once they are needed. groups is nil unless there are some.
	trails [3]*moveTrail
	groups *moveGroups
	// deferred are the moved rows that clash, and waiting those whose new key is taken.
	deferred []rowVersions
	waiting  []pendingRow
	// mergedKeys has, by a side's key, the merged key of each row in a group or that followed its parent.
	mergedKeys [3]map[string][]byte
	// keyChanges are the changes that the merge made to our keys.
	keyChanges []table.KeyChange
}

// definitions returns what a merge of the definitions goes by.
func (s *step) definitions() definitions.Input {
	return definitions.Input{
		Env:       s.graph.Env,
		Catalogs:  s.catalogs,
		Unknown:   s.base.Unknown,
		Earlier:   s.conflicts,
		Source:    len(s.sources),
		Rekeyed:   s.rekeyed,
		Unmatched: s.unmatched,
		Changes:   s.changesOf,
		Rows:      s.treeOf,
		MayChange: func(t *definitions.Table) bool {
			return len(s.moves[Theirs]) > 0 || s.mayStrandChildren(&tablePlan{Table: t})
		},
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
