# U6: a wide query panicked

**Found by** the tester who kept a real survey, a model. A sum of 330 columns ended with a stack trace.

**Cause.** The embedded SQLite has a stack of 64 KB, which runs out before its limits on depth are reached.

**Fix.** That panic becomes an error that says what to do, and the connection is dropped. The library gives no way to set the size of its stack. Lower limits would refuse constraints that are stored already, and would miss mixed shapes. So these queries are refused, where a plain SQLite answers them.

**Test.** `season/sum-of-many-columns-panics`, `season/union-of-many-columns-panics` and `TestSQLThatIsTooDeepIsRefused`.

**Cost.** None.
