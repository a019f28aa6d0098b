// Package merge joins two or more versions of a database, cell by cell.
//
// A merge is a pure function of a base, ours and theirs: no clock, map order or platform enters it. Whatever it can't
// decide becomes a conflict (package record), and meanwhile the tables hold our side of that. Settling conflicts is the
// job of package conflict, which this one knows nothing of.
//
// A [Merger] keeps our tables in an editor and takes in one source after another. Each source is one step, which
// works on copies, so that a step that fails or is only a trial leaves nothing behind. Its cost follows what theirs
// changed: our rows are looked up, not scanned.
//
// Start with merger.go, step.go and rows.go. They are all that runs when people only edit rows. In full, a step does
// this:
//
//  1. Find the base (package bases). Several nearest ancestors are merged into a virtual one.
//  2. If one side gave a table a new key, convert the other two versions to it (newkey.go).
//  3. Merge the catalogs into a plan for each table (package definitions).
//  4. For each row that theirs changed, look ours up and merge the cells (rows*.go). Package counts decides a
//     count that both sides changed.
//  5. Merge again, by their IDs, the rows whose keys changed and the children that depend on them (package moves, by
//     way of rows_moved.go and past.go). After commits from before format 5, the table may clash whole instead
//     (untraced.go).
//  6. Check what was written against the constraints, views and foreign keys (constraints.go).
//
// If theirs changed far more than ours, the step runs in the other direction (reverse.go).
package merge
