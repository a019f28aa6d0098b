package tabletrail

import (
	"context"
	"database/sql"
	"io"
	"strings"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/laptop/attached"
	"tabletrail/internal/query"
	"tabletrail/internal/query/sqldriver"
	"tabletrail/internal/repo"
)

// SQL returns the working set as a pool of database/sql connections. Close closes it.
//
// Integers, reals, texts and blobs scan as int64, float64, string and []byte. A BOOLEAN column gives a bool, and
// a DATE or TIMESTAMP column a time.Time in UTC. A time.Time argument is a TIMESTAMP; write a DATE as text.
func (db *DB) SQL() *sql.DB { return db.At("") }

// At is SQL for reading the tables at a revision: a branch, a tag, "HEAD~2", "origin/main" or the start of a hash.
// The revision is looked up again for each statement or transaction.
func (db *DB) At(revision string) *sql.DB {
	db.mu.Lock()
	defer db.mu.Unlock()
	if db.pools[revision] == nil {
		db.pools[revision] = sql.OpenDB(sqldriver.Driver(openForDriver).Connector(db.repo, revision))
	}
	return db.pools[revision]
}

// Exec runs one statement or several on the working set, all or nothing. What they change is on disk when it returns,
// which takes a disk sync, so put many changes in one call or one transaction.
func (db *DB) Exec(ctx context.Context, statements string, args ...any) (sql.Result, error) {
	if LeavesTransactionOpen(statements) {
		return nil, sqldriver.ErrLeftOpen
	}
	return db.SQL().ExecContext(ctx, statements, args...)
}

// Query reads the working set, as it is at the call. The caller closes the rows.
func (db *DB) Query(ctx context.Context, query string, args ...any) (*sql.Rows, error) {
	if LeavesTransactionOpen(query) {
		return nil, sqldriver.ErrLeftOpen
	}
	return db.SQL().QueryContext(ctx, query, args...)
}

//nolint:gochecknoinits // this is how database/sql finds a driver
func init() { sql.Register("tabletrail", sqldriver.Driver(openForDriver)) }

func openForDriver(dir string) (*repo.Repo, io.Closer, error) {
	db, err := Open(dir)
	if err != nil {
		return nil, nil, err
	}
	return db.repo, db, nil
}

// A Session runs SQL as a shell does: a script may return several results, and a transaction may last from one script
// to the next. Most programs want [DB.SQL]. A session is not safe for concurrent use.
type Session struct {
	session *query.Session
	files   *attached.Functions
}

// SessionOptions say what a Session may do. The zero value reads and writes the working set.
type SessionOptions struct {
	// At is a revision to read in place of the working set. It makes the session ReadOnly.
	At       string
	ReadOnly bool
	// Confirm, if it is set, is called for each transaction that wrote.
	Confirm ConfirmFunc
	// Files lets statements call attach and writefile, which read and write any file that the program may. Set it only
	// for SQL that the machine's own user gave.
	Files bool
}

// A ScriptResult says what a script did.
type ScriptResult struct {
	// Changed counts the rows that it inserted, updated or deleted, apart from the actions of foreign keys.
	Changed int64 `json:"changed"`
	// Deleted and Revived name the rows that went and came back because it settled conflict rows.
	Deleted []RowName `json:"deleted,omitempty"`
	Revived []RowName `json:"revived,omitempty"`
	// DroppedConstraints describes each constraint that went for that reason, after the name of its table.
	DroppedConstraints []string `json:"dropped_constraints,omitempty"`
	// UndoneEdits names the rows in which ours has undone an edit by hand in the merge. A null key stands for a column, table or view.
	UndoneEdits []RowName `json:"undone_edits,omitempty"`
	// Overruled names the rows whose work lost, though no conflict row was about them.
	Overruled []Overruled `json:"overruled,omitempty"`
	// NotAdded says why take = 'add' left conflict rows open.
	NotAdded []NotAdded `json:"not_added,omitempty"`
	// Refused has the conflict rows that its answers passed over. A statement that settles none fails with the first instead.
	Refused []*Refusal `json:"refused,omitempty"`
	// MadePrivate names, as TABLE.COLUMN, the columns that were open to all and are now private. Their past stays readable.
	MadePrivate []string `json:"made_private,omitempty"`
}

// PrivateNote says what the user must know of MadePrivate. It is empty if that is.
func (r ScriptResult) PrivateNote() string {
	if len(r.MadePrivate) == 0 {
		return ""
	}
	return "The past of " + strings.Join(r.MadePrivate, ", ") + " stays readable: every value that was committed before is still in the history, for everybody. " +
		"So is whatever a laptop writes there until it has synced. Only later values are private."
}

// Session returns a new session, which costs nothing until it is used. The caller closes it.
func (db *DB) Session(o SessionOptions) *Session {
	options := query.Options{At: o.At, ReadOnly: o.ReadOnly, Approve: db.forWork(o.Confirm)}
	files := attached.NewFunctions(db.laptop)
	if o.Files {
		options.Files = files
	}
	return &Session{session: query.NewSession(db.repo, options), files: files}
}

// Run runs one statement or several, all or nothing. It passes the result of each that has columns to read, which must
// not use the session. If the script writes, so that it holds the writer's lock, a write from read fails with ErrBusy.
// The arguments, which [ValueOf] must accept, go to the parameters in turn.
func (s *Session) Run(ctx context.Context, script string, read func(*Rows) error, args ...any) (ScriptResult, error) {
	s.files.Reset()
	done, err := s.session.Run(ctx, script, func(found *query.Rows) error { return read(&Rows{found: found}) }, args...)
	return ScriptResult{
		Changed: done.Changed, DroppedConstraints: done.DroppedConstraints, UndoneEdits: rowNamesOf(done.UndoneEdits),
		Overruled: overruledOf(done.Overruled), Refused: seq.Map(done.Refused, refusalOf),
		Deleted: rowNamesOf(done.Deleted), Revived: rowNamesOf(done.Revived), NotAdded: notAddedOf(done.NotAdded), MadePrivate: done.MadePrivate,
	}, withPublicRefusal(err)
}

// InTransaction reports whether a transaction is open.
func (s *Session) InTransaction() bool { return s.session.InTransaction() }

// Close rolls back any open transaction.
func (s *Session) Close() { s.session.Close() }

// LeavesTransactionOpen reports whether a script begins a transaction that it doesn't end.
func LeavesTransactionOpen(script string) bool { return query.LeavesOpen(script) }

// MaxScript returns the most bytes of SQL that a shell should read as one script: 1 GB, or less under a limit on memory.
func MaxScript() int { return query.MaxScript() }

// IsComplete reports whether text ends with a whole statement and its semicolon, so that a shell can run it.
func IsComplete(text string) bool { return sqltext.Complete(text) }

// Rows is the result of one statement in a Session.
type Rows struct {
	found  *query.Rows
	values []Value
}

// Columns returns the Name and Type of each column.
func (r *Rows) Columns() []Column {
	return seq.Map(r.found.Columns(), func(c query.Column) Column { return columnOf(c.Name, c.Type) })
}

// Next moves to the next row, and reports whether there is one. After the last, check Err.
func (r *Rows) Next() bool { return r.found.Next() }

// Values returns the present row, which is valid until the next call of Next.
func (r *Rows) Values() []Value {
	r.values = publicValues(r.values, r.found.Values())
	return r.values
}

// Err returns the error that ended the rows early.
func (r *Rows) Err() error { return r.found.Err() }

// Close drops the rows that have not been read, and returns Err.
func (r *Rows) Close() error { return r.found.Close() }

// Seed makes random, randomblob and uuid follow from a seed, also in defaults. So a script that was tried in one session
// gives the same values in another. Call it before Run, with a seed under which nothing has been saved, or keys will repeat.
func (s *Session) Seed(seed string) { s.session.Seed(seed) }
