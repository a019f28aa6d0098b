// Package check evaluates CHECK constraints. Merges depend on the answer, so it is the same on every laptop at any time.
package check

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/query/lite"
	"tabletrail/internal/sqltext"
	"tabletrail/internal/table"
	"tabletrail/internal/value"
)

// A rule is one constraint, as a query that yields a row if its parameters break it.
type rule struct {
	query   string
	columns []int // the column of each parameter
	timed   bool  // it calls a date function
}

// Compile is the table.CheckCompiler. It refuses a constraint that depends on the clock, the time zone or chance.
// A row on which a constraint can't be evaluated, such as text that json_extract rejects, breaks it.
func Compile(l *table.Layout) (table.CheckFunc, error) {
	e, err := borrow()
	if err != nil {
		return nil, err
	}
	defer evaluators.Put(e)
	rules := make([]*rule, len(l.Checks))
	for i, c := range l.Checks {
		if rules[i], err = e.compile(l, c.Expr); err != nil {
			return nil, fmt.Errorf("table %s: CHECK (%s): %s", l.Name, c.Expr, lite.Message(err))
		}
	}
	return func(row []value.Value) (broken []int, err error) {
		e, err := borrow()
		if err != nil {
			return nil, err
		}
		defer evaluators.Put(e)
		for i, r := range rules {
			if breaks, err := e.breaks(r, row); err != nil {
				return nil, err
			} else if breaks {
				broken = append(broken, i)
			}
		}
		return broken, nil
	}, nil
}

// An evaluator is a connection for one goroutine at a time.
type evaluator struct {
	conn     *sqlite3.Conn
	prepared map[*rule]*sqlite3.Stmt
}

var evaluators sync.Pool

func borrow() (*evaluator, error) {
	if e, ok := evaluators.Get().(*evaluator); ok {
		return e, nil
	}
	conn, err := lite.Open()
	if err != nil {
		return nil, err
	}
	e := &evaluator{conn, map[*rule]*sqlite3.Stmt{}}
	runtime.AddCleanup(e, lite.Close, conn)
	return e, nil
}

func (e *evaluator) compile(l *table.Layout, expr string) (*rule, error) {
	r := &rule{}
	inputs, names := []string{"NULL"}, []string{`" "`}
	for _, t := range sqltext.Identifiers(expr) {
		if i := l.Position(t.Unquoted()); i >= 0 && !slices.Contains(r.columns, i) {
			c := l.Columns[i]
			r.columns, names = append(r.columns, i), append(names, sqltext.Quote(c.Name))
			inputs = append(inputs, fmt.Sprintf("CAST(?%d AS %s) COLLATE %s AS %s", len(r.columns), lite.Affinity(c.Type), lite.CollationOf(c), sqltext.Quote(c.Name)))
		}
	}
	var err error
	if r.timed, err = usesDates(expr); err != nil {
		return nil, err
	}
	// SQLite demands of a partial index what we demand of a constraint: no subquery, parameter or changing function.
	name := sqltext.Quote(l.Name)
	err = e.conn.Exec(fmt.Sprintf("BEGIN; CREATE TABLE %s (%s)", name, strings.Join(names, ", ")))
	if err == nil {
		err = lite.Try(e.conn, fmt.Sprintf("CREATE INDEX trail_probe ON %s (\" \") WHERE (%s\n)", name, expr))
	}
	if err = errors.Join(err, e.conn.Exec("ROLLBACK")); err != nil {
		return nil, errors.New(strings.Replace(lite.Message(err), "partial index WHERE clauses", "a CHECK, which must give one answer on every laptop", 1))
	}
	r.query = fmt.Sprintf("SELECT 1 FROM (SELECT %s) AS %s WHERE NOT (%s\n)", strings.Join(inputs, ", "), name, expr)
	return r, lite.Try(e.conn, r.query)
}

// usesDates reports whether an expression calls a date function, and refuses a call that asks for the time or the zone.
func usesDates(expr string) (timed bool, err error) {
	tokens := append(sqltext.Tokens(expr), sqltext.Token{}, sqltext.Token{})
	for i, t := range tokens {
		if !t.Is("date", "time", "datetime", "julianday", "unixepoch", "strftime", "timediff") || !tokens[i+1].Is("(") {
			continue
		}
		timed = true
		args := sqltext.List(tokens[i+2:])
		now := len(args) == 0 || len(args) == 1 && t.Is("strftime")
		for _, arg := range args {
			now = now || len(arg) == 1 && arg[0].Kind == sqltext.String && unsteady(arg[0].Unquoted())
		}
		if now {
			return false, errors.New("it depends on the clock or the time zone, so laptops would disagree about it")
		}
	}
	return timed, nil
}

// unsteady reports whether a date function that is given this text reads the clock or the time zone.
func unsteady(text string) bool {
	return strings.EqualFold(text, "now") || strings.EqualFold(text, "localtime") || strings.EqualFold(text, "utc")
}

func (e *evaluator) breaks(r *rule, row []value.Value) (bool, error) {
	stmt := e.prepared[r]
	if stmt == nil {
		var err error
		if stmt, _, err = e.conn.Prepare(r.query); err != nil {
			return false, err
		}
		e.prepared[r] = stmt
	}
	for n, i := range r.columns {
		if r.timed && len(row[i].Bytes()) <= len("localtime") && unsteady(string(row[i].Bytes())) {
			return true, nil
		}
		if err := lite.Bind(stmt, n+1, row[i]); err != nil {
			return false, err
		}
	}
	found := stmt.Step()
	return stmt.Reset() != nil || found, nil
}
