# Merging by the row's ID

[row-marks.md](row-marks.md) says why a row carries its ID. This is what the merge made of that. It replaces the mechanisms of [identity.md](identity.md), [knots.md](knots.md), [refills.md](refills.md) and [revivals.md](revivals.md).

## The problem

The merge found a row's three versions by playing each commit's moves along a route, and then corrected that for reused keys, refills, answers and rows that came back. With IDs, two versions of a table say it all.
A prototype did just that, and passed the 29 merge cases. It left three things open: it read all of our changes for each backlog, it knew nothing of commits from before the marks, and it couldn't tell a new row from one that a revert brought back.

The judging of groups and the following of references stayed as they were. Only the question of which row is which was replaced.

## Not reading our side

A key that theirs edits needs one look-up, since the IDs of the base and of ours are then at hand. Two questions are left. Has ours moved the parent of their new child? And has ours the same new row under another key?

| option | verdict |
| --- | --- |
| Compare our whole side with the base | The prototype. A lander would do it for each of hundreds of backlogs. |
| Look the parent up in the base | The base's trees are not built, and building them costs what our side changed. |
| Each commit lists digests of the keys that it shifts | Taken. One log of those serves a whole batch, and our changes are read only on a hit. |

A commit lists at most 64. Reading the edits of a larger one made a backlog of 600 rows take 400 ms beside a recode of 250,000, where 0.4.0 took 10 ms. Keys are now looked up in such a commit's edits, and it takes 10 ms again.
In `TestOurChangesAreNotReadForMovesElsewhere` a backlog reads 15 chunks beside 200 edits, and 19 beside 14,000.

The lists are the one record that every writer of commits must still keep right, and three were wrong at first. A table that is stored whole listed every key. A merge that turns a row down has no edit that removes it.
And holds that are only edits take a short cut past the code that lists, so a new child silently got another parent after a held swap. The model found that one.
So the merge no longer rests on the lists where it can see for itself: once a tracked key has another row in ours than in the base, our changes are read.

## Commits from before the marks

| option | verdict |
| --- | --- |
| Go by IDs alone | The prototype. An old swap looks like two edits, and a note landed on the wrong row. |
| Give old work IDs as it is merged | Not built. It needs the routes that were to go, and a laptop that goes on from its old commit has the other IDs. |
| Doubt all that a side changed, if it has any old move | Not built. During an upgrade every addition to a busy count would clash. |
| Doubt the keys that old commits moved, or deleted and filled again | Taken. Only a refill or an untraced rebuild doubts all. |

"Old commits since the base" was too few. A hold, an answer or a rejection of an old swap is a new commit, and still leaves no mark. So the old work behind those counts too.
To follow that through every merge that decides would be more exact, but overlapping reviews would pass the doubt on for ever. So it stops after one step.
A row that has a birth is never in doubt, which keeps the groups small.

One commit that deleted a row and typed another in under its key still passed for an edit, as each earlier release had documented. Each of the four was made to commit that, and the `UPDATE` with the same result.
Up to 0.3.0 the two commits have the same snapshot and edits, and no fields, so nothing can be done. 0.4.0 adds field 71, which names the table and no key. Every key that such a commit edited there is now in doubt.

## Rows that a query made

The plan was to tie all that a side lost to all that it added, once a query had made any row. On a shared branch that would put every colleague's new rows into one tangle, and the answer `theirs` would delete them.
So only rows that a query made are tied, and those that come back when a query's rows go. The model then widened that twice.

- A copy can get into a tangle by way of its parent. Its original must come too, or an answer deletes a row that both sides have.
- One side can bring back a row of which the other has kept a copy. The base has neither, so nothing was lost on either side.

More came from reading the tests that had been changed, and from trying to break it.

- A row that two copies of a folder both commit can be renumbered by a query on one of them. Their new row is now tied to our copies if our side bore it too.
- A child that is typed in again, just as it was, under a parent that took the old one's key passes for the old child. An edit of it now clashes.
- That was one level too few. A visit keyed by its site passed for the old site's, and took a colleague's counts along. A row whose key names a replaced ancestor is now another row.
- A rebuild that renames a column gave a tangle whose other sides had NULL there, so their answer emptied it. Such a table clashes whole.
- A row that was edited before a plain refill equalled no committed row, so two additions made a tangle. The working set now keeps a table's rows when it is copied or emptied, as it did when it was dropped.
- Equal copies that both sides made are one row. A tangle that took that in left its original out, so `base` lost it.

## A column whose values have moved

One side copies a column to another and drops it. An answer that put a row as the other side had it then left that row with neither value.

| option | verdict |
| --- | --- |
| Refuse that answer | Not built. It may be `ours`, which must always end a merge. |
| Make the table clash whole | Built first. But this is how the guide changes a unit, and one corrected key would cost a laptop all its work in the table. It also missed a deleted row that comes back. |
| Keep the column, with a conflict of its own | Taken. The other rows land, and the values go only if the curator lets the column go. |

## A table that was copied and dropped

Keeping the original for a colleague's edit left its rows in both tables. They now take one answer. The question was which tables are its copies.
To suspect every new table needs no record, but `resolve --theirs` would then drop tables that have nothing to do with it. So a commit names the tables that each query read. A copy by way of a file leaves no such record, and nor does one that 0.1.0 made.

## Counts

An addition was recorded under the key that its row had then, and the merge followed routes to every adding commit. The amount is now followed by the row's mark, and the book of additions is indexed by first key and birth.

## Wrong guesses

- **A table that loses its key can be merged, since its rows keep their IDs.** Its new rows can't: both sides imported one file, one before and one after, and each row was there twice. It clashes whole, as before.
- **Knots can go.** As ties between rows they can. But they were also how two curators' answers about one tangle met, so the notes are still written.
- **Equal IDs without a birth are one row.** An old move to a key and somebody's insert under it give the same ID. Such rows are now one only by the rule for two inserts.
- **`internal/data` would lose 6,000 lines.** It lost about 1,300. `merge/moves` went from 5,468 lines to about 4,300: 3,100 of routes, reuses and the like went, and 1,900 came for the log, the rule for old commits, copies and inserts.
  The estimate counted whole files as gone, and allowed little for those. Answers grew by 1,200 lines meanwhile. The rule for old commits, over 500 lines, can go once no survey has unmerged work of 0.4.0.
