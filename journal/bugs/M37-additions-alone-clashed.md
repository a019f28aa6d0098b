# M37: additions clashed in three new cases

The tester of the merge's fixes found it. It was a model.

**How it showed.** An amount had the table's name as a string in a list. A commit gave the table a new key and then added. A refilled tally met a side that only gave the key another type.

**The cause.** The fix of M10 took any string after a comma for a table. The fix of M2 could read no version of a table that had other keys.

**The fix.** A string is a name only where a table may stand (`mayNameTable`). A count is read in a version with other keys by converting that version's rows (`counts/column.go`).

**Tests.** `merges/addition-clashes-for-a-string-like-its-tables-name`, `merges/addition-after-a-new-key-clashes` and `merges/refilled-count-clashes-with-a-retyped-key`.

**The cost.** Reading a count across a new key holds that table's keys in memory. Not measured.
