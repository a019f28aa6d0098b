package tabletrail

import (
	"context"
	"database/sql"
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
		db.pools[revision] = sql.OpenDB(&connector{db: db, at: revision})
	}
	return db.pools[revision]
}

// Exec runs one statement or several on the working set, all or nothing. What they change is on disk when it returns,
// which takes a disk sync, so put many changes in one call or one transaction.
func (db *DB) Exec(ctx context.Context, statements string, args ...any) (sql.Result, error) {
	return db.SQL().ExecContext(ctx, statements, args...)
}

// Query reads the working set, as it is at the call. The caller closes the rows.
func (db *DB) Query(ctx context.Context, query string, args ...any) (*sql.Rows, error) {
	return db.SQL().QueryContext(ctx, query, args...)
}
