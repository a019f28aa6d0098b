package split

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
)

// DropsValues reports whether a merge lacks a table or a column in which some work wrote. A row that was edited while the
// merge was open doesn't count, since that is how its value is converted.
func DropsValues(ctx context.Context, g *history.Graph, merge *history.Commit, work table.Delta) (bool, error) {
	edits, _, err := rules.Reopen(ctx, g, merge)
	if err != nil {
		return false, err
	}
	for _, t := range work.Tables {
		if t.To == nil {
			continue
		}
		left := history.RefTo(t.To).In(edits.To)
		if left == nil {
			return true, nil
		}
		if drops, err := dropsValuesIn(t, left, edits); drops || err != nil {
			return drops, err
		}
	}
	return false, nil
}

func dropsValuesIn(work table.TableDelta, left *table.Layout, edits table.Delta) (bool, error) {
	columns := table.MatchColumns(left, work.To)
	if !slices.Contains(columns, -1) {
		return false, nil
	}
	lost := map[string]bool{}
	reader := rowops.NewChangeReader(work.To)
	for change, err := range work.Rows {
		was, now, err := reader.Read(change, err)
		if err != nil {
			return false, err
		}
		for i, at := range columns {
			if at < 0 && now != nil && changesCell(was, now, i) {
				lost[string(change.Key)] = true
			}
		}
	}
	if at := slices.IndexFunc(edits.Tables, func(t table.TableDelta) bool { return t.Layout().ID == left.ID }); at >= 0 {
		for change, err := range edits.Tables[at].Rows {
			if err != nil {
				return false, err
			}
			delete(lost, string(change.Key))
		}
	}
	return len(lost) > 0, nil
}
