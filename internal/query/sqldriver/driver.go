// Package sqldriver offers the sessions of package query to database/sql.
package sqldriver

import (
	"context"
	"database/sql/driver"
	"errors"
	"io"
	"strings"
	"time"

	"tabletrail/internal/data/value"
	"tabletrail/internal/query"
	"tabletrail/internal/repo"
)

// A Driver is the function that opens the database in a folder. It also returns what closes that.
type Driver func(dir string) (*repo.Repo, io.Closer, error)

// Connector returns one for a database that is open already, and stays so. It reads a revision, unless that is empty.
func (d Driver) Connector(r *repo.Repo, revision string) driver.Connector {
	return &connector{driver: d, repo: r, at: revision}
}

// OpenConnector opens the database once, for all of a pool's connections.
func (d Driver) OpenConnector(source string) (driver.Connector, error) {
	c, err := d.openSource(source)
	if err != nil {
		return nil, err
	}
	return c, nil
}

// Open opens the database for one connection. database/sql doesn't call it, but some wrappers of drivers do.
func (d Driver) Open(source string) (driver.Conn, error) {
	c, err := d.openSource(source)
	if err != nil {
		return nil, err
	}
	return loneConn{c.connect(), c}, nil
}

func (d Driver) openSource(source string) (*connector, error) {
	dir, at, hasAt := strings.Cut(source, "?at=")
	if hasAt && at == "" {
		return nil, errors.New("the data source names no revision after ?at=")
	}
	r, owned, err := d(dir)
	return &connector{driver: d, repo: r, at: at, owned: owned}, err
}

type loneConn struct {
	conn
	source *connector
}

func (c loneConn) Close() error { return errors.Join(c.conn.Close(), c.source.Close()) }

type connector struct {
	driver Driver
	repo   *repo.Repo
	at     string
	// owned is set if the database was opened for this connector, and is closed with it.
	owned io.Closer
}

func (c *connector) Driver() driver.Driver { return c.driver }

func (c *connector) Connect(context.Context) (driver.Conn, error) { return c.connect(), nil }

func (c *connector) connect() conn { return conn{query.NewSession(c.repo, query.Options{At: c.at})} }

func (c *connector) Close() error {
	if c.owned == nil {
		return nil
	}
	return c.owned.Close()
}

// A conn is a session. It is its own driver.Tx, since it has one transaction at a time.
type conn struct{ session *query.Session }

func (c conn) Close() error {
	c.session.Close()
	return nil
}

// ErrLeftOpen refuses a transaction that would end as soon as its connection went back to the pool.
var ErrLeftOpen = errors.New("the call begins a transaction and doesn't end it: add COMMIT, or use BeginTx")

// refuseLeftOpen refuses writes that a pool would roll back once the call has returned. A bare BEGIN may be on an sql.Conn.
func (c conn) refuseLeftOpen(text string) error {
	if !c.session.InTransaction() && query.LeavesWritesUnsaved(text) {
		return ErrLeftOpen
	}
	return nil
}

// IsValid keeps a connection out of the pool while it has a transaction.
func (c conn) IsValid() bool { return !c.session.InTransaction() }

// ResetSession keeps one script's PRAGMA from whoever gets the connection next.
func (c conn) ResetSession(context.Context) error {
	c.session.Reset()
	return nil
}

func (c conn) Begin() (driver.Tx, error) { return c.BeginTx(context.Background(), driver.TxOptions{}) }

// BeginTx gives every isolation level as serializable: writers take turns, and a reader sees one moment.
func (c conn) BeginTx(ctx context.Context, o driver.TxOptions) (driver.Tx, error) {
	return c, c.session.BeginOwned(ctx, o.ReadOnly)
}

// Commit ends the transaction even if it fails, as database/sql expects.
func (c conn) Commit() error {
	defer c.session.Rollback()
	return c.session.Commit(context.Background())
}

func (c conn) Rollback() error {
	c.session.Rollback()
	return nil
}

func (c conn) ExecContext(ctx context.Context, text string, args []driver.NamedValue) (driver.Result, error) {
	if err := c.refuseLeftOpen(text); err != nil {
		return nil, err
	}
	done, err := c.session.Exec(ctx, text, arguments(args)...)
	return result{done}, err
}

func (c conn) QueryContext(ctx context.Context, text string, args []driver.NamedValue) (driver.Rows, error) {
	if err := c.refuseLeftOpen(text); err != nil {
		return nil, err
	}
	found, err := c.session.Query(ctx, text, arguments(args)...)
	if err != nil {
		return nil, err
	}
	return driverRows{found}, nil
}

func arguments(args []driver.NamedValue) []any {
	list := make([]any, len(args))
	for i, arg := range args {
		list[i] = arg.Value
		if arg.Name != "" {
			list[i] = query.Named{Name: arg.Name, Value: arg.Value}
		}
	}
	return list
}

// Prepare only keeps the text, so a mistake in it shows when the statement is run.
func (c conn) Prepare(text string) (driver.Stmt, error) { return statement{c, text}, nil }

type statement struct {
	conn conn
	text string
}

var errNoContext = errors.New("tabletrail: statements are run with a context")

func (s statement) Close() error                               { return nil }
func (s statement) NumInput() int                              { return -1 }
func (s statement) Exec([]driver.Value) (driver.Result, error) { return nil, errNoContext }
func (s statement) Query([]driver.Value) (driver.Rows, error)  { return nil, errNoContext }

func (s statement) ExecContext(ctx context.Context, args []driver.NamedValue) (driver.Result, error) {
	return s.conn.ExecContext(ctx, s.text, args)
}

func (s statement) QueryContext(ctx context.Context, args []driver.NamedValue) (driver.Rows, error) {
	return s.conn.QueryContext(ctx, s.text, args)
}

type result struct{ done query.Result }

func (r result) LastInsertId() (int64, error) { return r.done.LastInsertID, nil }
func (r result) RowsAffected() (int64, error) { return r.done.Changed, nil }

type driverRows struct{ found *query.Rows }

func (r driverRows) Columns() []string { return r.found.Names() }
func (r driverRows) Close() error      { return r.found.Close() }

func (r driverRows) ColumnTypeDatabaseTypeName(i int) string {
	t := r.found.Columns()[i].Type
	if t.Kind == 0 {
		return ""
	}
	name, _, _ := strings.Cut(t.String(), "(")
	return name
}

func (r driverRows) Next(into []driver.Value) error {
	if !r.found.Next() {
		if err := r.found.Err(); err != nil {
			return err
		}
		return io.EOF
	}
	for i, v := range r.found.Values() {
		into[i] = goValue(v, r.found.Columns()[i].Type.Kind)
	}
	return nil
}

// goValue converts a value from a column of this kind. One that doesn't fit, as in a UNION, stays as SQL has it.
func goValue(v value.Value, kind value.Kind) driver.Value {
	layout := time.DateTime
	switch {
	case kind == value.KindBoolean && v.Class() == value.ClassInt && uint64(v.Int()) <= 1:
		return v.Int() == 1
	case kind == value.KindDate:
		layout = time.DateOnly
	case kind != value.KindTimestamp:
		return v.Any()
	}
	if v.Class() == value.ClassText {
		if t, err := time.Parse(layout, string(v.Bytes())); err == nil {
			return t
		}
	}
	return v.Any()
}
