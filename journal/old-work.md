# Work from before rows had IDs

Commits of formats 1 to 4 left no mark in the rows that they moved or replaced. The merge traces them by their trees of moves and their lists of deleted keys, and ties those keys into groups. That missed [Cav7](bugs/Cav7-stale-edit-lands-on-a-row-that-an-old-release-retyped.md): in 0.3.0 a retyped row and an edited row have the same bytes. Such work may still be unsent on a laptop, and must land.

## Options

| option | outcome |
| --- | --- |
| Merge only work of format 6, and have a curator with 0.6.0 take the rest | It would delete about 1,500 lines, but unsent work would be stranded. Not built. |
| Take every old edit for a retyped row | Cav7 passed. But two edits of one row became a tangle, whose answers dropped the other side's additions. Three scripts and two tests failed, and it was undone. |
| A conflict row only for the stale side's cells | Not built. The old side's name would merge unasked, so to keep the depth would still put it on the ford. |
| One blunt rule | Built in 0438b186, and undone. The next four parts are about it. |
| **Keep the tracing, and ask cell by cell and child by child** | Taken: see [the last part](#what-ended-it). |

## The rule

- A table whose keys old work changed is not matched at all. The merge already knew how to take such a table whole, with the children whose references could mean two things.
- In any other table, a row that old work and the other side both changed clashes in every cell that differs. So `ours` and `theirs` each give one side's row, and one statement keeps both sides' edits. Counts to which both sides only added still add up, if nothing else in the row was changed.
- A parent that old work may have replaced is in a tangle with the other side's children. Format 4 records that. Before it, any edit but of a count may be one.

## What it took

- **Parents that trade places unseen.** If two sites have no cell but their key, a swap changes nothing in their table, so nothing clashed. The family now clashes if the old side also changed a reference. Going by the swap alone would never let a hold of it land cleanly, since the hold puts the rows back and keeps the commit.
- **Only the rows that old work changed.** At first any old edit in a table was enough, so one old insertion made two later edits of another row clash. The model's calm stories showed that. They now start with an older release only for new rows and additions to a tally, since its other edits may clash by this rule.
- **One restart.** At first the step started afresh for each such table. The scripts in `unmarked` have 200 tables, so all are now given up at once. One of them takes 35 CPU seconds, as on 0.6.0.
- **A revert of an old deletion** used to mark its table as refilled, which would now clash whole. So did every table on the branch `before-upgrade`. Both now name only the tables whose keys changed.
- **Uncommitted old edits** first made all changed rows one tangle, so an import's answer dropped an addition. That is now so only in a table with children.

## What it cost

Of the 200 tables in `landed-shuffle-meets-stale-edits`, 105 have conflict rows, against 95 before. Of 98 other scripts that use an old release, four met a new question. A laptop that only adds a row, to a table whose keys an old commit has changed since its last sync, now waits as a whole table. So does one whose base is older than the hold of such a commit. An open merge of an old release may ask again about a tangle that it had settled.

The code is no shorter: about 450 lines of tracing went, and as many came for the cells, the parents and the families. The trees of moves are still read, by `moves.Ties`, to tell which old answer or hold was about which row.

## Why it was undone

The tests of the archives in `testdata/released` had not been run with it. Eight of them failed, in two ways.

**A table that clashes whole has no right answer.** One change of a key made all of `sites` clash, in reviews that the old release had left open over single cells.

| archive | with the rule |
| --- | --- |
| `1.zip` | An open merge about one name asked about that site together with thousands of its counts. |
| `2.zip` | The open review's tables had another hash. The curator's `theirs`, meant for one row, also undid colleagues' landed counts: Brook 4, Mill 2 and Weir 63 all became 0. An addition of 3 from another laptop waited. |
| `3.zip`, `4.zip` | The open review's tables had another hash. After `theirs`, Mill's 7 was 0, and Ben's additions waited as a clash over the table. |

Each of those was asked, but neither side had all the counts, and the tracing had merged them unasked. So the tests could not be given answers that led to the same values.

**Rows that both sides changed asked more.** That alone failed the three tests of `2-reviews.zip`, and is what the rule meant to do. It is also the part that ends Cav7.

## What ended it

The tracing of keys stays, and `merge/rows_retyped.go` adds two questions. Both are only about a row in which a commit of 0.3.0 or earlier changed more than counts, since 0.4.0 records a retyped row.

- If the other side changed that row too, each cell that differs clashes, with its true base. So `add` works, and one statement keeps both edits.
- If the other side gave it a child, the edited cells clash, and so does each incoming child. A tangle was not used, since none of its answers keeps both an ordinary edit and the child.

| what was tried | what came of it |
| --- | --- |
| The rule in every merge | `2.zip` and `3.zip` opened with other tables, since their open reviews asked more. `theirs` for all then dropped a landed count. |
| No rule where an earlier release has merged already | Taken. Those archives open as they were left, and the audit of old merges lists no more than before. |
| No question about counts | Not built. An addition to the weir would go to the ford unasked. The price is that `resolve --ours` for a clash of old names now also turns down the addition beside it, as its conflict row shows. Three tests of format 2 now keep both edits first, and demand the same values as before. |
| No question if the row clashes anyway | Not built. The curator would choose a name, and the other side's depth would go to that row unseen. |

**One more case.** Today's revert of such a commit puts the weir back as an edit of the ford, so a stale depth for the ford landed on the weir. That revert is now marked as old work.

**What it costs.** Uncommitted edits of 0.4.0 are asked about too, since nothing records which release made them. The reason for such a held child reads "someone else deleted the row". Of 181 runs of the scripts that use an old release, one met a new question. It adds about 290 lines.
