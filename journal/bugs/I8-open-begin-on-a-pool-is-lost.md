# I8: a BEGIN that was left open on a plain sql.DB was dropped

**Found by** the project's own review of the driver, by a model.

**How it showed.** `Exec("BEGIN; INSERT ...")` returned no error, and the row was gone.

**Cause.** The pool closed the connection after the call had returned. Only `DB.Exec` and `DB.Query` refused such a script.

**Fix.** The driver refuses it, so every path does. The driver can't tell an `sql.Conn` from the pool, so it refused a bare `BEGIN` there too, which was [Q22](Q22-begin-on-a-conn-is-refused.md).

**Test.** `begin-left-open-on-a-plain-pool-is-lost` and `TestNoFailedTransactionKeepsTheLock`.

**Cost.** A script on a plain pool is split once more.
