package ui

import (
	"context"
	"slices"

	"tabletrail"
)

// namedRows is how many of a table's deleted rows the page names, and how many of its added ones.
const namedRows = 20

// fates are the rows that a change adds to one table, and those that it deletes. One that gets another key is neither.
type fates struct {
	Table   string   `json:"table"`
	Columns []column `json:"columns"`
	Added   int64    `json:"added"`
	Deleted int64    `json:"deleted"`
	// Coming and Going are the first few of each.
	Coming [][]cell `json:"coming"`
	Going  [][]cell `json:"going"`
}

// fatesIn returns those of a diff, given its summaries.
func fatesIn(ctx context.Context, diff *tabletrail.Diff, byKey []tabletrail.Summary) ([]fates, error) {
	if !slices.ContainsFunc(byKey, func(s tabletrail.Summary) bool { return s.Added+s.Deleted > 0 }) {
		return []fates{}, nil
	}
	diff = diff.WithoutMoves()
	summaries, err := diff.Summarize(ctx)
	all := make([]fates, len(summaries))
	for i := 0; i < len(all) && err == nil; i++ {
		s := summaries[i]
		all[i] = fates{Table: s.Table, Columns: columnsOf(diff.Tables[i].Schema.Columns), Added: s.Added, Deleted: s.Deleted}
		err = all[i].name(ctx, diff.Tables[i])
	}
	return all, err
}

// name sets Coming and Going.
func (f *fates) name(ctx context.Context, t *tabletrail.TableDiff) error {
	coming := int(min(f.Added, namedRows))
	going := int(min(f.Deleted, namedRows))
	for row, err := range t.Rows(ctx) {
		if err != nil || len(f.Coming) == coming && len(f.Going) == going {
			return err
		}
		if row.New != nil && len(f.Coming) < coming {
			f.Coming = append(f.Coming, clipAll(row.New, gridBytes))
		}
		if row.Old != nil && len(f.Going) < going {
			f.Going = append(f.Going, clipAll(row.Old, gridBytes))
		}
	}
	return nil
}
