package lite

import (
	"fmt"
	"runtime"
	"sync"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// An Evaluator is a connection without tables, for working out expressions.
type Evaluator struct {
	Conn     *sqlite3.Conn
	prepared map[string]*sqlite3.Stmt
}

var evaluators sync.Pool

// Borrow returns an Evaluator that is the caller's alone until Return.
func Borrow() (*Evaluator, error) {
	if e, ok := evaluators.Get().(*Evaluator); ok {
		return e, nil
	}
	conn, err := Open()
	if err != nil {
		return nil, err
	}
	e := &Evaluator{conn, map[string]*sqlite3.Stmt{}}
	runtime.AddCleanup(e, Close, conn)
	return e, nil
}

// Return gives the evaluator back. If it is deferred, it drops one that a panic has spoiled.
func (e *Evaluator) Return() {
	if cause := recover(); cause != nil {
		panic(cause)
	}
	evaluators.Put(e)
}

// Prepared returns a statement that the evaluator keeps. The caller resets it after use.
func (e *Evaluator) Prepared(sql string) (stmt *sqlite3.Stmt, err error) {
	if stmt = e.prepared[sql]; stmt == nil {
		if stmt, err = Prepare(e.Conn, sql); err == nil {
			e.prepared[sql] = stmt
		}
	}
	return stmt, err
}

// Default returns a function that gives a column's default for one more row, coerced to its type. It is safe for
// concurrent use. Without a default, that is NULL.
func Default(c table.Column) (func() (value.Value, error), error) { return defaultBy(c, evaluate) }

func defaultBy(c table.Column, evaluate func(string, ...value.Value) (value.Value, error)) (func() (value.Value, error), error) {
	if c.Default == "" || len(c.Fill) > 0 {
		var fill value.Value
		if len(c.Fill) > 0 {
			fill = value.DecodeCell(c.Fill, new([]byte))
		}
		return func() (value.Value, error) { return fill, nil }, nil
	}
	expr, err := WithoutZone(c.Default)
	if err != nil {
		return nil, fmt.Errorf("the default of column %s: %w", c.Name, err)
	}
	query := "SELECT " + expr
	next := func() (value.Value, error) {
		written, err := evaluate(query)
		var v value.Value
		if err == nil {
			v, err = c.Type.Coerce(written)
		}
		if err == nil {
			err = c.Type.KeepsTime(written.Bytes(), v)
		}
		if err != nil {
			return v, fmt.Errorf("the default of column %s: %s", c.Name, Message(err))
		}
		return v, nil
	}
	_, err = next()
	return next, err
}

func evaluate(query string, parameters ...value.Value) (v value.Value, err error) {
	e, err := Borrow()
	if err != nil {
		return v, err
	}
	defer e.Return()
	return e.evaluate(query, parameters...)
}

func (e *Evaluator) evaluate(query string, parameters ...value.Value) (v value.Value, err error) {
	stmt, err := e.Prepared(query)
	if err != nil {
		return v, err
	}
	for i, parameter := range parameters {
		if err := Bind(stmt, i+1, parameter); err != nil {
			return v, err
		}
	}
	if stmt.Step() {
		v = Column(stmt, 0).Clone()
	}
	return v, stmt.Reset()
}
