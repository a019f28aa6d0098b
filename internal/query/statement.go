package query

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/query/lite"
	"tabletrail/internal/query/syntax"
)

// kind says how a statement is run.
type kind uint8

const (
	reads   kind = iota // SELECT, VALUES, EXPLAIN, and whatever SQLite is left to refuse
	writes              // INSERT, UPDATE and DELETE
	defines             // CREATE, ALTER and DROP
	opens               // BEGIN and SAVEPOINT
	closes              // COMMIT, END, ROLLBACK and RELEASE
	setting             // PRAGMA, and upkeep that SQLite has and we don't
)

// classify looks at as little of a statement as it can, since a script is classified whole before any of it runs.
func classify(sql string) kind {
	first := sqltext.First(sql)
	if first.Is("WITH") {
		first = syntax.AfterWith(sql)
	}
	switch {
	case first.Is("INSERT", "REPLACE", "UPDATE", "DELETE"):
		return writes
	case first.Is("CREATE", "ALTER", "DROP"):
		return defines
	case first.Is("BEGIN", "SAVEPOINT"):
		return opens
	case first.Is("COMMIT", "END", "ROLLBACK", "RELEASE"):
		return closes
	case first.Is("PRAGMA", "ANALYZE", "REINDEX", "VACUUM", "ATTACH", "DETACH"):
		return setting
	default:
		return reads
	}
}

// mostTokens bounds a statement, which takes about 128 bytes of memory for each of its words and signs.
var mostTokens = sync.OnceValue(func() int { return int(lite.MaxMemory() / 128) })

// MaxScript returns the most bytes of SQL that a program should read from a stream.
func MaxScript() int { return int(min(1<<30, 2*lite.MaxMemory())) }

// A script is statements that succeed or fail together.
type script struct {
	// sql is split again to run it, since a list of its statements can take several times its size.
	sql        string
	statements int
	// tooLong is the line of a statement with more than mostTokens, or else 0.
	tooLong int
	open    bool // it leaves a transaction open
	locks   bool // it does that, or writes
	writes  bool // it changes a table or a definition
	changes bool // it has a statement that is no query
}

func parseScript(sql string) (s script) {
	s.sql = sql
	var savepoints []savepoint
	for statement := range sqltext.Split(sql) {
		s.statements++
		if statement.Tokens > mostTokens() {
			return script{statements: 1, tooLong: statement.Line}
		}
		k := classify(statement.Text)
		s.changes = s.changes || k != reads
		switch k {
		case writes, defines:
			s.writes = true
		case opens, closes:
			dry := transaction{savepoints: savepoints}
			if dry.control(context.Background(), sqltext.NewReader(statement.Text, sqltext.Tokens(statement.Text))) == nil {
				savepoints = dry.savepoints
			}
		}
	}
	s.open = len(savepoints) > 0
	s.locks = s.writes || s.open
	return s
}

// LeavesOpen reports whether a script begins a transaction that it doesn't end.
func LeavesOpen(sql string) bool { return parseScript(sql).open }

// LeavesWritesUnsaved reports whether it writes too.
func LeavesWritesUnsaved(sql string) bool {
	s := parseScript(sql)
	return s.open && s.writes
}

// An Error says which statement of several failed.
type Error struct {
	Line int
	Err  error
}

func (e *Error) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }

// Unwrap returns the cause.
func (e *Error) Unwrap() error { return e.Err }

// ErrReadOnly marks a write where there can be none.
var ErrReadOnly = errors.New("this is read-only")

// withHint adds to what SQLite said what to do about it here.
func withHint(message string) string {
	for _, name := range [...]string{"rowid", "_rowid_", "oid"} {
		if strings.HasPrefix(message, "no such column: ") && (strings.HasSuffix(message, " "+name) || strings.HasSuffix(message, "."+name)) {
			return message + " (tables have no rowid: use the primary key)"
		}
	}
	if strings.Contains(message, "unsafe use of reveal") {
		return message + ": exports and linked files run views unasked, so call it on the view's column instead"
	}
	if strings.Contains(message, "unsafe use of ") {
		return message + ": a view may come from someone else, so it can't reach this machine's files"
	}
	if strings.HasPrefix(message, "no such index: ") {
		return "INDEXED BY is not supported"
	}
	return message
}
