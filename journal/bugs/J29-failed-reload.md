# J29: a reload that failed emptied the table

**Found by** the tester of linked files, a model. A script ran `DELETE FROM visits`, its append failed, and the sync deleted all 500 rows.

**Cause.** The guard for an empty table applied only where the triggers were gone.

**Fix.** [The rule for unfinished tables](../unfinished-tables.md) makes those deletions conflict rows.

**Test.** `failed-reload-empties-the-table.sh` and `TestAWriterThatIsStoppedLosesNoRowsUnasked`.

**Cost.** Deleting half of a table on purpose takes one answer.
