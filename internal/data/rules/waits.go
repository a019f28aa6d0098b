package rules

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
)

// RecordedWaits returns a Breach of Regions for what the work in some commits says must wait, as far as their change
// still has that. It holds whoever made them, and whether or not a curator is named.
func RecordedWaits(ctx context.Context, g *history.Graph, commits []*history.Commit, change func() (table.Delta, error)) (breaches []Breach, err error) {
	waits, err := WaitsIn(g, commits)
	if len(waits) == 0 {
		return nil, err
	}
	delta, err := change()
	for i := 0; i < len(waits) && err == nil; i++ {
		var own []Breach
		own, err = breachesOfWait(ctx, waits[i], delta)
		breaches = Union(breaches, own...)
	}
	return breaches, err
}

// WaitsIn returns those that the work in some commits records.
func WaitsIn(g *history.Graph, commits []*history.Commit) ([]history.Wait, error) {
	work, err := g.WorkIn(commits)
	if err != nil {
		return nil, err
	}
	var fields history.Fields
	for _, c := range work {
		fields = append(fields, c.Fields.Tagged(history.TagMustWait)...)
	}
	return fields.Waits()
}

func breachesOfWait(ctx context.Context, w history.Wait, delta table.Delta) (breaches []Breach, err error) {
	for i, b := range Changes(delta) { // tables come first, in their order
		applies := w.Table == ""
		if i < len(delta.Tables) {
			if applies, b.Keys, err = waitIn(ctx, w, delta.Tables[i]); err != nil {
				return nil, err
			}
		}
		if applies {
			b.Rule = Regions
			b.Reason = w.Reason
			breaches = append(breaches, b)
		}
	}
	return breaches, nil
}

// waitIn reports whether a wait holds any of a table's changes, and returns their keys unless it holds all.
func waitIn(ctx context.Context, w history.Wait, t table.TableDelta) (applies bool, keys []string, err error) {
	redefined := !table.SameSchema(t.From, t.To)
	switch {
	case w.Table != "" && w.Table != t.Layout().ID:
		return false, nil, nil
	case w.Definitions || redefined:
		return redefined, nil, nil
	case len(w.Keys) == 0:
		return !comesToNothing(t), nil, nil
	}
	for c, err := range t.Rows {
		if err != nil {
			return false, nil, err
		}
		if _, listed := slices.BinarySearch(w.Keys, string(c.Key)); listed {
			keys = append(keys, string(c.Key))
		}
	}
	return len(keys) > 0, keys, ctx.Err()
}
