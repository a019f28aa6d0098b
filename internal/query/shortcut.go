package query

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/query/fold"
	"tabletrail/internal/query/scan"
	"tabletrail/internal/sqltext"
	"tabletrail/internal/table"
	"tabletrail/internal/value"
)

// shortcut returns a statement with the same rows as stmt, which is compiled from sql, but that is faster if it can be.
func (e *engine) shortcut(stmt *sqlite3.Stmt, sql string, params []value.Value) (*sqlite3.Stmt, error) {
	if !sqltext.First(sql).Is("SELECT", "WITH") {
		return stmt, nil
	}
	tokens := sqltext.Tokens(sql)
	if e.shadows(tokens) {
		return stmt, nil
	}
	edits, err := e.counts(sql, tokens)
	folding := err == nil && len(edits) == 0
	if folding {
		if views := fold.InlineViews(tokens, e.catalog); views != nil {
			sql = sqltext.Splice(sql, views)
			tokens = sqltext.Tokens(sql)
		}
		for _, q := range fold.Find(sql, tokens, e.catalog) {
			more, failure := e.summarized(q)
			edits, err = append(edits, more...), cmp.Or(err, failure)
		}
	}
	if err != nil || len(edits) == 0 {
		return stmt, err
	}
	sql = sqltext.Splice(sql, edits)
	if faster, err := e.prepare(sql, params); err == nil && (!folding || e.scansOnce(sql, params)) {
		return faster, nil
	}
	return stmt, nil // as when an ORDER BY repeats what was replaced
}

// scansOnce reports whether SQLite's plan for a query is free of what a summary can't take: a scan for each side of
// an OR, with the rows whose keys it has seen before dropped.
func (e *engine) scansOnce(sql string, params []value.Value) bool {
	const detail = 3
	plan, err := e.prepare("EXPLAIN QUERY PLAN "+sql, params)
	for err == nil && plan.Step() {
		if plan.ColumnText(detail) == "MULTI-INDEX OR" {
			return false
		}
	}
	return err == nil && plan.Err() == nil
}

// shadows reports whether a WITH clause may be using the name of a table for something else.
func (e *engine) shadows(tokens []sqltext.Token) bool {
	for i := 1; i+2 < len(tokens); i++ {
		defined := tokens[i+1].Is("(") || tokens[i+1].Is("AS") && tokens[i+2].Is("(", "NOT", "MATERIALIZED")
		if defined && tokens[i-1].Is("WITH", "RECURSIVE", ",") && e.catalog.Table(tokens[i].Unquoted()) != nil {
			return true
		}
	}
	return false
}

// counts returns edits that put a number, which the root of the table's tree has, for each SELECT count(*) FROM table.
func (e *engine) counts(sql string, tokens []sqltext.Token) (edits []sqltext.Edit, err error) {
	for i, t := range tokens {
		if !t.Is("SELECT") {
			continue
		}
		r := sqltext.NewReader(sql, tokens[i+1:])
		if !r.Accept("count", "(", "*", ")") {
			continue
		}
		alias := sql[tokens[i+1].Pos:tokens[i+4].End()]
		if r.Accept("AS") || r.Peek(1).Is("FROM") && r.Peek(0).Kind == sqltext.Quoted {
			alias = r.Name()
		}
		r.Expect("FROM")
		name := r.Next()
		if !name.IsName() || r.More() && !r.Peek(0).Is(")", "UNION") || e.catalog.Table(name.Unquoted()) == nil {
			continue
		}
		rows, err := e.state.Editor.Table(name.Unquoted())
		if err != nil {
			return nil, err
		}
		count, err := rows.Count()
		if err != nil {
			return nil, err
		}
		edits = append(edits, sqltext.Edit{From: t.End(), To: name.End(), Text: " " + strconv.FormatInt(count, 10) + " AS " + sqltext.Quote(alias)})
	}
	return edits, nil
}

// summarized returns the edits that make an aggregate query read a summary of its largest table, or none.
func (e *engine) summarized(q *fold.Query) ([]sqltext.Edit, error) {
	var sizes []int64
	for _, l := range q.Candidates() {
		size, err := e.host.Size(l)
		if err != nil {
			return nil, err
		}
		sizes = append(sizes, size)
	}
	largest := slices.Index(sizes, slices.Max(sizes))
	if sizes[largest] < scan.SummaryRows {
		return nil, nil
	}
	l := q.Candidates()[largest]
	return q.Restate(largest, func(summary scan.Summary) (string, error) {
		name := table.Fold(fmt.Sprintf("trail_summary %x %v", l.ID, summary))
		if _, known := e.looked[name]; known {
			return name, nil
		}
		e.looked[name] = nil
		return name, e.host.RegisterSummary(e.conn, name, l, summary)
	})
}
