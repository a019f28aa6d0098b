package query

import (
	"fmt"
	"slices"

	"tabletrail/internal/query/lite"
	"tabletrail/internal/query/scan"
	"tabletrail/internal/sqltext"
	"tabletrail/internal/table"
	"tabletrail/internal/value"
)

// An aggregation is a query on one table, being restated as one on a scan.Summary of it:
//
//	SELECT gear, count(*), avg(depth) FROM samples GROUP BY gear
//	SELECT gear, coalesce(sum("trail:0"), 0), total("trail:1") / sum("trail:2") FROM summary AS samples GROUP BY gear
type aggregation struct {
	layout  *table.Layout
	summary scan.Summary
	edits   []sqltext.Edit
	// mentions counts how often each column is named, other than in an aggregate or a simple filter.
	mentions map[int]int
}

// summarized returns the edits that restate a query as an aggregation, or none if that would be wrong or no gain.
func (e *engine) summarized(sql string, tokens []sqltext.Token) ([]sqltext.Edit, error) {
	from := slices.IndexFunc(tokens, func(t sqltext.Token) bool { return t.Is("FROM") })
	if from < 1 || !tokens[0].Is("SELECT") || slices.ContainsFunc(tokens[1:], func(t sqltext.Token) bool {
		return t.Is("SELECT", "VALUES", "OR", "OVER", "FILTER", "WINDOW", "random", "randomblob", "uuid", "main")
	}) {
		return nil, nil
	}
	r := sqltext.NewReader(sql, tokens[from+1:])
	name, alias := r.Next(), ""
	a := &aggregation{layout: e.catalog.Table(name.Unquoted()), mentions: map[int]int{}, summary: scan.Summary{Filtered: map[int]int{}}}
	if r.Accept("AS") || r.More() && !r.Peek(0).Is(afterTable...) {
		r.Name()
	} else {
		alias = " AS " + name.Text
	}
	if a.layout == nil || r.More() && !r.Peek(0).Is(afterTable...) || !a.restate(tokens) {
		return nil, nil
	}
	if r.Accept("WHERE") {
		a.countFilters(sqltext.Tokens(r.Until(afterTable...)))
	}
	summary := table.Fold(fmt.Sprintf("trail_summary %x %v", a.layout.ID, a.summary))
	if _, known := e.looked[summary]; !known {
		if err := e.host.RegisterSummary(e.conn, summary, a.layout, a.summary); err != nil {
			return nil, err
		}
		e.looked[summary] = nil
	}
	a.edits = append(a.edits, sqltext.Edit{From: name.Pos, To: name.End(), Text: sqltext.Quote(summary) + alias})
	slices.SortFunc(a.edits, func(x, y sqltext.Edit) int { return x.From - y.From })
	return a.edits, nil
}

var afterTable = []string{"WHERE", "GROUP", "HAVING", "ORDER", "LIMIT"}

// restate replaces every aggregate, and reports whether it could, and whether that is worth it.
func (a *aggregation) restate(tokens []sqltext.Token) bool {
	has := func(word string) bool {
		return slices.ContainsFunc(tokens, func(t sqltext.Token) bool { return t.Is(word) })
	}
	worth := has("GROUP") || tokens[1].Is("DISTINCT") && !has("LIMIT")
	for i := 0; i < len(tokens); i++ {
		t := tokens[i]
		if t.Is("*") && tokens[i-1].Is("SELECT", "DISTINCT", "ALL", ",", ".") {
			return false
		}
		if column := a.layout.Position(t.Unquoted()); column >= 0 && t.IsName() {
			a.mentions[column]++
		}
		if !t.IsName() || i+1 == len(tokens) || !tokens[i+1].Is("(") {
			continue
		}
		function, args := table.Fold(t.Unquoted()), sqltext.List(tokens[i+2:])
		extreme := function == "min" || function == "max"
		if !lite.IsAggregate(function) || extreme && len(args) > 1 {
			continue
		}
		if len(args) == 1 && args[0][0].Is("DISTINCT") {
			worth = true
			continue // how often a row comes changes nothing
		}
		if len(args) != 1 {
			return false
		}
		column, rest := a.column(args[0])
		text := a.combine(function, column)
		if len(rest) > 1 || len(rest) == 1 && !rest[0].Is("*") || text == "" {
			return false
		}
		// SQLite finds the least or greatest of an indexed column by itself, in one step.
		worth = worth || !extreme || !slices.ContainsFunc(a.layout.Paths, func(p *table.Path) bool { return slices.Contains(p.Columns, column) })
		i += len(args[0]) + 2
		a.edits = append(a.edits, sqltext.Edit{From: t.Pos, To: tokens[i].End(), Text: text})
	}
	return worth
}

// column returns the column that tokens start with, or -1, and the tokens after it.
func (a *aggregation) column(tokens []sqltext.Token) (int, []sqltext.Token) {
	name := tokens
	if len(name) > 2 && name[1].Is(".") {
		name = name[2:]
	}
	if len(name) == 0 || !name[0].IsName() || name[0].Is("NULL", "NOT") || a.layout.Position(name[0].Unquoted()) < 0 {
		return -1, tokens
	}
	return a.layout.Position(name[0].Unquoted()), name[1:]
}

// combine returns the expression that works out an aggregate from its partials, or "" if there is none.
func (a *aggregation) combine(function string, column int) string {
	partial := func(fold scan.Fold) string {
		p := scan.Partial{Fold: fold, Column: column}
		if !slices.Contains(a.summary.Partials, p) {
			a.summary.Partials = append(a.summary.Partials, p)
		}
		return "(" + sqltext.Quote(scan.PartialColumn(slices.Index(a.summary.Partials, p))) + ")"
	}
	if function == "count" {
		return "coalesce(sum" + partial(scan.Count) + ", 0)"
	}
	if column < 0 {
		return ""
	}
	c := a.layout.Columns[column]
	switch numeric := c.Type.Class() == value.ClassInt || c.Type.Class() == value.ClassReal; {
	case numeric && (function == "sum" || function == "total"):
		return function + partial(scan.Sum)
	case numeric && function == "avg":
		return "(total" + partial(scan.Sum) + " / sum" + partial(scan.Count) + ")"
	case function == "min" && c.Collate == table.Binary:
		return function + partial(scan.Min)
	case function == "max" && c.Collate == table.Binary:
		return function + partial(scan.Max)
	default:
		return ""
	}
}

// countFilters finds the columns that are named only in aggregates and in terms such as "depth > 2".
func (a *aggregation) countFilters(where []sqltext.Token) {
	if slices.ContainsFunc(where, func(t sqltext.Token) bool { return t.Is("CASE", "BETWEEN", "(") }) {
		return // an AND may not join two terms
	}
	terms := map[int]int{}
	for len(where) > 0 {
		end := slices.IndexFunc(where, func(t sqltext.Token) bool { return t.Is("AND") })
		if end < 0 {
			end = len(where)
		}
		column, rest := a.column(where[:end])
		if len(rest) == 3 && rest[1].Is("-") {
			rest = []sqltext.Token{rest[0], rest[2]}
		}
		if column >= 0 && len(rest) == 2 && rest[0].Is("=", "==", "<", "<=", ">", ">=") && !rest[1].IsName() {
			terms[column]++
		}
		where = where[min(end+1, len(where)):]
	}
	for column, n := range terms {
		if n == a.mentions[column] {
			a.summary.Filtered[column] = n
		}
	}
}
