package ui

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"tabletrail"
)

// longestPage is the most rows that one call of Find gives.
const longestPage = 1000

var errTooMuchToCopy = fmt.Errorf("nothing was copied, since that is over %d rows or %d MB. Export takes a table of any size", copiedRows, copiedBytes>>20)

type copiedRow struct {
	Key   []byte `json:"key"`
	Cells []cell `json:"cells"`
}

// wholeRows returns every row of a search, with all of each value in the columns from Left to Right.
func (s *Server) wholeRows(ctx context.Context, state *tabletrail.State, in struct {
	Table       string
	Left, Right int
	tabletrail.Search
}) ([]copiedRow, error) {
	t, _, err := s.prepareSearch(ctx, state.Working(), in.Table, &in.Search)
	if err != nil {
		return nil, err
	}
	if in.Left < 0 || in.Left > in.Right || in.Right >= len(t.Columns) {
		return nil, fmt.Errorf("the table's columns have changed, so %w", tabletrail.ErrStale)
	}
	copied := []copiedRow{}
	size := 0
	for row, err := range allRows(ctx, t, in.Search) {
		if err != nil {
			return nil, err
		}
		values := row.Values[in.Left : in.Right+1]
		for _, v := range values {
			size += len(v.Text())
		}
		if len(copied) == copiedRows || size > copiedBytes {
			return nil, errTooMuchToCopy
		}
		copied = append(copied, copiedRow{row.ID, clipAll(values, copiedBytes)})
	}
	return copied, nil
}

// allRows yields every row of a search, from its From on, or backwards from there. An error ends the sequence.
func allRows(ctx context.Context, t *tabletrail.Table, search tabletrail.Search) iter.Seq2[*tabletrail.Row, error] {
	search.Limit = longestPage
	return func(yield func(*tabletrail.Row, error) bool) {
		for {
			page, err := t.Find(ctx, search, searchTime)
			if err != nil {
				yield(nil, err)
				return
			}
			var rows []*tabletrail.Row
			rows, search.From = onward(page, search.Back)
			for _, row := range rows {
				if !yield(row, nil) {
					return
				}
			}
			if search.From == nil {
				return
			}
		}
	}
}

// onward returns a longest page's rows in the order of reading, and where to go on from, if anywhere.
func onward(page *tabletrail.Page, back bool) (rows []*tabletrail.Row, from []byte) {
	rows = page.Rows
	if back {
		slices.Reverse(rows)
	}
	last := len(rows) - 1
	switch {
	case len(rows) < longestPage:
		return rows, page.Resume
	case back:
		return rows, rows[last].Cursor
	default:
		return rows[:last], rows[last].Cursor // the next page starts with that row
	}
}
