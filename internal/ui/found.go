package ui

import (
	"context"
	"fmt"
	"time"

	"tabletrail"
)

// briefCount is how long the rows of a search are counted when nobody has asked for that.
const briefCount = time.Second

// A tableSearch is a search of one table, as the page sends it.
type tableSearch struct {
	Table string
	tabletrail.Search
}

// countFound returns how many rows a search finds. Unless it is Patient, it returns -1 if that takes long.
func (s *Server) countFound(ctx context.Context, state *tabletrail.State, in struct {
	tableSearch
	Patient bool
}) (found int64, err error) {
	t, _, err := s.prepareSearch(ctx, state.Working(), in.Table, &in.Search)
	if err != nil {
		return 0, err
	}
	counting := ctx
	if !in.Patient {
		var cancel func()
		counting, cancel = context.WithTimeout(ctx, briefCount)
		defer cancel()
	}
	for _, err := range allRows(counting, t, in.Search) {
		if counting.Err() != nil {
			return -1, ctx.Err()
		}
		if err != nil {
			return 0, err
		}
		found++
	}
	return found, nil
}

// foundQuery returns the SQL that selects the rows which a search finds now, for an export.
func (s *Server) foundQuery(ctx context.Context, state *tabletrail.State, in tableSearch) (string, error) {
	t, _, err := s.prepareSearch(ctx, state.Working(), in.Table, &in.Search)
	if err != nil {
		return "", err
	}
	var ids []tabletrail.RowID
	for row, err := range allRows(ctx, t, in.Search) {
		if err != nil {
			return "", err
		}
		if len(ids) == copiedRows {
			return "", fmt.Errorf("over %d rows were found: narrow the search, or export the whole table", copiedRows)
		}
		ids = append(ids, row.ID)
	}
	return t.QueryFor(ids), nil
}
