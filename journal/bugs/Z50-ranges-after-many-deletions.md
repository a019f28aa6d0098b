# Z50: short ranges after many deletions took their square

- **Found by** a tester of the fixes, a model.
- **How it showed.** After 150,000 uncommitted deletions, a query with a short range for each row did not end in 20 s of CPU.
- **Cause.** A range has no prefix, so the fix of [Z35](Z35-lookups-after-many-deletions.md) did not stop it at its end.
- **Fix.** `Cursor.Between` ends a move at a deletion outside the range, in either direction. The query takes under a second.
- **Tests.** `ranges-after-many-deletions-never-end`, and `TestASeekInARangePassesNoOtherDeletions`.
- **Cost.** Two comparisons for each deletion passed. Those inside a range are still stepped over ([Y130](Y130-open-ranges-after-many-deletions.md)).
