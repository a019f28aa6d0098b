# Q8: the history lacked the values that `ALTER TABLE` writes

**Found by** the tester of SQL and the clients, a model.

**How it showed.** After `ADD COLUMN gear TEXT DEFAULT 'kick net'`, no version of a row had that value. After a key went from `TEXT` to `INTEGER` and back, so that `'007'` became `'7'`, the row had no history under its key (Q17).

**Cause.** Versions came only from a commit's edits, and a change of schema has none.

**Fix.** A commit whose schema alters a row's value has a version of that row (internal/data/lineage/rewrites.go). A merge has one only for a value that no parent has. The other option was to show the default in all earlier versions, but then the history would credit a value to somebody who never wrote it.

**Test.** Both scripts, and `TestVersionsHoldEveryEditWithOrWithoutAKey`, which now demands a version wherever a snapshot differs from its parent's, and every present value in some version.

**Cost.** A query of all rows' history builds the snapshots around each such commit, and lists each row once more. One row's history builds none, unless its key changed type.
