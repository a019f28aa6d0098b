# M67: an answer doubled a row of a table that was made again

**Found by** the tester of the fixes of splits, refills and answers, a model. 0.3.0 has it too.

**How it showed.** A table was dropped, made again, committed empty and then filled from its backup with other keys. Taking a colleague's side left one row twice and lost another.

**The cause.** The new table had identities of its own, so the backup was no relative of it, and the later commit was not marked as a refill.

**The fix.** A query also counts as a refill if it reads a table that began as a copy, and that has the same column names or fills a table that was committed empty (`readsFormerCopy`).
The first fix gave the new table the dropped one's identities. It was undone, since it caused [S60](S60-import-missed-a-remade-table.md) and four more bugs.

If the new table has other columns than its backup and was committed with rows, the backup is not recognised. Altered rows under unused keys are then new ones, which is the open case of [M56](M56-refill-in-batches-doubled.md).

**Test.** `merges/table-made-again-and-filled-later-loses-a-row`, and the stories of a table that is made again in `merge/testdata/refills.story`.

**The cost.** An unrelated table that was once rebuilt may be taken for a backup, which gives a tangle where the side has also lost rows. Time was not measured.
