package query

import (
	"context"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/value"
)

// Rows is the result of one statement, read row by row. It belongs to its Session's goroutine.
type Rows struct {
	columns []Column
	values  []value.Value
	err     error

	// A query's rows come from a running statement.
	engine *engine
	result result
	// isLent says that the session is paused while its caller has the rows.
	isLent bool
	// Those of RETURNING are all worked out beforehand, and wait here as cells.
	cells, scratch []byte
}

// A Column is a column of a result.
type Column struct {
	Name string
	// Type is that of the table's column that it shows, and the zero Type for any other expression.
	Type value.Type
	// Table and Source name that column.
	Table, Source string
}

// read starts a query.
func (s *Session) read(ctx context.Context, sql string, params []value.Value) (rows *Rows, err error) {
	e, err := s.engine(ctx)
	if err != nil {
		return nil, err
	}
	rows = &Rows{engine: e}
	if err := rows.start(sql, params); err != nil {
		e.release()
		return nil, err
	}
	s.open[rows] = true
	return rows, nil
}

func (r *Rows) start(sql string, params []value.Value) (err error) {
	defer r.engine.translateError(&err)
	if sql, err = explained(sql); err != nil {
		return err
	}
	stmt, err := r.engine.prepare(sql, params)
	if err != nil {
		return err
	}
	r.columns = r.engine.columns(stmt)
	r.result, err = r.engine.run(stmt, params)
	return err
}

func (e *engine) columns(stmt *sqlite3.Stmt) []Column {
	columns := make([]Column, stmt.ColumnCount())
	for n := range columns {
		columns[n].Name = stmt.ColumnName(n)
		if l := e.catalog.Table(stmt.ColumnTableName(n)); l != nil {
			if i := l.Position(stmt.ColumnOriginName(n)); i >= 0 {
				columns[n].Type = l.Columns[i].Type
				columns[n].Table = l.Name
				columns[n].Source = l.Columns[i].Name
			}
		}
	}
	return columns
}

// Columns returns the result's columns. A statement that returns no rows by its nature has none.
func (r *Rows) Columns() []Column { return r.columns }

// Names returns the name of each column.
func (r *Rows) Names() []string {
	names := make([]string, len(r.columns))
	for i, c := range r.columns {
		names[i] = c.Name
	}
	return names
}

// Next moves to the next row, and reports whether there is one. After the last it closes the rows: check Err.
func (r *Rows) Next() bool {
	r.values = r.values[:0]
	if r.engine != nil {
		r.err = r.step()
	} else if len(r.cells) > 0 {
		r.scratch = r.scratch[:0]
		r.values, r.cells = value.DecodeCells(r.values, r.cells, len(r.columns), &r.scratch)
	}
	if len(r.values) == 0 || r.err != nil {
		r.end()
	}
	return len(r.values) > 0
}

func (r *Rows) step() (err error) {
	if r.isLent {
		r.engine.session.resume()
		defer r.engine.session.pause()
	}
	defer r.engine.translateError(&err)
	if r.result.Step() {
		for i := range r.columns {
			r.values = append(r.values, r.result.Column(i))
		}
	}
	return r.result.Err()
}

// Values returns the present row. It and its texts and blobs last until the next call of Next or Close.
func (r *Rows) Values() []value.Value { return r.values }

// Err returns the error that ended the rows early.
func (r *Rows) Err() error { return r.err }

// Close frees the rows, and returns Err. It may be called again.
func (r *Rows) Close() error {
	r.end()
	return r.err
}

func (r *Rows) end() {
	if e := r.engine; e != nil {
		s, work := e.session, e.state.Work
		e.release()
		delete(s.open, r)
		if len(s.indexes) > 0 && s.options.At == "" && (s.txn == nil || s.txn.release == nil) {
			_ = work.KeepIndexes() // they are a cache, and the disk may be read-only
		}
	}
	r.engine = nil
	r.result = nil
	r.cells = nil
	r.values = nil
}

// drain reads to the end, so that an error in any row is met.
func (r *Rows) drain() error {
	for r.Next() {
		continue
	}
	return r.err
}

// readAhead works out all of a query's rows, which can then be read as before.
func (r *Rows) readAhead() error {
	if r.engine == nil {
		return nil
	}
	var cells []byte
	for r.Next() {
		for _, v := range r.values {
			cells = value.AppendCell(cells, v)
		}
	}
	r.cells = cells
	return r.err
}
