// Package moves merges the rows that can't be merged by their keys.
//
// A key says which row is meant only until somebody changes it, or gives it to another row. The same goes for the
// values by which a child refers to its parent. Commits record the moves of keys, and so tell which row is which:
//
//   - A [Route] (route.go) lists the records between two versions, and a [Trail] (trail.go) follows one table's rows
//     along it.
//   - A [Log] (reuse.go) finds the keys that were deleted in one commit and given to a new row in a later one.
//     To hold such a row, or to turn it down, uses its key again (reuse_withheld.go).
//   - A knot (knots.go) is the keys of a tangle that has been answered. No trail is believed among those.
//   - The rows that a side lost and those that its refills added (refills.go) may be the same, and so stand or fall together.
//   - retrace.go keeps the record right when a table is taken from another version, and prune.go before a commit.
//   - revived.go ties a row that comes back to the keys that it has had.
//
// [Merge] runs after the merge by key, and does again what that can't have got right:
//
//  1. It tracks each key that a row left or came to, if both sides had to do with it, and the children that depend on
//     such a key (track.go, links.go).
//  2. It finds the three versions of each row under those keys, and reads each reference as a parent (row.go).
//  3. It joins the rows between which a key or a referenced value passed into groups. A group in which anything
//     clashes is a tangle (judge.go).
//  4. It writes a clean group out. A tangle stays wholly ours, and is one conflict (write.go).
//  5. A move that nobody recorded is a guess, and only ever makes a conflict (guess.go, likeness.go).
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
