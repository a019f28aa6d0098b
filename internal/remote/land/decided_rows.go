package land

import (
	"context"
	"maps"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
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
	changed, err := changedSince(ctx, g, c.FirstParent(), c)
	if len(c.Parents) == 1 || err != nil {
		return changed, err
	}
	delta, _, err := rules.Reopen(ctx, g, c)
	if err != nil {
		return nil, err
	}
	edited, err := placesIn(delta)
	if err != nil {
		return nil, err
	}
	restored, err := restoredIn(ctx, g, c, delta)
	maps.DeleteFunc(edited, func(p place, _ bool) bool { return !changed[p] || restored[p] })
	return edited, err
}

// restoredIn returns the rows that a merge's answers about references may have brought back: those that its edits add,
// just as a branch that it merged has them.
func restoredIn(ctx context.Context, g *history.Graph, c *history.Commit, edits table.Delta) (map[place]bool, error) {
	if answers, err := answersReference(g, c); !answers {
		return nil, err
	}
	added, err := addedIn(edits)
	if len(added) == 0 || err != nil {
		return nil, err
	}
	restored := map[place]bool{}
	for _, hash := range c.Parents[1:] {
		differs, err := changedSince(ctx, g, hash, c)
		if err != nil {
			return nil, err
		}
		for _, p := range added {
			restored[p] = restored[p] || !differs[p]
		}
	}
	return restored, nil
}

func answersReference(g *history.Graph, c *history.Commit) (bool, error) {
	for r, err := range record.Resolutions(g, c) {
		if err != nil || rowops.TextOf(r.Values[record.KindColumn]) == record.ForeignKey.String() {
			return err == nil, err
		}
	}
	return false, nil
}

func addedIn(delta table.Delta) (added []place, err error) {
	for _, t := range delta.Tables {
		for change, err := range t.Rows {
			if err != nil {
				return nil, err
			}
			if change.Old == nil {
				added = append(added, place{table.Fold(t.Layout().Name), string(change.Key)})
			}
		}
	}
	return added, nil
}

// changedSince returns the places in which a commit differs from one of its parents.
func changedSince(ctx context.Context, g *history.Graph, parent chunk.Hash, c *history.Commit) (map[place]bool, error) {
	from, err := g.Load(parent)
	if err != nil {
		return nil, err
	}
	delta, err := g.Delta(ctx, from, c)
	if err != nil {
		return nil, err
	}
	return placesIn(delta)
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
