# N48: after the statement `COMMIT` in a Go `Tx`, `Rollback` undid nothing

**Found by** the tester of clients and connectors, a model. Later writes of the `Tx` were saved one by one, and `Rollback` returned nil.

**Cause.** `COMMIT`, `END` and `ROLLBACK` ended the session's transaction, and `database/sql` went on using the connection as a `Tx`.

**Fix.** Those statements are refused in a `Tx`, which stays open. Savepoints work as before.

**Test.** `TestAStatementDoesNotEndATx`.

**Cost.** A program that ran `COMMIT; BEGIN` in a `Tx` must start a new `Tx`.
