# Q54: a rename changed the rows of a view with NATURAL JOIN

- **Found by** the tester of the clients, a model.
- **How it showed.** The view joined every row with every row.
- **Cause.** SQLite rewrites only the names that a view spells out. `sqlite3` gives the same wrong totals.
- **Fix.** A column's rename is refused if a view then compiles to another program, which is the comparison that merges make. Such a view also counts as using a column that is to be dropped.
- **Tests.** `rename-changes-the-rows-of-a-natural-view`.
- **Cost.** The view must be dropped and made again around the rename.
