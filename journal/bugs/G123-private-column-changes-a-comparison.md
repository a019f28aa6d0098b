# G123: a private column changed how other values compare

- **Found by** the tester of the guards' fixes, a model.
- **How it showed.** Once any table had a private column, the text `'5'` equalled the number 5 from `json_each`, and a `DELETE` took a row that SQLite keeps.
- **Cause.** V19's fix put a checking function around each cell that might be sealed. A call has neither the affinity nor the collation of a column.
- **Fix.** A statement is left alone unless it reads a table that has any column's cells, such as `trail_diff`. There a compared column is checked in a subquery, which keeps its affinity, and its collation is spelled out. A function's argument keeps the call, since a subquery would turn JSON into text.
- **Tests.** `json-each-compares-otherwise-beside-a-private-column` and `TestAPrivateColumnElsewhereChangesNoAnswer`.
- **Cost.** Such a comparison runs a subquery for each row.
