package query

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/query/dml"
	"tabletrail/internal/query/fold"
	"tabletrail/internal/query/lite"
	"tabletrail/internal/query/scan"
	"tabletrail/internal/sqltext"
	"tabletrail/internal/table"
	"tabletrail/internal/value"
)

// maxPrepared is how many compiled statements an engine keeps for another run.
const maxPrepared = 64

// An engine is a connection to SQLite for one catalog, which runs one statement at a time.
type engine struct {
	session *Session
	conn    *sqlite3.Conn
	host    scan.Host
	catalog *table.Catalog
	// looked holds the words that have been looked up, with the virtual table if one names any. Only the tables
	// that statements name are declared, so that starting takes the same time however many there are.
	looked   map[string]*Virtual
	prepared map[string]*sqlite3.Stmt
	broken   bool // it ran out of memory

	// For the statement that is running:
	ctx      context.Context
	state    *State
	running  []*sqlite3.Stmt
	old, new []value.Value // what dml.OldFunction and dml.NewFunction read
}

// engine returns an engine that reads the transaction's present state. The caller calls release.
func (s *Session) engine(ctx context.Context) (*engine, error) {
	var e *engine
	for e == nil && len(s.idle) > 0 {
		if e, s.idle = s.idle[len(s.idle)-1], s.idle[:len(s.idle)-1]; e.catalog != s.txn.state.Editor.Catalog() {
			e.close()
			e = nil
			clear(s.indexes)
		}
	}
	if e == nil {
		conn, err := lite.Open()
		if err != nil {
			return nil, err
		}
		e = &engine{session: s, conn: conn, catalog: s.txn.state.Editor.Catalog(), looked: map[string]*Virtual{}, prepared: map[string]*sqlite3.Stmt{}}
		e.host.OnIndex = func(l *table.Layout, p *table.Path) { s.indexes[p] = l }
		if err := e.addFunctions(); err != nil {
			e.close()
			return nil, err
		}
	}
	e.ctx, e.state = ctx, s.txn.state
	e.conn.SetInterrupt(ctx)
	e.host.Begin(ctx, e.state.Editor)
	return e, nil
}

func (e *engine) addFunctions() (err error) {
	add := func(name string, arity int, f func(args []sqlite3.Value) value.Value) {
		err = errors.Join(err, e.conn.CreateFunction(name, arity, sqlite3.INNOCUOUS, func(ctx sqlite3.Context, args ...sqlite3.Value) {
			lite.Return(ctx, f(args))
		}))
	}
	for name, n := range map[string]*int64{"changes": &e.session.changes, "total_changes": &e.session.totalChanges, "last_insert_rowid": &e.session.lastID} {
		add(name, 0, func([]sqlite3.Value) value.Value { return value.Int(*n) })
	}
	for name, row := range map[string]*[]value.Value{dml.OldFunction: &e.old, dml.NewFunction: &e.new} {
		add(name, 1, func(args []sqlite3.Value) (v value.Value) {
			if i := args[0].Int64(); 0 <= i && i < int64(len(*row)) {
				v = (*row)[i]
			}
			return v
		})
	}
	add(dml.PackFunction, -1, func(args []sqlite3.Value) value.Value {
		var cells []byte
		for _, arg := range args {
			cells = value.AppendCell(cells, lite.Read(arg))
		}
		return value.Blob(cells)
	})
	return errors.Join(err, fold.Register(e.conn))
}

// release ends the statement, and keeps the engine for another.
func (e *engine) release() {
	for _, stmt := range e.running {
		if e.broken {
			break
		}
		_ = stmt.Reset() // whoever stepped it has had the error
		if stmt.BindCount() > 0 && len(e.prepared) < maxPrepared && e.prepared[stmt.SQL()] == nil {
			e.prepared[stmt.SQL()] = stmt
		} else {
			_ = stmt.Close()
		}
	}
	if e.broken {
		e.close()
	} else {
		e.session.idle = append(e.session.idle, e)
	}
	e.host.End()
	e.ctx, e.state, e.running, e.old, e.new = nil, nil, e.running[:0], nil, nil
}

func (e *engine) close() {
	if e.broken {
		_ = e.conn.Close() // frees its memory without running any more of SQLite
	} else {
		lite.Close(e.conn)
	}
}

// guard, deferred, turns SQLite's errors into ours. SQLite panics when it runs out of memory.
func (e *engine) guard(err *error) {
	if cause := recover(); cause != nil {
		if _, bug := cause.(runtime.Error); bug || !strings.Contains(fmt.Sprint(cause), "out of memory") {
			panic(cause)
		}
		e.broken, *err = true, fmt.Errorf("the statement needs more than %d MB of memory", lite.MaxMemory>>20)
	}
	var failure *sqlite3.Error
	var code sqlite3.ErrorCode
	switch {
	case *err == nil || !errors.As(*err, &failure) && !errors.As(*err, &code):
	case e.host.Err() != nil:
		*err = e.host.Err()
	case e.ctx.Err() != nil:
		*err = e.ctx.Err()
	default:
		*err = errors.New(withHint(lite.Message(*err)))
	}
}

// prepare compiles a query, which lasts until release, and gives it its parameters.
func (e *engine) prepare(sql string, params []value.Value) (stmt *sqlite3.Stmt, err error) {
	if stmt = e.prepared[sql]; stmt != nil {
		delete(e.prepared, sql)
	} else {
		if sql, err = e.declare(sql); err != nil {
			return nil, err
		}
		if stmt, err = lite.Prepare(e.conn, sql); err != nil {
			return nil, err
		}
	}
	if e.running = append(e.running, stmt); !stmt.ReadOnly() {
		return nil, errors.New("this kind of statement is not supported")
	}
	for n, v := range params[:min(len(params), stmt.BindCount())] {
		if err := lite.Bind(stmt, n+1, v); err != nil {
			return nil, err
		}
	}
	return stmt, nil
}

// declare shows SQLite the tables and views that some SQL names, and returns the SQL as SQLite is to see it.
func (e *engine) declare(sql string) (string, error) {
	var edits []sqltext.Edit
	var last sqltext.Token
	dated := false
	for t := range sqltext.Scan(sql) {
		e.host.Limited = e.host.Limited || t.Is("LIMIT", "min", "max")
		dated = dated || t.Text == "(" && lite.IsDateFunction(last)
		if t.IsName() || t.Kind == sqltext.String && last.Is("FROM", "JOIN") {
			name := canonical(t.Unquoted())
			if name == schemaTable {
				edits = append(edits, sqltext.Edit{From: t.Pos, To: t.End(), Text: schemaTable})
			}
			if _, err := e.lookUp(name); err != nil {
				return "", err
			}
		}
		last = t
	}
	if sql = sqltext.Splice(sql, edits); dated {
		return lite.WithoutZone(sql)
	}
	return sql, nil
}

// lookUp declares whatever has this name, which is in lower case. If that is a virtual table, it returns it.
func (e *engine) lookUp(name string) (v *Virtual, err error) {
	if v, done := e.looked[name]; done {
		return v, nil
	}
	v = e.virtual(name)
	e.looked[name] = v
	if l := e.catalog.Table(name); l != nil {
		err = e.host.Register(e.conn, l)
	} else if i := e.view(name); i >= 0 {
		err = e.declareView(e.catalog.Views[i])
	} else if v != nil {
		err = e.host.RegisterSource(e.conn, name, e.source(v))
	}
	if err != nil {
		delete(e.looked, name)
	}
	return v, err
}

func (e *engine) view(name string) int {
	return slices.IndexFunc(e.catalog.Views, func(v table.View) bool { return table.Fold(v.Name) == name })
}

func (e *engine) declareView(v table.View) error {
	sql, err := e.declare(v.SQL)
	if err == nil && !sqltext.NewReader(sql, sqltext.Tokens(sql)).Accept("CREATE", "VIEW") {
		err = errors.New("it is not defined by CREATE VIEW")
	}
	if err == nil {
		err = lite.Run(e.conn, sql)
	}
	if err != nil {
		return fmt.Errorf("view %s: %s", v.Name, lite.Message(err))
	}
	return nil
}
