# Cav38: a row that had left a part stayed in the file

**Found by** the tester of linked files, a model.

**How it showed.** A program had it open in WAL mode, and a copy for a mail had the row.

**Cause.** See [the terms of a part](../terms-of-a-part.md).

**Fix.** That page has it too.

**Test.** `row-that-left-stays-beside-a-wal`.

**Cost.** One checkpoint. If a reader is in the middle of a query, that fails, and the sync says so.
