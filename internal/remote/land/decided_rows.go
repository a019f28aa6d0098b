package land

import (
	"context"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A place is a cell, a whole row if it has no column or, with no key either, the definition of a table or a view.
type place struct{ table, key, column string }

// decisions has the places that some answers are about.
type decisions map[place]bool

// editsBeyondDecisions reports whether some commits do more than answer conflict rows, and edit what those are about.
func editsBeyondDecisions(ctx context.Context, g *history.Graph, commits []*history.Commit) (bool, error) {
	decided, err := decidedIn(g, commits)
	covered := true
	for i := 0; i < len(commits) && covered && err == nil; i++ {
		switch c := commits[i]; len(c.Parents) {
		case 0:
		case 1:
			covered, err = decided.coverCommit(ctx, g, c)
		default:
			covered = !c.MayBeEditedMerge()
		}
	}
	return !covered, err
}

func decidedIn(g *history.Graph, commits []*history.Commit) (decisions, error) {
	decided := decisions{}
	for _, c := range commits {
		for r, err := range record.Resolutions(g, c) {
			if err != nil {
				return nil, err
			}
			name := table.Fold(rowops.TextOf(r.Values[record.TableColumn]))
			if len(r.Keys) == 0 && !r.IsOverRule() {
				decided[place{table: name}] = true
			}
			for _, key := range r.Keys {
				decided[place{name, string(key), table.Fold(rowops.TextOf(r.Get("column_name")))}] = true
			}
		}
	}
	return decided, nil
}

// coverCommit reports whether an ordinary commit changes only what was decided about.
func (d decisions) coverCommit(ctx context.Context, g *history.Graph, c *history.Commit) (bool, error) {
	delta, err := g.OwnDelta(ctx, c)
	if err != nil {
		return false, err
	}
	for _, view := range delta.ChangedViews() {
		if !d[place{table: table.Fold(view)}] {
			return false, nil
		}
	}
	for _, t := range delta.Tables {
		if !table.SameSchema(t.From, t.To) && !d[place{table: table.Fold(t.Layout().Name)}] {
			return false, nil
		}
		for change, err := range t.Rows {
			if err != nil {
				return false, err
			}
			if covered, err := d.coverChange(t.Layout(), change); !covered {
				return false, err
			}
		}
	}
	return true, nil
}

func (d decisions) coverChange(l *table.Layout, change tree.Change) (bool, error) {
	row := place{table: table.Fold(l.Name), key: string(change.Key)}
	if d[row] {
		return true, nil
	}
	was, now, err := rowops.NewChangeReader(l).Read(change, nil)
	if now == nil || err != nil {
		return false, err
	}
	for _, i := range rowops.CellColumns(l) {
		if rowops.Wrote(was, now, i) && !d[place{row.table, row.key, table.Fold(l.Columns[i].Name)}] {
			return false, nil
		}
	}
	return was != nil, nil
}
