# J24: a half-written table deleted the rest of its rows

**Found by** the tester of linked files, a model. `ogr2ogr -overwrite` was killed between two transactions, and the next sync deleted every row that it had not reached.

**Cause.** A replaced table waited only if it was empty.

**Fix.** [The rule for unfinished tables](../unfinished-tables.md) makes those deletions conflict rows.

**Test.** `half-written-table-deletes-the-rest.sh` and `TestAWriterThatIsStoppedLosesNoRowsUnasked`.

**Cost.** A data frame that drops over five rows takes one answer.
