# N45: a total of `decimal_sum` was text to `lag`'s default and to `nullif`

**Found by** the tester of clients and connectors, a model. 0.3.0 had it. The 50 of `lag(total, 1, 50)` sorted below 9, and `nullif(9, total)` was 9 for a total of 9.

**Cause.** The guard followed only the first argument of those functions. It also lost a total behind a unary plus, and took `IS TRUE COLLATE NOCASE` for a comparison.

**Fix.** It follows the default and the plus, and looks through that `COLLATE`. A `nullif` with a total on either side calls a function that compares by value. Making a number of the second argument would have failed for a first one that is text.

**Test.** `clients/default-of-lag-sorts-apart-from-totals`, `clients/nullif-of-a-number-misses-an-equal-total` and `internal/query/testdata/equal_totals.txt`.

**Cost.** Not measured.
