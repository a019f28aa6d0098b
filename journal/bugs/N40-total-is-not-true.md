# N40: a total of `decimal_sum` was no longer `TRUE`

**Found by** the tester of the last fixes of the page and SQL, a model. It came with the fix of N37, and was never released.

**Cause.** `TRUE` went through the reader of numbers, so `IS TRUE` became a comparison with 1.

**Fix.** A test of truth is left alone.

**Test.** `clients/total-is-not-true` and `internal/query/testdata/exact_totals.txt`.

**Cost.** None is known.
