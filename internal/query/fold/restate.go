package fold

import (
	"slices"

	"tabletrail/internal/query/scan"
	"tabletrail/internal/sqltext"
	"tabletrail/internal/table"
	"tabletrail/internal/value"
)

// A restatement is a Query being restated for one of its sources.
type restatement struct {
	*Query
	source  source
	summary scan.Summary
	edits   []sqltext.Edit
	// mentions counts how often each of the source's columns is named, other than as all of a partial's argument.
	mentions map[int]int
	worthIt  bool
}

// Restate returns the edits that summarize one of Candidates, or none if that would be wrong or no gain. declare
// makes the summary known to SQLite, and returns its name.
func (q *Query) Restate(candidate int, declare func(scan.Summary) (string, error)) ([]sqltext.Edit, error) {
	r := &restatement{Query: q, source: q.candidates()[candidate], mentions: map[int]int{}, summary: scan.Summary{Filtered: map[int]int{}}}
	r.worthIt = has(q.tokens, "GROUP") || q.tokens[1].Is("DISTINCT") && !has(q.tokens, "LIMIT")
	if !r.aggregates() || !r.worthIt {
		return nil, nil
	}
	if len(q.sources) == 1 {
		r.countFilters()
	}
	name, err := declare(r.summary)
	edit := sqltext.Edit{From: r.source.name.Pos, To: r.source.name.End(), Text: sqltext.Quote(name)}
	if r.source.alias == r.source.name {
		edit.Text += " AS " + r.source.name.Text
	}
	r.edits = append(r.edits, edit)
	slices.SortFunc(r.edits, func(a, b sqltext.Edit) int { return a.From - b.From })
	return r.edits, err
}

// aggregates restates every aggregate, and reports whether it could.
func (r *restatement) aggregates() bool {
	for i := 0; i < len(r.tokens); i++ {
		t := r.tokens[i]
		if column := r.source.Position(t.Unquoted()); column >= 0 {
			r.mentions[column]++
		}
		if r.inWhere(t) {
			continue
		}
		if t.Is("*") && r.tokens[i-1].Is("SELECT", "DISTINCT", "ALL", ",", ".") {
			return false
		}
		if !t.IsName() || i+1 == len(r.tokens) || !r.tokens[i+1].Is("(") {
			continue
		}
		switch function, args := table.Fold(t.Unquoted()), sqltext.List(r.tokens[i+2:]); function {
		case "count", "sum", "total", "avg", "min", "max":
			if len(args) == 0 || args[0][0].Is("ALL") || has(args[0], "ORDER") {
				return false
			}
			if end := i + len(args[0]) + 2; len(args) == 1 && r.aggregate(function, r.tokens[i:end+1]) {
				i = end
			}
		case "group_concat", "string_agg", "json_group_array", "json_group_object", "jsonb_group_array", "jsonb_group_object", "decimal_sum":
			return false // SQLite's other aggregates need every row
		}
	}
	return true
}

// aggregate restates one call, and reports whether its argument is gone.
func (r *restatement) aggregate(function string, call []sqltext.Token) bool {
	arg, closer := call[2:len(call)-1], call[len(call)-1]
	column, rest := r.column(arg)
	extreme, plain := function == "min" || function == "max", column >= 0 && len(rest) == 0
	// SQLite finds the least or greatest of an indexed column by itself, in one step.
	r.worthIt = r.worthIt || !extreme || !slices.ContainsFunc(r.source.Paths, func(p *table.Path) bool { return slices.Contains(p.Columns, column) })
	if plain || arg[0].Is("*") {
		if text := r.combine(function, column); text != "" {
			r.edits = append(r.edits, sqltext.Edit{From: call[0].Pos, To: closer.End(), Text: text})
			return true
		}
	}
	if !extreme && !arg[0].Is("DISTINCT") { // to those it is nothing how often a value comes
		r.edits = append(r.edits, sqltext.Edit{From: call[0].Pos, To: call[0].End(), Text: weighted + function},
			sqltext.Edit{From: closer.Pos, To: closer.Pos, Text: ", " + r.partial(scan.Count, -1)})
	}
	return false
}

// column returns the source's column that tokens start with, or -1, and the tokens after it.
func (r *restatement) column(tokens []sqltext.Token) (int, []sqltext.Token) {
	if len(tokens) > 2 && tokens[1].Is(".") {
		if tokens[0].IsName() && table.Fold(tokens[0].Unquoted()) == table.Fold(r.source.alias.Unquoted()) {
			return r.source.Position(tokens[2].Unquoted()), tokens[3:]
		}
		return -1, nil
	}
	if len(tokens) == 0 || !tokens[0].IsName() || len(sqltext.Identifiers(tokens[0].Text)) == 0 ||
		slices.ContainsFunc(r.sources, func(s source) bool { return s != r.source && s.Position(tokens[0].Unquoted()) >= 0 }) {
		return -1, nil
	}
	return r.source.Position(tokens[0].Unquoted()), tokens[1:]
}

// partial returns the summary's column for a partial, which it adds if need be.
func (r *restatement) partial(fold scan.Fold, column int) string {
	p := scan.Partial{Fold: fold, Column: column}
	if !slices.Contains(r.summary.Partials, p) {
		r.summary.Partials = append(r.summary.Partials, p)
	}
	return "(" + sqltext.Quote(scan.PartialColumn(slices.Index(r.summary.Partials, p))) + ")"
}

// combine returns the expression that works out an aggregate of a column from partials, or "" if there is none.
func (r *restatement) combine(function string, column int) string {
	if function == "count" {
		return "coalesce(sum" + r.partial(scan.Count, column) + ", 0)"
	}
	c := r.source.Columns[column]
	switch numeric := c.Type.Class() == value.ClassInt || c.Type.Class() == value.ClassReal; {
	case numeric && (function == "sum" || function == "total"):
		return function + r.partial(scan.Sum, column)
	case numeric && function == "avg":
		return "(total" + r.partial(scan.Sum, column) + " / sum" + r.partial(scan.Count, column) + ")"
	case function == "min" && c.Collate == table.Binary:
		return function + r.partial(scan.Min, column)
	case function == "max" && c.Collate == table.Binary:
		return function + r.partial(scan.Max, column)
	default:
		return ""
	}
}

// countFilters finds the columns that are named only in partials and in terms such as "depth > 2".
func (r *restatement) countFilters() {
	if has(r.where, "CASE", "BETWEEN", "(", "OR") {
		return // an AND may not join two terms
	}
	terms := map[int]int{}
	for where := r.where; len(where) > 0; {
		end := slices.IndexFunc(where, func(t sqltext.Token) bool { return t.Is("AND") })
		if end < 0 {
			end = len(where)
		}
		column, rest := r.column(where[:end])
		if len(rest) == 3 && rest[1].Is("-") {
			rest = []sqltext.Token{rest[0], rest[2]}
		}
		if column >= 0 && len(rest) == 2 && rest[0].Is("=", "==", "<", "<=", ">", ">=") && !rest[1].IsName() {
			terms[column]++
		}
		where = where[min(end+1, len(where)):]
	}
	for column, n := range terms {
		if n == r.mentions[column] {
			r.summary.Filtered[column] = n
		}
	}
}
