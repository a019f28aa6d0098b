# M67: an answer doubled a row of a table that was made again

**Found by** the tester of the fixes of splits, refills and answers, a model. 0.3.0 has it too.

**How it showed.** A table was dropped, made again, committed empty and then filled from its backup with other keys. Taking a colleague's side left one row twice and lost another.

**The cause.** The new table had identities of its own, so the backup was no relative of it, and the later commit was not marked as a refill.

**The fix.** A table with a key that takes a dropped one's name, before the drop is committed, gets the identities of that table and its columns at once (`AdoptNamesakes`). Only marked copies did before.
`planCopy` still takes a query that fills it in that commit for an untraced rebuild.

**Test.** `merges/table-made-again-and-filled-later-loses-a-row`, and the stories of a table that is made again in `merge/testdata/refills.story`.

**The cost.** Not measured.
