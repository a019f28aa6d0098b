// Package counts decides what becomes of a count that both sides of a merge changed.
//
// Only additions add. A commit records how much SET n = n + x added to each cell, and nothing about any other change. A
// side has only added to a count if the count has changed, since the base, by exactly the sum of its additions that
// still stand. Whatever else changed it, known to this package or not, leaves a difference, and then the side has set it.
//
// Additions to an INTEGER are recorded too. They only make equal numbers clash, and allow the answer add.
// Of those to a REAL or a DECIMAL a commit records only the cell, in which equal numbers clash if both sides added.
//
// An addition no longer stands if a later commit of that side left it out: by holding its row back, by rejecting or
// reverting it, or by taking the other side of a conflict. If the base has the addition, nothing accounts for its loss, and so that sets
// the count. held.go and held_twice.go have the exceptions.
//
// Read record.go for what a commit records, and compare.go for the rule. A [Book] (book.go, omissions.go) indexes what
// commits recorded, and a span (span.go) sums that up for one side. cancelled.go finds the counts that changed although
// their numbers did not.
package counts
