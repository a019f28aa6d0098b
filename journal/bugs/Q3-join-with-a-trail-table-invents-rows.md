# Q3: a join with a trail_ table invented rows, or lost equal ones

**Found by** the tester of SQL and the clients, a model.

**How it showed.** A `FULL JOIN` with `trail_diff` gave some changes twice. Three equal sightings in `trail_history_TABLE` counted as one (Q4).

**Cause.** For an `OR` or a `RIGHT JOIN`, SQLite must know a row again in another scan. These tables' rows had no key, so their values stood for one. One path padded those with NULLs and the other didn't, and equal rows had one key.

**Fix.** The cursor makes the key from all columns, and from the row's place among those that are equal. No condition tells equal rows apart, so every scan numbers them alike. The other option was a real key from each table, which each later table could get wrong again.

**Test.** The two scripts, and `TestJoinsWithTrailTablesAgreeWithSQLite`, which compares 400 random joins with plain copies in SQLite and fails on the old code.

**Cost.** Only such joins pay: a digest for each matched row, kept for one scan.
