// Package dml takes INSERT, UPDATE and DELETE apart, and restates each as a query for the rows to write.
// Expressions stay as text, for SQLite to judge.
package dml

import (
	"errors"

	"tabletrail/internal/query/write"
	"tabletrail/internal/sqltext"
)

// Verb says which statement it is.
type Verb string

// The verbs.
const (
	Insert Verb = "INSERT"
	Update Verb = "UPDATE"
	Delete Verb = "DELETE"
)

// A Statement is an INSERT, UPDATE or DELETE. Clauses that are left out are empty.
type Statement struct {
	Verb Verb
	With string // the whole clause
	Mode write.Mode
	// Alias is what expressions call the table, which is its name unless AS gives another.
	Table, Alias string

	Columns []string // of an INSERT
	Source  string   // its VALUES or SELECT
	Upserts []Upsert

	Set         []Assignment
	From, Where string
	Limit       string // ORDER BY and LIMIT, with those words
	Returning   string
}

// An Assignment sets one column to an expression, or several to a query's first row.
type Assignment struct {
	Columns []string
	Expr    string
}

// An Upsert is an ON CONFLICT clause. Without Set it does nothing, and without Target it applies to any clash.
type Upsert struct {
	Target []string
	Set    []Assignment
	Where  string
}

// SkipWith takes the WITH clause that a statement may start with, and returns it.
func SkipWith(r *sqltext.Reader) string {
	if !r.Peek(0).Is("WITH") {
		return ""
	}
	return r.Until("SELECT", "VALUES", "INSERT", "REPLACE", "UPDATE", "DELETE")
}

// Parse reads a statement, given all its tokens.
func Parse(sql string, tokens []sqltext.Token) (*Statement, error) {
	r := sqltext.NewReader(sql, tokens)
	s := &Statement{With: SkipWith(r)}
	switch {
	case r.Accept("DELETE"):
		r.Expect("FROM")
		s.Verb = Delete
		s.target(r)
		s.where(r)
	case r.Accept("UPDATE"):
		s.Verb, s.Mode = Update, mode(r)
		s.target(r)
		s.Set = assignments(r)
		if r.Accept("FROM") {
			s.From = r.Until("WHERE", "RETURNING", "ORDER", "LIMIT")
		}
		s.where(r)
	default:
		if s.Verb, s.Mode = Insert, write.Replace; !r.Accept("REPLACE") {
			r.Expect("INSERT")
			s.Mode = mode(r)
		}
		r.Expect("INTO")
		s.target(r)
		s.source(r)
	}
	if r.Accept("RETURNING") {
		s.Returning = r.Until("ORDER", "LIMIT", "FROM")
	}
	if s.Verb != Insert && r.Peek(0).Is("ORDER", "LIMIT") {
		s.Limit = r.Until()
	}
	return s, r.End()
}

// mode reads OR and what follows. FAIL and ROLLBACK are ABORT, since a statement is all or nothing.
func mode(r *sqltext.Reader) write.Mode {
	switch {
	case r.Accept("OR", "IGNORE"):
		return write.Ignore
	case r.Accept("OR", "REPLACE"):
		return write.Replace
	default:
		_ = r.Accept("OR", "ABORT") || r.Accept("OR", "FAIL") || r.Accept("OR", "ROLLBACK")
		return write.Abort
	}
}

func (s *Statement) target(r *sqltext.Reader) {
	s.Table = r.TableName()
	if s.Alias = s.Table; r.Accept("AS") {
		s.Alias = r.Name()
	}
	if r.Peek(0).Is("INDEXED") || r.Peek(1).Is("INDEXED") {
		r.Fail(errors.New("INDEXED BY and NOT INDEXED are not supported"))
	}
}

func (s *Statement) where(r *sqltext.Reader) {
	if r.Accept("WHERE") {
		s.Where = r.Until("RETURNING", "ORDER", "LIMIT")
	}
}

func (s *Statement) source(r *sqltext.Reader) {
	if r.Peek(0).Is("(") {
		s.Columns = r.Names()
	}
	if s.Columns == nil && r.Accept("DEFAULT", "VALUES") {
		return
	}
	if !r.Peek(0).Is("VALUES", "SELECT", "WITH") {
		r.Unexpected()
	}
	s.Source = r.Until("ON", "RETURNING")
	for r.Accept("ON", "CONFLICT") {
		var u Upsert
		if r.Peek(0).Is("(") {
			u.Target = r.Names()
		}
		if r.Expect("DO"); !r.Accept("NOTHING") {
			r.Expect("UPDATE")
			if u.Set = assignments(r); r.Accept("WHERE") {
				u.Where = r.Until("ON", "RETURNING")
			}
		}
		s.Upserts = append(s.Upserts, u)
	}
}

func assignments(r *sqltext.Reader) (set []Assignment) {
	r.Expect("SET")
	for more := true; more; more = r.Accept(",") {
		var columns []string
		if r.Peek(0).Is("(") {
			columns = r.Names()
		} else {
			columns = []string{r.Name()}
		}
		r.Expect("=")
		switch {
		case len(columns) == 1:
			set = append(set, Assignment{columns, r.Until(",", "FROM", "WHERE", "RETURNING", "ORDER", "LIMIT", "ON")})
		case r.Peek(1).Is("SELECT", "VALUES", "WITH"):
			set = append(set, Assignment{columns, r.Bracketed()})
		default:
			opener := "("
			for _, column := range columns {
				r.Expect(opener)
				set, opener = append(set, Assignment{[]string{column}, r.Until(",")}), ","
			}
			r.Expect(")")
		}
	}
	return set
}

// SourceQuery returns the query for the rows of an INSERT.
func (s *Statement) SourceQuery() string {
	switch {
	case s.Source == "":
		return "SELECT NULL"
	case s.With == "":
		return s.Source
	case sqltext.First(s.Source).Is("WITH"):
		return s.With + " SELECT * FROM (" + s.Source + ")"
	default:
		return s.With + " " + s.Source
	}
}
