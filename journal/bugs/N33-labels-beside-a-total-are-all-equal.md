# N33: texts that were worked out from `decimal_sum` all equalled each other

**Found by** the tester of the fixes to files and SQL, a model. It came with the fix of N17, and was never released.

`CASE WHEN decimal_sum(cost) > 50 THEN 'over' ELSE 'ok' END` equalled `'over'` for every row.

**Cause.** Every call got SQLite's `decimal` collation. That ignores letters, and passes up to the expressions around it.

**Fix.** Only what is sorted or compared gets it. `min`, `max` and a comparison end it with `COLLATE BINARY`. `DISTINCT` and `GROUP BY` got it with N43. A comparison with an unquoted number is still exact to only 15 digits, so write a longer one in quotes.

**Test.** `internal/query/testdata/exact_totals.txt` and `clients/label-beside-decimal-sum-equals-every-label`.

**Cost.** Not measured.
