// Package tabletrail is a versioned table database that people edit offline and share through a plain bucket.
//
// A database is a folder. [Init] makes one, [Clone] copies a shared one, and [Open] opens either. The model is git's,
// without a staging area:
//
//   - [DB.Exec] and [DB.Import] change the working set, durably. [DB.Query] reads it, and [DB.At] reads a commit.
//     The SQL is SQLite's.
//   - [DB.Commit] records every change.
//   - [DB.Sync] saves the commits on the host, merged cell by cell with everyone's, and brings the copy up to date.
//     Rows that clash wait for a curator, who opens them with [DB.Review].
//
// Two things are easy to miss. A clash is a result and not an error: look at [MergeResult.Conflicts] and
// [SyncReport.Outcome]. Its conflict rows are the SQL table trail_conflicts, and nothing can be committed until they
// are settled. And a transaction that may write holds the database's one writer's lock, so Commit, Sync and other
// writes wait until it ends, even in the same goroutine.
//
// The package also registers the [database/sql] driver "tabletrail". Its data source is a folder, which may be
// followed by ?at=REVISION to read a commit.
package tabletrail
