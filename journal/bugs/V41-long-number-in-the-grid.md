# V41: the grid rounded a long whole number in a REAL

**Found by** the tester of the clients, a model. It is [F123](F123-long-number-in-a-real.md), typed into the page.

**Cause.** `Column.Parse` lacked `KeepsDigits`.

**Fix.** It calls it.

**Test.** `long-number-is-rounded-in-a-real.test.js`.

**Cost.** None.
