# N37: `coalesce(total, 'none')` was not among the totals

**Found by** the tester of the fixes of the page, files and SQL, a model. It came with the fix of N36, and was never released.

**Cause.** A total was made a number, and we left it to the cast's affinity to make one of the other side. What might be a word had no cast, and so no affinity.

**Fix.** Every side of such a comparison goes through one function, a query's rows too. It makes a number of a text that spells one, and leaves a word alone. So nothing needs to know any more which expressions may be words.

**Test.** `internal/query/testdata/exact_totals.txt` and `clients/total-or-word-is-not-among-totals`.

**Cost.** A text column that is compared with a total is no longer looked up in an index. It was not timed.
