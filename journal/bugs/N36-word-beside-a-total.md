# N36: a word beside a total of `decimal_sum` equalled 0

**Found by** the third tester of clients and connectors, a model. It came with the fixes of N17 and N34, and was never released.

**Cause.** A cast to `NUMERIC` makes 0 of any word. SQLite's `decimal` collation ignores letters too, and misplaces `1.0e-07`.

**Fix.** Totals have a collation of our own, which reads exponents and puts words after numbers. What may be a word is no longer cast.

**Test.** `internal/query/testdata/exact_totals.txt` and `clients/words-beside-decimal-sum-equal-zero`.

**Cost.** Sorting totals calls Go for each comparison. It was not timed.
