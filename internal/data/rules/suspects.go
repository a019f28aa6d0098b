package rules

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// unvouched returns the commits that no curator made or chose to merge in, and that have not landed on main at home.
func (r Rules) unvouched(g *history.Graph, commits []*history.Commit, names nameCheck) (suspects []*history.Commit, err error) {
	if !r.Guarded() {
		return nil, nil
	}
	landed := map[chunk.Hash]bool{}
	chosen := map[chunk.Hash]bool{}
	for _, c := range slices.Backward(commits) {
		switch {
		case landed[c.Hash] || r.hasLanded(c, names):
			for _, h := range c.Parents {
				landed[h] = true
			}
		case chosen[c.Hash] || names.passed[c.Hash]:
		case !r.Trusts(c.Author) || c.WaitsForReview() && len(c.Holding().Rules) > 0:
			suspects = append(suspects, c)
		case c.IsChosen():
			brought, err := g.BroughtBy(c)
			if err != nil {
				return nil, err
			}
			for _, other := range brought {
				chosen[other.Hash] = true
			}
		}
	}
	return suspects, nil
}

// hasLanded reports whether a commit is a lander's merge into main at home. Where names are proved, its own word for
// that counts only if main has it.
func (r Rules) hasLanded(c *history.Commit, names nameCheck) bool {
	return c.LandedAtHome() && (!r.NamesProved || names.onMain[c.Hash])
}

// namesWritten returns the folded names of the tables and views that the authors of some commits changed in them.
func namesWritten(ctx context.Context, g *history.Graph, commits []*history.Commit) (map[string]bool, error) {
	names := map[string]bool{}
	for _, c := range commits {
		var err error
		switch {
		case len(c.Parents) < 2 || c.Holding() != nil: // a split's second parent only saves bytes
			err = addEdited(ctx, g, c, names)
		case !c.Resolutions.IsZero(): // a clean merge writes nothing
			err = addSettled(ctx, g, c, names)
		}
		if err != nil {
			return nil, err
		}
	}
	return names, nil
}

// addEdited adds the names of what differs between a commit and its first parent.
func addEdited(ctx context.Context, g *history.Graph, c *history.Commit, names map[string]bool) error {
	delta, err := deltaFromParent(ctx, g, c, 0)
	if err != nil {
		return err
	}
	for name := range differences(delta) {
		names[name] = true
	}
	return nil
}

// addSettled adds the names of what a merge had conflict rows in, and of what was edited while it was open. Such an
// edit leaves a row as no parent has it.
func addSettled(ctx context.Context, g *history.Graph, merge *history.Commit, names map[string]bool) error {
	for r, err := range record.Resolutions(g, merge) {
		if err != nil {
			return err
		}
		names[table.Fold(rowops.TextOf(r.Get("table_name")))] = true
	}
	var edited map[string]difference
	for i := range merge.Parents {
		delta, err := deltaFromParent(ctx, g, merge, i)
		if err != nil {
			return err
		}
		if i == 0 {
			edited = differences(delta)
		} else {
			edited = common(edited, differences(delta))
		}
	}
	for name, d := range edited {
		rows, err := table.CountChanges(ctx, d.rows)
		if err != nil {
			return err
		}
		names[name] = names[name] || d.inDefinition || rows.Total() > 0
	}
	return nil
}

// A difference is how one table or view differs between commits.
type difference struct {
	inDefinition bool
	rows         tree.Changes
}

// differences returns those of a delta, by folded name.
func differences(delta table.Delta) map[string]difference {
	all := map[string]difference{}
	for _, name := range delta.ChangedViews() {
		all[table.Fold(name)] = difference{inDefinition: true, rows: func(func(tree.Change, error) bool) {}}
	}
	for _, t := range delta.Tables {
		all[table.Fold(t.Layout().Name)] = difference{inDefinition: !table.SameSchema(t.From, t.To), rows: t.Rows}
	}
	return all
}

// common returns what differs in both of two ways.
func common(a, b map[string]difference) map[string]difference {
	both := map[string]difference{}
	for name, one := range a {
		if other, found := b[name]; found {
			both[name] = difference{inDefinition: one.inDefinition && other.inDefinition, rows: tree.Common(one.rows, other.rows)}
		}
	}
	return both
}

func deltaFromParent(ctx context.Context, g *history.Graph, c *history.Commit, n int) (table.Delta, error) {
	if len(c.Parents) == 0 {
		return g.Delta(ctx, nil, c)
	}
	parent, err := g.Load(c.Parents[n])
	if err != nil {
		return table.Delta{}, err
	}
	return g.Delta(ctx, parent, c)
}
