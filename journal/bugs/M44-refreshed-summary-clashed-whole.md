# M44: a refreshed summary clashed whole

The second tester of the merge's fixes found it. It was a model.

**How it showed.** A table of totals was refreshed with `DELETE` and `INSERT … SELECT`, or an empty table got rows from its archive. Any colleague's edit of it then clashed whole.

**The cause.** The fix of M29 marked every filling of an empty table from one that shares a column with it.

**The fix.** A refill marks no table. Only the rows that it changed are in doubt ([refills.md](../refills.md)).

**Tests.** `merges/refreshed-summary-clashes-whole`, `merges/new-seasons-rows-from-the-archive-clash-whole`, and `refills.story`.

**The cost.** An edit of a row whose total changed still waits, since a renumbered list looks just the same.

**What failed.** We first believed keys that came unchanged from the table's first source. That source may have been renumbered ([M50](M50-refreshed-list-misplaces-edit.md)).
