# W42: a count followed a name to another row

**Found by** a tester of the page's fixes, a model. A colleague corrected a row's species and added a row of the old one. The count for the first row overwrote his in the new one.

**Cause.** The fix of W3 took a `name` that left one row and came to another for a change of key. That was a guess.

**Fix.** The grid knows a row by its key, as in 0.3.0. If a name that one row alone had goes to another key, values for that row are refused until one is confirmed, and stay in the list.

**Test.** `internal/ui/e2e/value-follows-a-name.test.js`. The test of traded keys in `aim.test.js` pinned the guess, and now asks for the refusal.

**Cost.** This undoes the rest of W3's following of rows. After a trade of keys, the person must put each refused value in its row.
