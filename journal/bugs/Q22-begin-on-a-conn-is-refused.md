# Q22: BEGIN on an sql.Conn was refused

**Found by** a tester of the fixes to files and SQL, a model.

**How it showed.** A program that had worked with 0.5.0 stopped.

**Cause.** My fix of [I8](I8-open-begin-on-a-pool-is-lost.md) refused every `BEGIN` that a call leaves open.

**Fix.** The driver refuses only a call that writes too. On a pool a bare `BEGIN` loses nothing, and its `COMMIT` fails.

**Test.** `transaction-on-one-connection-is-refused`.

**Cost.** None.
