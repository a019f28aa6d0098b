# A13: rows for a dropped table landed in a later table of its name

The tester of the merge, a model, found it.

**How it showed.** Ann dropped `catches`, and later made a new one. Bob's row for the old one landed in it.

**The cause.** Tables whose IDs had gone were matched by name.

**The fix.** [A name is no identity](../names-are-no-ids.md). The table clashes whole.

**Tests.** `promises/merge/rows-for-a-dropped-table-land-in-its-namesake`, and `namesakes.story` in package `merge`.

**The cost.** A rebuild that drops the table in one commit, and makes it again in another, now holds a colleague's new rows.
