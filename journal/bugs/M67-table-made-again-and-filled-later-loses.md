# M67: an answer doubles a row of a table that was made again (open)

**Found by** the tester of the fixes of splits, refills and answers, a model. If a table is dropped, made again, committed empty and then filled from its backup with other keys, an answer can leave one row twice and lose another.

**Cause.** Probably, the new table is no relative of the backup, so `copiesRowsOf` in `query/refill.go` doesn't mark the later commit as a refill. 0.3.0 has it too.

No fix was tried.

**Test.** `merges/table-made-again-and-filled-later-loses-a-row`, which is expected to fail.
