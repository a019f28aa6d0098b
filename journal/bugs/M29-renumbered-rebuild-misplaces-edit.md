# M29: an edit still landed on another row after a rebuild with new keys

The tester of the merge's fixes found it. It was a model.

**How it showed.** A colleague's note went to another site after four kinds of rebuild: through a subquery that renamed a column, with an `UPDATE` of a copy that was then committed, by refilling the table from a committed backup, and through a committed staging table.

**The cause.** The fix of M3 compared only the columns that kept their names, noted only the moves of an `INSERT`, and believed the keys of any committed table.

**The fix.** A marked copy keeps its mark if it lacks a column and has a new one whose values vary. An uncommitted copy whose rows move gets a new `Rekeyed`. A refill from any copy is marked. A source is believed only if it can be the table whose place the copy takes (`IsSecondHand` and `MarkStrangers` in `query/ddl/untraced.go`).

**Tests.** `merges/rebuild-that-renames-a-column-misplaces-edit`, `merges/copy-renumbered-before-its-commit-misplaces-edit`, `merges/refill-from-committed-copy-misplaces-edit`, `merges/rebuild-through-committed-staging-table-misplaces-edit`, and two stories about committed copies in `schemas.story`.

**The cost.** More tables clash whole with others' edits: one that is refilled from a backup with older values, an untraced copy that renames a column, and a second rebuild that changes values while a committed copy of the table is kept. Times were not measured.
