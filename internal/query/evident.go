package query

import (
	"errors"
	"slices"
	"strings"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/syntax"
)

var errUntyped = errors.New("has no value that shows its type: say which it is, as in CAST(NULL AS INTEGER)")

// resultKinds lists the functions and operators that give one kind of value, whatever their arguments.
var resultKinds = map[value.Kind]string{
	value.KindInteger: "count length instr unicode row_number rank dense_rank ntile = <> < <= > >= and or",
	value.KindReal:    "avg total round julianday",
	value.KindText:    "|| concat concat_ws group_concat string_agg lower upper trim ltrim rtrim replace printf format quote hex typeof date time datetime strftime",
}

// evidentType returns the type of one of a query's columns, if its expression shows that.
func evidentType(sql string, column, columns int) (value.Type, error) {
	e := resultAt(sql, column, columns)
	if e == nil {
		return value.Type{}, errUntyped
	}
	if (e.Op == "-" || e.Op == "+") && len(e.Args) == 1 && e.Args[0].Token.Kind == sqltext.Number {
		e = e.Args[0]
	}
	name := e.Op
	switch e.Kind {
	case syntax.Literal, syntax.Column:
		if kind := constantKind(e.Token); kind != 0 {
			return value.Type{Kind: kind}, nil
		}
	case syntax.Cast:
		after := sql[e.Args[0].To:e.To]
		r := sqltext.NewReader(after, sqltext.Tokens(after))
		r.Expect("AS")
		if t, err := value.ParseType(r.Until()); err == nil {
			return t, nil
		}
	case syntax.Function:
		name = e.Name()
	}
	for kind, names := range resultKinds {
		if slices.Contains(strings.Fields(names), table.Fold(name)) {
			return value.Type{Kind: kind}, nil
		}
	}
	return value.Type{}, errUntyped
}

// constantKind returns the kind of the value that a token stands for, or zero if it is NULL or a name.
func constantKind(t sqltext.Token) value.Kind {
	switch {
	case t.Kind == sqltext.String, t.Is("CURRENT_DATE", "CURRENT_TIME", "CURRENT_TIMESTAMP"):
		return value.KindText
	case t.Kind == sqltext.Blob:
		return value.KindBlob
	case t.Kind == sqltext.Number && strings.ContainsAny(t.Text, ".eE") && !strings.ContainsAny(t.Text, "xX"):
		return value.KindReal
	case t.Kind == sqltext.Number, t.Is("TRUE", "FALSE"):
		return value.KindInteger
	}
	return 0
}

// resultAt returns the expression of one of a query's columns, or nil if a star hides it.
func resultAt(sql string, column, columns int) *syntax.Expr {
	query, err := syntax.ParseQuery(sql)
	if err != nil {
		return nil
	}
	results := query.Cores[0].Results
	isStar := func(r *syntax.Result) bool { return r.Expr == nil }
	if slices.ContainsFunc(results[:min(column+1, len(results))], isStar) { // then it can only be counted from the end
		column += len(results) - columns
		if column < 0 || slices.ContainsFunc(results[column:], isStar) {
			return nil
		}
	}
	if column >= len(results) {
		return nil
	}
	return results[column].Expr.Uncollated()
}
