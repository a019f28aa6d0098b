// Package moves merges the rows that can't be merged by their keys.
//
// A key says which row is meant only until somebody changes it, or gives it to another row. The same goes for the
// values by which a child refers to its parent. A row's ID (table.RowID) says so for good.
//
// [Merge] runs after the merge by key, and does again what that can't have got right:
//
//  1. It tracks each key that a row left or came to (shifts.go), if both sides had to do with it, and the children that
//     depend on such a key (track.go, links.go).
//  2. It finds the three versions of each row under those keys by their IDs, and reads each reference as a parent (row.go).
//     Two new rows under one key may be one (inserts.go), and may be parted again (regrouped.go).
//  3. It joins into groups the rows between which a key or a referenced value passed, and those that a query may have
//     made from each other (refills.go, copies.go, shared.go). A group in which anything clashes is a tangle (judge.go).
//  4. It writes a clean group out. A tangle stays wholly ours, and is one conflict (write.go).
//  5. A new row that only looks like an ended one makes a conflict, and never decides anything (guess.go, likeness.go).
//
// Our changes may be many, so they are read only if a [Log] of our commits names a key that theirs uses. Commits from
// before format 5 left no IDs, and get one wary rule (old.go, doubts.go).
package moves

import "tabletrail/internal/data/merge/record"

// A Side is one of the three versions in a merge.
type Side = record.Side

// The sides.
const (
	Base   = record.Base
	Ours   = record.Ours
	Theirs = record.Theirs
)

var (
	bothSides = [...]Side{Ours, Theirs}
	allSides  = [...]Side{Base, Ours, Theirs}
)
