package land

import (
	"context"
	"maps"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
)

// A place is a row or, with no key, the definition of a table or a view.
type place struct{ table, key string }

// editsBeyondDecisions reports whether some commits change a place that none of them has decided about.
func editsBeyondDecisions(ctx context.Context, g *history.Graph, commits []*history.Commit) (bool, error) {
	decided, whole, err := decidedIn(g, commits)
	if err != nil {
		return false, err
	}
	for _, c := range commits {
		edited, err := editedIn(ctx, g, c)
		if err != nil {
			return false, err
		}
		for p := range edited {
			if !decided[p] && !whole[p.table] {
				return true, nil
			}
		}
	}
	return false, nil
}

// decidedIn returns the rows that some commits' answers are about, and the tables of those that are about no one row.
func decidedIn(g *history.Graph, commits []*history.Commit) (rows map[place]bool, whole map[string]bool, err error) {
	rows = map[place]bool{}
	whole = map[string]bool{}
	for _, c := range commits {
		for r, err := range record.Resolutions(g, c) {
			if err != nil {
				return nil, nil, err
			}
			name := table.Fold(rowops.TextOf(r.Values[record.TableColumn]))
			if len(r.Keys) == 0 && !r.IsOverRule() {
				whole[name] = true
			}
			for _, key := range r.Keys {
				rows[place{name, string(key)}] = true
			}
		}
	}
	return rows, whole, nil
}

// editedIn returns the places that a commit changes. A merge changes those that it has neither as its parents' merge
// gives them, nor as its first parent has them.
func editedIn(ctx context.Context, g *history.Graph, c *history.Commit) (map[place]bool, error) {
	if len(c.Parents) == 0 {
		return nil, nil
	}
	parent, err := g.Load(c.FirstParent())
	if err != nil {
		return nil, err
	}
	delta, err := g.Delta(ctx, parent, c)
	if err != nil {
		return nil, err
	}
	changed, err := placesIn(delta)
	if len(c.Parents) == 1 || err != nil {
		return changed, err
	}
	if delta, _, err = rules.Reopen(ctx, g, c); err != nil {
		return nil, err
	}
	edited, err := placesIn(delta)
	maps.DeleteFunc(edited, func(p place, _ bool) bool { return !changed[p] })
	return edited, err
}

func placesIn(delta table.Delta) (map[place]bool, error) {
	places := map[place]bool{}
	for _, view := range delta.ChangedViews() {
		places[place{table: table.Fold(view)}] = true
	}
	for _, t := range delta.Tables {
		name := table.Fold(t.Layout().Name)
		if !table.SameSchema(t.From, t.To) {
			places[place{table: name}] = true
		}
		for change, err := range t.Rows {
			if err != nil {
				return nil, err
			}
			places[place{name, string(change.Key)}] = true
		}
	}
	return places, nil
}
