# M63: a sync hung after a large refill

The tester of the merge's fixes, a model, found it.

**How it showed.** One edit beside a refill of 20,000 rows made a sync take 29 s, and the time grew with the square of the rows.

**The cause.** `identify` searched the whole chain for a twin once for each of its rows.

**The fix.** It searches once. That made the time linear, but at about 0.15 ms of processor time for each row, and the tester's 150,000 rows still took over 30 s on a busy machine. So a table also clashes whole once more than 50,000 keys are in doubt together.

**Test.** `merges/sync-hangs-after-a-large-refill`.

**The cost.** Past that limit an answer takes one side's whole table, and not only the refilled rows.

**The answer was slow too**, if a foreign key referred to the table. `resolve --theirs` takes all the rows out, and looks each key up before it puts that row back. Each lookup moved a cursor over all the deleted rows after it.
`Rows.Find` now gets a whole key directly. For 24,000 rows on a busy machine, the answer's processor time fell from 16.3 s to 0.5 s.
`TestFindingAKeyReadsNoneOfTheDeletedRowsAfterIt` counts the chunks that such a lookup reads.
