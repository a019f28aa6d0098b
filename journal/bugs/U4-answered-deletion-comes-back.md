# U4. Answering a dropped column overturned an answer about a deleted row

**Found by** the tester who kept a real survey, a model.

**How it showed.** A curator took a deletion, and then let an earlier branch's column go with `resolve --ours`. The deleted jar came back.

**Cause.** Without the column, the deletion's conflict row showed another `ours`, so it asked again, and the same `resolve` answered it.

**Fix.** An answer about a deleted row keeps a digest of each column, and stands if columns have only gone. And `resolve` leaves open a row that it has caused to ask again, if that had another answer than `ours`. A second call then ends the merge.

The test of that found one more case. `ours` for a constraint changes rows, and so could take away the conflict of a later branch, whose answer was then dropped in silence. That row now asks again.

**Tests.** `answered-deletion-comes-back-with-dropped-column`, and `TestResolveLeavesOpenWhatWasAnsweredOtherwise`.

**Cost.** Each such answer stores some bytes more for each column. No time was measured.
