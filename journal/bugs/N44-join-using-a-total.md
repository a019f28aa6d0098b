# N44: a join by `USING` on a total of `decimal_sum` found no rows

**Found by** the tester of clients and connectors, a model. 0.3.0 had it.

**Cause.** A join was written out with `ON` only for dates, times and UUIDs, so a total was compared as text.

**Fix.** It is written out for totals too. The shared column is a total if the left one is. After a `RIGHT` or `FULL` join it is one if either is, and numbers in it become text.

**Test.** `clients/join-using-a-total-finds-nothing` and `internal/query/testdata/equal_totals.txt`.

**Cost.** Beside brackets such a join may be refused, and must be written with `ON`. A join of totals with computed numbers may compare every pair, as it does with `ON`.
