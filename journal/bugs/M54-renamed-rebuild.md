# M54: a renamed rebuild was taken for a dropped table (partly open)

The merge's model found it.

**How it showed.** A table was rebuilt through a view and later renamed. A colleague who had edited it was told that it was dropped, and `ours` left both tables.

**The cause.** Such a copy inherits no columns, so it never got the table's identity. Only its name tied the two. The first guess, that `handOver` withheld the identity, was wrong: that happens only without a key.

**The fix.** `AdoptNamesakes` gives a marked copy the identities of the table whose name it takes.

**Test.** `merges/renamed-rebuild-is-taken-for-a-dropped-table`.

**The cost.** Not measured.

**Still open.** Four kinds of table are still tied by their names alone. Each has a script that is expected to fail.

| the table | why it gets no identity | script |
| --- | --- | --- |
| is typed in again | Giving it the identity was tried and undone, since that caused [S60](S60-import-missed-a-remade-table.md). | `table-typed-in-again-and-renamed-is-taken-for-dropped` |
| has no key | A different identity is how a merge knows that its hidden keys are unrelated. | `keyless-table-typed-in-again-and-renamed-is-taken-for-dropped` |
| was committed before it took the name | Colleagues may know it by the identity that it has. | `swapped-in-table-that-is-renamed-is-taken-for-dropped` |
| is made after the drop was committed | The last commit no longer has the identity. | `table-made-again-later-and-renamed-is-taken-for-dropped` |

A schema could name its predecessor, for `table.Match` to follow. That was not built, since merges, answers and the index of history all assume that two versions of a table share an identity or a name.

A rule in the merge alone was tried too. The dropped table, and any new table that had its name on the way, clash whole as a family. That passed all four scripts.
But an unrelated table that had once had the name was dropped by the answer, where today both stay. Asking for equal column names would narrow that, and was not built: a family's conflict is no longer one of existence, which `repeatDropConflicts` needs to protect a second source's edits.
Today's fault leaves a table twice and loses nothing, so the rule was dropped.
