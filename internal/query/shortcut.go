package query

import (
	"cmp"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/lite"
	"tabletrail/internal/query/preagg"
	"tabletrail/internal/query/scan"
)

// A result is the rows of a query. A value lasts until the next Step.
type result interface {
	Step() bool
	Column(i int) value.Value
	Err() error
}

// streamed is the result that SQLite works out as it is read.
type streamed struct{ *sqlite3.Stmt }

func (s streamed) Column(i int) value.Value { return lite.Column(s.Stmt, i) }

// stats counts the shortcuts that a session's queries took.
type stats struct {
	scan.Stats
	Counted  int64 // tables that were asked for the number of their rows
	Restated int64 // queries that read summaries
	Redone   int64 // queries whose summaries left a doubt, and that SQLite then answered
}

// run returns the rows of a prepared query, by a shortcut if there is one.
func (e *engine) run(stmt *sqlite3.Stmt, params []value.Value) (result, error) {
	if !sqltext.First(stmt.SQL()).Is("SELECT", "WITH") || len(e.views) == 0 && !preagg.Promising(stmt.SQL()) {
		return streamed{stmt}, nil
	}
	faster, plan, err := e.restate(stmt, params, true)
	if err == nil && plan.Patience > 0 {
		var rows result
		if rows, err = e.impatiently(stmt, params, plan.Patience); rows != nil {
			return rows, err
		}
	}
	if err != nil {
		return nil, err
	}
	if plan.Summaries || plan.Rollups {
		e.session.stats.Restated++
	}
	if plan.Sums {
		return e.tentatively(faster, streamed{stmt})
	}
	return faster, nil
}

// restate returns a query with the same rows, which is stmt itself if there is no shortcut.
func (e *engine) restate(stmt *sqlite3.Stmt, params []value.Value, mayRollUp bool) (streamed, preagg.Plan, error) {
	plan, err := preagg.Restate(stmt.SQL(), schema{e}, mayRollUp)
	if err != nil || plan.SQL == "" {
		return streamed{stmt}, preagg.Plan{}, err
	}
	faster, err := e.prepareAsIs(plan.SQL, params)
	if err != nil || (plan.Summaries || plan.Rollups) && !e.scansOnce(plan.SQL, params) {
		return streamed{stmt}, preagg.Plan{}, nil // as when the summary has more columns than SQLite allows
	}
	return streamed{faster}, plan, nil
}

// impatiently returns a query's rows if SQLite's own joins find them by visiting so many entries, and otherwise nil.
func (e *engine) impatiently(stmt *sqlite3.Stmt, params []value.Value, entries int64) (result, error) {
	joined, _, err := e.restate(stmt, params, false)
	if err != nil {
		return nil, err
	}
	e.tables.SetPatience(entries)
	rows, complete := hold(joined)
	_ = joined.Reset() // the next plan meets again any error that is the query's own
	e.tables.SetPatience(0)
	if complete {
		return rows, nil
	}
	return nil, cmp.Or(e.tables.Err(), e.ctx.Err())
}

// scansOnce reports whether SQLite's plan for a query is free of what a summary can't take: a scan for each side of
// an OR, with the rows whose keys it has seen before dropped.
func (e *engine) scansOnce(sql string, params []value.Value) bool {
	const detail = 3
	plan, err := e.prepareAsIs("EXPLAIN QUERY PLAN "+sql, params)
	for err == nil && plan.Step() {
		if plan.ColumnText(detail) == "MULTI-INDEX OR" {
			return false
		}
	}
	return err == nil && plan.Err() == nil
}

// countRows is preagg.CountFunction.
func (e *engine) countRows(ctx sqlite3.Context, args ...sqlite3.Value) {
	e.session.stats.Counted++
	count, err := e.tables.Count(args[0].Text())
	if err != nil {
		ctx.ResultError(err)
		return
	}
	ctx.ResultInt64(count)
}
