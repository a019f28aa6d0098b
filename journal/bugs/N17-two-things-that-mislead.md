# N17: `decimal_sum` compared as text, and a JSON Lines row's default depends on other rows

**Found by** the tester of clients and connectors, a model.

`HAVING decimal_sum(cost) > 50` kept a total of 9, and 9 sorted above 100.

**Cause.** The function gives text, as it does in SQLite.

**Fix.** The guard sorts its result by SQLite's `decimal` collation (see N33), and casts it where it is compared with what may be a number. It follows the result through aliases, subqueries and views. Such a comparison is exact to 15 digits.

**The default.** A new row of a JSON Lines file that left a member out got NULL if another object had that member, and the default if none had. R's jsonlite leaves out a member that is `NA`, so the default would turn a missing count into 0. The first kind of file can be read in two ways, and is now refused if the column has a default. `--verbatim` takes NULL.

**Test.** `internal/query/testdata/exact_totals.txt` and `clients/omitted-member-gets-no-default`.

**Cost.** Not measured.
