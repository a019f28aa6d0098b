# S49: a logger's daily import gets slower each day (open)

**Found by** the tester of the fixes to files and SQL, a model.

With 10,000 rows a day under one name, it took 0.16 s on day 1 and 1.56 s on day 41 (one run each, on a busy machine).

**Cause.** Since the fix of S30, up to 100,000 rows of every earlier import of that name are compared.

**It is open.** No fix was tried, since there was no time to test one. The fix that caused it stays, because stopping early would miss an overlap at a file's end, and double its rows.

**Test.** `sheets/daily-import-reads-every-earlier-one`.

The script counts reads from files, and no longer takes the processor's time. It gives 3,585 against 343, and with 0.3.0 it gives 231 for both.
