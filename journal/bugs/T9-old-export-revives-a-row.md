# T9: an export of 0.4.0 brought back a deleted row without a key

**Found by** the tester of the operator's tools, a model. The row had been edited in the file, and deleted by a colleague.

**Cause.** Such a file has no labels, and a deleted row was recognised only by equal cells.

**Fix.** If this laptop exported to that path, any new row may be one that was deleted since, and the import asks for the base.

**Test.** `old-export-revives-a-deleted-row-without-a-key.sh`.

**Cost.** One question.
