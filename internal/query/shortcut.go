package query

import (
	"slices"
	"strconv"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/sqltext"
	"tabletrail/internal/value"
)

// shortcut returns a statement with the same rows as stmt, which is compiled from sql, but that is faster if it can be.
func (e *engine) shortcut(stmt *sqlite3.Stmt, sql string, params []value.Value) (*sqlite3.Stmt, error) {
	tokens := sqltext.Tokens(sql)
	if slices.ContainsFunc(tokens, func(t sqltext.Token) bool { return t.Is("WITH", "EXPLAIN") }) {
		return stmt, nil // a name may not be the table's
	}
	edits, err := e.counts(sql, tokens)
	if err == nil && len(edits) == 0 {
		edits, err = e.summarized(sql, tokens)
	}
	if err != nil || len(edits) == 0 {
		return stmt, err
	}
	if faster, err := e.prepare(sqltext.Splice(sql, edits), params); err == nil {
		return faster, nil
	}
	return stmt, nil // an ORDER BY repeats what was replaced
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
