# Cascades in a hold

Ben deletes the weir, and its samples go by cascade. The deletion clashes and waits. If the samples' deletion lands meanwhile and the curator keeps the weir, the samples are gone, and nobody chose that.

## The problem

A split sees a sync's net change, which doesn't say why a child went. Ben may have moved it to the weir first, or entered the weir again, or dropped the foreign key afterwards.
0.4.0 worked the cause out: it followed each child through each commit, marked tables in which a row had changed parents, and redid that after an `undo`. That was 900 lines in five files, each added for a bug.
Two kinds of cascade still landed alone (R96, R100), and two kinds of deletion waited for nothing (R102, R108).

## Options

| option | result |
| --- | --- |
| Hold whole syncs | [Measured](held-rows.md) before: 10% to 61% of rows wait |
| Two rules that went by each row's parent | Both let a cascade land alone in the prototype |
| If an ended row waits, hold all changes to each table that a cascade wrote in | All four bugs end. Of the 40 scripts that have an `ON DELETE`, seven held more than they expect. In two of those a new sample waited, and was thrown away with the rejection |
| The same, but under `CASCADE` hold only the rows that the sync ended there | Taken. All four bugs end, and new and edited samples land |

The last is safe since `CASCADE` can do nothing but end rows, and a row's ID now says whether it has ended. `SET NULL` and `SET DEFAULT` can write in any row, a new one too, so there the whole table's changes wait.
Field 75 names the table and the action. No commit is read for its edits.

Before rows had IDs, `REPLACE` looked like an edit, which is where half of the old code came from. That is still so in a commit of 0.4.0. So if such a commit has a cascade, any changed row counts as ended.
A commit from before 0.4.0 records no cascades, so there every table counts as reached. If the survey has no foreign key that acts, new rows are spared: a held deletion of 0.2.0 had otherwise taken unrelated new rows with it.
That leaves one gap. A commit that old could add a key with `SET NULL`, enter a child, delete its parent and drop the key, and that child would land with its NULL.

## What it costs

A sample that Ben deleted by hand, at another site, now waits with the cascade. A rejection brings it back, and he must delete it again.

## Rows that a query made

The model found a second leak once the old records were gone. `most-rows` held the rows that a refill had deleted, and let one of the rows that it inserted land. The merge's rule for refills only speaks of clashes.
So the split has its own: if a table lost rows and a query made some, and one of either kind waits, all the table's changes do.

## Moves

A split used to record which moves landed and which waited, and it read each commit's moves in case the net ones had been cut. Putting a row back copies its bytes, and so its ID. All of that is gone.
