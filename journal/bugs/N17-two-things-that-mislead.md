# N17: `decimal_sum` compared as text, and a JSON Lines row's default depends on other rows

**Found by** the tester of clients and connectors, a model. It is **partly mended**.

`HAVING decimal_sum(cost) > 50` kept a total of 9, and 9 sorted above 100.

**Cause.** The function gives text, as it does in SQLite.

**Fix.** The guard gives its result SQLite's `decimal` collation, and casts it where it is compared with what may be a number. It follows the result through aliases, subqueries and views. Such a comparison is exact to 15 digits.

**Still open.** A new row of a JSON Lines file that leaves a member out gets NULL if another object has that member, and the default if none has. Each uniform rule is worse. R's jsonlite leaves out a member that is `NA`, so the default would turn a missing count into 0. NULL throughout would take the defaults from a file that lacks a column. A refusal would stop ordinary files. None was built.

**Test.** `internal/query/testdata/exact_totals.txt`. `clients/omitted-member-gets-no-default` shows what is open.

**Cost.** Not measured.
