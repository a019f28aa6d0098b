# M10: formulas that set a count were recorded as additions

The first pass of testing found it, and a second tester showed it again. Both were models.

**How it showed.** `coalesce(n + extra, 0)` on two laptops made 10 into -10. So did an amount that read the count's table under a name in single quotes.

**The cause.** The fallback of `coalesce` was ignored whatever could make its first argument NULL. Strings were never taken for names.

**The fix.** The fallback is ignored only after the count itself, or the count and a written number. Otherwise every argument must add. A string counts as a name where a table may stand.

**Tests.** `merges/coalesce-fallback-recorded-as-addition`, `merges/amount-that-reads-its-count-adds`, and a story about `coalesce`.

**The cost.** `coalesce(n + ?, ?)` now sets the count. `coalesce(n, 0) + ?` adds as before.
