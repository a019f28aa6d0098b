# L21: restoring one table dropped another

**Found by** the tester of clients and connectors, a model. `counts` had been renamed to `counts_2025` and made anew. `restore counts --from season-2025` replaced both, and an uncommitted correction in `counts_2025` was lost.

**Cause.** A renamed table answers to both of its names, and so one name stood for two tables.

**Fix.** That is refused unless both tables are named, and the message says which they are.

**Test.** `laptop/restore-of-one-table-drops-last-seasons`.

**Cost.** None.
