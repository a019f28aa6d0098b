# N34: `min(decimal_sum(cost), 50)` gave 50 for a total of 9

**Found by** the third tester of clients and connectors, a model. The fixes of N17 and N33 had left it.

**Cause.** A total is text, which SQLite puts above every number. A collation orders two texts, and does nothing between a text and a number.

**Fix.** A number that stands in for a total is spelled as text too, in `min`, `max`, `coalesce`, `CASE`, `nullif` and a compound query. Row values, an `IN` with a query and a `RANGE` frame compare as numbers. A star that brings numbers into a column of totals is refused, since there is no expression to change.

We weighed making numbers of the totals there. But `coalesce(decimal_sum(cost), 0)` would then have lost its digits.

**Test.** `internal/query/testdata/exact_totals.txt` and `clients/decimal-sum-beside-a-number-compares-as-text`.

**Cost.** `coalesce(decimal_sum(cost), 0)` of no rows is the text `0`, and was the number. It was not timed.
