// Package conflict lets people settle what a merge could not decide.
//
// [Merge] and [Apply] run a merge (package merge). If it has conflicts they return an [Open] merge, which is stored
// beside the working set until every conflict has an answer. An Open holds no tables of its own, since people may edit
// the working set with plain SQL in between. A caller does this:
//
//  1. [Open.Rows] lists the conflicts.
//  2. [Open.Begin] starts a [Statement], which answers some and passes over those that are refused.
//  3. [Open.Refresh] checks the tables again after any change. It drops the conflicts that no longer hold, and adds
//     those that a decision caused. So the tables are valid whenever none remains.
//  4. [Open.Save] stores the merge, and [Open.Notes] gives what the commit that ends it keeps.
//
// Afterwards, [Decisions] tells an author what became of their work.
//
// Read the files in this order:
//
//   - The open merge: open.go, start.go, listing.go and refresh.go. A conflict gets its authors in authors.go.
//   - Carrying out an answer: answer.go. It goes on in put_*.go for a cell, a row or a definition, in constraint*.go
//     for a broken constraint, and in dependencies.go and repair_view.go for a broken view or foreign key. They read
//     the sides through sides.go, find rows by their IDs in counterparts.go, and change schemas through alter.go. edits*.go keep them from undoing an edit by hand.
//   - Keeping a deleted row: kept_row.go, and put_children.go for what went with it. doubts*.go ask about the children that
//     may have gone for another reason. final*.go refuse what only a revert can do, and way_on.go says what to do instead.
//   - A review of several sources, which ends as if they were merged one at a time: series*.go, then turn*.go.
//     standing.go, included.go, series_closed.go and promise.go keep an answer from giving anything but what its row shows.
//   - A merge that an earlier release left open: reopen.go.
//   - Telling people: consequences.go, decisions.go and affected_rows.go.
//
// Its tests are with those of package merge, since each of them merges and then settles, through SQL as a user would.
package conflict
