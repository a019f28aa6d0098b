# A7: a write to a dropped column landed in a later column of its name

The tester of the merge, a model, found it.

**How it showed.** Ann replaced grams with milligrams, and renamed the new column to `mass`. Bob's grams landed in it.

**The cause.** Columns whose IDs had gone were matched by name.

**The fix.** [A name is no identity](../names-are-no-ids.md).

**Tests.** `promises/merge/write-to-a-dropped-column-lands-in-its-namesake`, and `namesakes.story` in package `merge`.

**The cost.** Such a merge rewrites the table.
