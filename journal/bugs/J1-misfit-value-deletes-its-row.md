# J1: a misfit value deleted its row for everybody

**Found by** the tester of linked files, a model. R wrote the dates of a key as numbers. The sync said that those rows waited, and deleted them all.

**Cause.** A key that can't be read made a new row, which waited. The old row was not found, and its deletion went ahead.

**Fix.** [The rule for unfinished tables](../unfinished-tables.md) makes those deletions conflict rows.

**Test.** `misfit-date-deletes-the-rows.sh`.

**Cost.** A real deletion beside a new row that waits takes an answer.
