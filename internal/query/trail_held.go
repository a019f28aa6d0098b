package query

import (
	"context"
	"time"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/repo"
	"tabletrail/internal/repo/inspect"
)

// heldTable provides trail_held: the rows that wait for review, as of the last fetch from origin, once for each author.
func heldTable(name string, _ *table.Catalog) *Virtual {
	if name != "trail_held" {
		return nil
	}
	since := VirtualColumn{Name: "since", Type: value.Type{Kind: value.KindTimestamp}}
	return listing(append(untyped("table_name row_key author held shared reason branch"), since), waitingRows)
}

func waitingRows(ctx context.Context, s *State, _ []value.Value, emit emitter) error {
	reviews, err := inspect.Reviews(s.Work, repo.Survey)
	if err != nil {
		return err
	}
	for row, err := range inspect.HeldRows(ctx, s.Work.Repo.Graph, reviews, "") {
		if err != nil {
			return err
		}
		for _, author := range row.Authors() {
			if err := emit(heldValues(row, author)...); err != nil {
				return err
			}
		}
	}
	return nil
}

func heldValues(row inspect.HeldRow, author string) (values []value.Value) {
	for _, text := range [...]string{row.Name, row.RowKey, author, row.Held, row.Shared, row.Reason, row.Branch, row.Since.Format(time.DateTime)} {
		values = append(values, value.Value{})
		if text != "" {
			values[len(values)-1] = value.Text(text)
		}
	}
	return values
}
