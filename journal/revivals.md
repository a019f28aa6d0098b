# A row that comes back

**Replaced by [row-marks.md](row-marks.md).** This is how it was up to 0.4.0.

docs/keys.md has the rule as users meet it.

## The problem

A revert or a restore can bring back a deleted row. To a later merge that row looked new, and a new row was taken to be no other row. The model's sweeps showed that it can be two other things:

- It is a row of the base whose trail was cut, because another row took its key in between.
- The other side has brought back the same row, under another key. The move between those keys may be older than the base, so the merge never read it.

Either way the row ended up there twice, with no conflict row. Such stories were about 3 in 5,000, even among stories made only of reverts, restores and changes of key.

## Options

To compare options, I took the stories that had failed and changed one to four steps of each at random. At a4e0015, 186 of 500 such variants failed.

| option | verdict |
| --- | --- |
| Refuse to bring back a row that has ever had another key | Not built. One renumbered row among 5,000 would make their deletion final. |
| All rows that the two sides brought back in one table are a tangle | Not built. Two people who each revert a deletion of their own would clash, and `theirs` would drop the other's row. |
| Read every move in the history, once a side has gone back | Not built. Each backlog in a storm would pay for the survey's age, for as long as `main` had a revert that its base lacked. |
| The commit records the version that it went back to, and the merge reads the moves since then | Built first, and wrong in 6 of 3,000 variants. A row whose move was held or turned down has two pasts, and they part before either version. |
| **The commit names the commits that ever moved the rows which it brings back** | Chosen (1afb0a2). None of 4,000 variants failed. |

The chosen one pays once, when the revert is committed, and finds those commits through the index of history. It follows keys and not rows, so it may name a commit too many. That can only make a tangle wider.
If more than 20,000 rows come back, it names every commit that has moved any row.

## Wrong guesses

| guess | what showed it | now |
| --- | --- | --- |
| Asking whether `main` has a revert costs a backlog nothing | `BenchmarkHotCounts` allocated 270 and 435 MB, where it had 181 and 298 | The backlog is asked first, and seldom has anything (b47e8e9) |
| A restore can tell a reused key by a deletion that an insertion follows | A row that was held back is deleted by nobody, so an edit went to the row that took its key | Any insertion on the way makes it another row |
| It is enough to mark the key that such a row comes to | 2 of 5,000 variants brought back a deleted row, under the key that it had left | Both keys are marked (0e1157c) |
| A revert need only play a commit's moves backwards | Reverting the answer to a tangle lost a row | The undone commits are read like those that a merge brings (e8d8e0f) |
| A table that both sides bring back can be merged by its keys | 10 of 45,000 stories about keys doubled its rows, since one side had rebuilt it or given it another key | It then clashes whole (84ae7cc5) |

## Two faults beside the merge

- A commit and its revert were both taken back by `undo`. The next commit still named the reverted one, which no other laptop had. Every merge of counts after it then failed for a missing chunk. The name is now dropped, and a reader passes over one that is no ancestor.
- `restore sites` after two sites had swapped numbers left each sample at the other site. No foreign key was broken, so nothing said so. It is now refused (05cf213).

## A restore that loses a move, and a split

A restore doesn't record a move whose way passes a key under which somebody inserted a row. It marks both ends as replaced, which is safe for a merge. But a split then saw an overwritten row and an unrelated new one.
`most-rows` held the first and let the second land, so `main` had the row twice. Recording the move would need the restore to know which row it was, and that is what it doesn't know.
So a table in which a restore or a revert changed keys now waits whole once any of its rows does.
