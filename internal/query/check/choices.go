package check

import (
	"strings"

	"tabletrail/internal/data/sqltext"
)

// Choices returns the values that a constraint lists for a column, if it is "column IN (literals)", with or without
// "column IS NULL OR" before that. It returns nil for any other.
func Choices(expr, column string) []string {
	r := sqltext.NewReader(expr, sqltext.Tokens(expr))
	isColumn := func(t sqltext.Token) bool { return t.IsName() && strings.EqualFold(t.Unquoted(), column) }
	if !isColumn(r.Next()) || r.Accept("IS", "NULL", "OR") && !isColumn(r.Next()) || !r.Accept("IN", "(") {
		return nil
	}
	var choices []string
	for more := true; more; more = r.Accept(",") {
		text, ok := literal(r)
		if !ok {
			return nil
		}
		choices = append(choices, text)
	}
	if !r.Accept(")") || r.More() {
		return nil
	}
	return choices
}

// literal takes a text or a number.
func literal(r *sqltext.Reader) (string, bool) {
	if r.Accept("-") {
		t := r.Next()
		return "-" + t.Text, t.Kind == sqltext.Number
	}
	t := r.Next()
	return t.Unquoted(), t.Kind == sqltext.String || t.Kind == sqltext.Number
}
