# N3: `CREATE TABLE ... AS` made text of a column without values

**Found by** the tester of clients and connectors, a model. Numbers that were put there later sorted as text.

**Cause.** The type was chosen from the values alone.

**Fix.** Such a column takes its type from a `CAST`, or from a function that gives only one kind of value. Any other is refused. Going by a `CAST` alone also refused `quote(x)` and `count(*)` over no rows.

**What the first fix missed.** It refused `SELECT 0 AS n ... WHERE 0`, which used to make a table. A constant now shows its type too.

**Test.** `clients/copied-table-takes-numbers-as-text` and `internal/query/testdata/valueless.txt`.

**Cost.** `NULL AS note` now needs a `CAST`.
