package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/query/lite"
	"tabletrail/internal/query/syntax"
	"tabletrail/internal/repo"
)

// Options say what a Session may do. The zero value reads and writes the working set.
type Options struct {
	// At is a revision to read in place of the working set. It makes the session read-only.
	At string
	// Tables, if they are set, stand in for those of At.
	Tables   *table.Snapshot
	ReadOnly bool
	// Files, if it is set, lets statements call attach and writefile.
	Files Files
	// Approve, if it is set, is shown the database before and after a transaction that wrote, just before that is saved.
	// If it returns an error, so does the call, and nothing is saved.
	Approve func(before, after *repo.Work) error
}

// A Session runs statements one after another. It is not safe for concurrent use, but any number may share a Repo.
//
// Outside a transaction, each call sees the database as it then is, and what it changes is on disk when it returns.
// A call that only reads waits for nobody. One that writes, and a transaction that may, hold the writer's lock.
type Session struct {
	repo    *repo.Repo
	options Options
	txn     *transaction // nil between calls, unless a transaction is open
	idle    []*engine
	open    map[*Rows]bool
	// indexes are those that statements have read. A writer keeps them in step rather than have them catch up.
	indexes map[*table.Path]*table.Layout

	foreignKeysOff                bool // PRAGMA foreign_keys is off
	keepsKeysOff                  bool // as a call that wrote nothing has set it
	changes, totalChanges, lastID int64
	stats                         stats
	room                          syntax.Room // for the write that is running
	// fates are those of the call that is running.
	fates conflict.Fates
	// madePrivate is that call's too.
	madePrivate []string
	// writes says that the statement which is starting may change something.
	writes bool
	// chance is nil unless Seed was called.
	chance *lite.Chance
}

// NewSession returns a session, which costs nothing until it is used. Close it afterwards.
func NewSession(r *repo.Repo, o Options) *Session {
	return &Session{repo: r, options: o, open: map[*Rows]bool{}, indexes: map[*table.Path]*table.Layout{}}
}

// Seed makes the session's random values follow from a seed. Call it before any statement.
func (s *Session) Seed(seed string) { s.chance = lite.NewChance(seed) }

// Close closes any Rows that are open, and rolls back any transaction.
func (s *Session) Close() {
	for rows := range s.open {
		_ = rows.Close() // there is no caller to report it to
	}
	s.Rollback()
	for _, e := range s.idle {
		e.close()
	}
	s.idle = nil
	s.chance.Close()
}

// Reset is for a session that passes to another user. A script that turned foreign keys off for its own writes, as a dump does,
// no longer has them off. A PRAGMA in a call that wrote nothing can only be meant for later calls, and stays.
func (s *Session) Reset() {
	s.foreignKeysOff = s.foreignKeysOff && s.keepsKeysOff
	s.keepsKeysOff = s.foreignKeysOff
}

// A Result says what a call did.
type Result struct {
	// Changed counts the rows that it inserted, updated or deleted, apart from the actions of foreign keys.
	Changed int64
	// LastInsertID is the integer key of the session's last new row that has one.
	LastInsertID int64
	// Fates are the rows that it deleted and brought back by settling conflict rows.
	conflict.Fates
	// MadePrivate names the columns that it gave the type PRIVATE in place of another.
	MadePrivate []string
}

// Exec runs one statement or several, all or nothing, and drops any rows that they return. The arguments, which
// ValueOf must accept, go to the parameters in turn unless they are Named.
func (s *Session) Exec(ctx context.Context, sql string, args ...any) (Result, error) {
	return s.Run(ctx, sql, func(*Rows) error { return nil }, args...)
}

// Run is Exec, but passes the rows of each statement that returns any columns to read, which must not use the session.
func (s *Session) Run(ctx context.Context, sql string, read func(*Rows) error, args ...any) (Result, error) {
	before := s.totalChanges
	_, err := s.run(ctx, parseScript(sql), args, func(rows *Rows, _ bool) (*Rows, error) {
		var err error
		if len(rows.Columns()) > 0 {
			err = s.lend(rows, read)
		}
		return nil, cmp.Or(err, rows.drain())
	})
	if err != nil {
		return Result{Fates: conflict.Fates{Refused: s.fates.Refused}, MadePrivate: seq.Distinct(s.madePrivate)}, err // for a trial, which Approve ends
	}
	return Result{s.totalChanges - before, s.lastID, s.fates, seq.Distinct(s.madePrivate)}, nil
}

// lend passes rows to the caller's function. Meanwhile the session is at work only while it finds the next row.
func (s *Session) lend(rows *Rows, read func(*Rows) error) error {
	rows.isLent = true
	s.pause()
	defer func() {
		rows.isLent = false
		s.resume()
	}()
	return read(rows)
}

// Query is Exec, but returns the rows of the last statement. Those of a query are worked out as they are read,
// under ctx, from the database as it was at the call. The session may be used meanwhile. The caller closes them.
// After a statement that changes anything they are worked out at once, so that an error in them undoes it.
func (s *Session) Query(ctx context.Context, sql string, args ...any) (*Rows, error) {
	sc := parseScript(sql)
	rows, err := s.run(ctx, sc, args, func(rows *Rows, last bool) (*Rows, error) {
		switch {
		case !last:
			return nil, rows.drain()
		case sc.changes:
			return rows, rows.readAhead()
		}
		return rows, nil
	})
	if rows == nil && err == nil {
		rows = &Rows{}
	}
	return rows, err
}

// run passes each statement's rows to use, and returns those that use returned last. It closes all others.
func (s *Session) run(ctx context.Context, sc script, args []any, use rowsUser) (kept *Rows, err error) {
	if sc.statements == 0 {
		return nil, nil
	}
	if sc.tooLong > 0 {
		return nil, &Error{sc.tooLong, fmt.Errorf("the statement has more than %d words and signs: split it, or use import", mostTokens())}
	}
	s.resume()
	defer s.pause()
	s.fates = conflict.Fates{}
	s.madePrivate = nil
	outer := s.txn
	if outer != nil {
		s.txn = outer.copy()
	} else if s.txn, err = s.start(ctx, sc.locks); err != nil {
		return nil, err
	}
	foreignKeysOff := s.foreignKeysOff
	failed := true // also if the caller's function panics
	defer func() {
		s.settleForeignKeys(sc, foreignKeysOff, failed)
		s.endCall(outer, failed)
	}()
	kept, err = s.runStatements(ctx, sc, newArguments(args), use)
	if err == nil && len(s.txn.savepoints) == 0 {
		err = s.txn.save(ctx, s.options.Approve)
	}
	failed = err != nil
	if failed && kept != nil {
		kept.end()
		return nil, err
	}
	return kept, err
}

// endCall undoes a call that failed, and gives up the transaction unless it is to stay open. outer is the one before the call.
func (s *Session) endCall(outer *transaction, failed bool) {
	if failed && outer != nil {
		s.txn = outer
	} else if failed || len(s.txn.savepoints) == 0 {
		s.Rollback()
	}
}

// settleForeignKeys ends a call, before which the PRAGMA was off or not. One that failed has not changed it.
func (s *Session) settleForeignKeys(sc script, wasOff, failed bool) {
	if failed {
		s.foreignKeysOff = wasOff
	} else if !sc.locks && s.foreignKeysOff != wasOff {
		s.keepsKeysOff = s.foreignKeysOff
	}
}

// A rowsUser is given a statement's rows, and told if it is the last. It returns them to keep them open, or else nil.
type rowsUser func(rows *Rows, last bool) (*Rows, error)

// runStatements runs statements in the session's transaction, up to the first that fails.
func (s *Session) runStatements(ctx context.Context, sc script, args *arguments, use rowsUser) (kept *Rows, err error) {
	left := sc.statements
	for statement := range sqltext.Split(sc.sql) {
		left--
		last := left == 0
		var rows *Rows
		if rows, err = s.statement(ctx, statement.Text, args, last); err == nil {
			kept, err = use(rows, last)
			if kept == nil {
				err = cmp.Or(err, rows.Close())
			}
		}
		if err != nil && sc.statements > 1 {
			err = &Error{statement.Line, err}
		}
		if err != nil {
			break
		}
	}
	return kept, err
}

// statement runs one statement in the session's transaction.
func (s *Session) statement(ctx context.Context, sql string, arguments *arguments, last bool) (*Rows, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	tokens := sqltext.Tokens(sql)
	params, numbering, err := arguments.take(tokens, last)
	if err != nil {
		return nil, err
	}
	k := classify(sql)
	s.writes = k != reads
	switch {
	case k == opens || k == closes:
		return &Rows{}, s.txn.control(ctx, sqltext.NewReader(sql, tokens))
	case k == setting:
		return s.setting(ctx, sqltext.NewReader(sql, tokens))
	case k == reads:
		return s.read(ctx, sql, params)
	case s.options.At != "":
		return nil, fmt.Errorf("%w: a commit can't be changed, so leave out the revision to write", ErrReadOnly)
	case s.txn.release == nil:
		return nil, ErrReadOnly
	case k == writes && restoresOwnTable(sqltext.NewReader(sql, tokens)):
		return &Rows{}, nil
	case k == defines && len(params) > 0:
		return nil, errors.New("CREATE, ALTER and DROP take no parameters")
	case k == defines:
		return &Rows{}, s.define(ctx, sql)
	default:
		if len(numbering) > 0 {
			sql = sqltext.Splice(sql, numbering)
			tokens = sqltext.Tokens(sql)
		}
		return s.modify(ctx, sql, tokens, params)
	}
}
