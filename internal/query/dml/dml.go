// Package dml restates INSERT, UPDATE and DELETE as queries for the rows to write. Expressions stay as text, for
// SQLite to judge.
package dml

import (
	"strings"
	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/query/syntax"
	"tabletrail/internal/query/write"
)

// A Statement is an INSERT, UPDATE or DELETE.
type Statement struct {
	*syntax.Write
	Mode write.Mode
	sql  string
}

// Parse reads a statement, given all its tokens. It lasts until the room is used again.
func Parse(room *syntax.Room, sql string, tokens []sqltext.Token) (*Statement, error) {
	w, err := room.ParseWrite(sql, tokens)
	if err != nil {
		return nil, err
	}
	// FAIL and ROLLBACK are ABORT, since a statement is all or nothing.
	s := &Statement{Write: w, Mode: write.Abort, sql: sql}
	switch w.Or {
	case "IGNORE":
		s.Mode = write.Ignore
	case "REPLACE":
		s.Mode = write.Replace
	}
	return s, nil
}

// Returns reports whether the statement has a RETURNING clause.
func (s *Statement) Returns() bool { return s.Returning != syntax.Span{} }

// DeletesAll reports whether the statement is DELETE FROM table, and no more.
func (s *Statement) DeletesAll() bool {
	return s.Verb == syntax.Delete && s.Where == nil && s.Limit == syntax.Span{} && !s.Returns()
}

// SourceQuery returns the query for the rows of an INSERT.
func (s *Statement) SourceQuery() string {
	switch {
	case s.Source == nil:
		return "SELECT NULL"
	case s.With == syntax.Span{}:
		return s.Source.In(s.sql)
	case s.Source.With != nil:
		return s.With.In(s.sql) + " SELECT * FROM (" + s.Source.In(s.sql) + ")"
	default:
		return s.With.In(s.sql) + " " + s.Source.In(s.sql)
	}
}

// Sources returns the text of one of the statement's expressions, and of the clauses that this may take values from.
func (s *Statement) Sources(e *syntax.Expr) string {
	parts := []string{s.With.In(s.sql), s.From.In(s.sql), e.In(s.sql)}
	if s.Source != nil {
		parts = append(parts, s.Source.In(s.sql))
	}
	return strings.Join(parts, "\n")
}
