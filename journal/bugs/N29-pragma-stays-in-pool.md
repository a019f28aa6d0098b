# N29: a dump left foreign keys off on a pooled connection

**Found by** a tester, a model, as a lead. Later calls that got that connection ran no cascades.

**Cause.** The driver never reset a connection.

**Fix.** A script that turns them off for its own writes has them off until the connection is used again. Resetting always would be worse: a program that sends the `PRAGMA` by itself, and then rebuilds a table, would get cascades that it had turned off.

**Test.** `TestADumpsPragmaDoesNotStayInThePool`.

**Cost.** Not measured.
