# N43: equal totals of `decimal_sum` fell into two groups

**Found by** the tester of clients and connectors, a model. 0.3.0 had it. `GROUP BY`, `DISTINCT`, `UNION`, `INTERSECT` and `EXCEPT` told `12.5` from `12.50`.

**Cause.** Only what was sorted or compared in writing got the exact collation.

**Fix.** Terms of `GROUP BY`, results and arguments under `DISTINCT`, and the columns of a compound that compares get it too.

**What failed.** The guard read a view's columns from its rewritten text, where the new `COLLATE` hid that a column is a total. It now reads the view as it was written. That also mends a filter on a view's `max(total)`.

**Test.** `clients/equal-totals-fall-into-two-groups`, `clients/except-keeps-a-total-that-was-paid` and `internal/query/testdata/equal_totals.txt`.

**Cost.** Such a query is refused if it has a star that can't be written out, which N50 has made rare. The time was not measured.
