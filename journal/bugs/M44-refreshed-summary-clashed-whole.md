# M44: a refreshed summary clashed whole

The second tester of the merge's fixes found it. It was a model.

**How it showed.** A table of totals was refreshed with `DELETE` and `INSERT … SELECT`, or an empty table got rows from its archive. Any colleague's edit of it then clashed whole.

**The cause.** The fix of M29 marked every filling of an empty table from one that shares a column with it.

**The fix.** A table isn't marked if it takes its keys, as they are, from the committed table that they first came from (`refreshes`). One that was committed empty loses the mark (`Retrace`). Undoing the fix of M29 would have let edits be misplaced again.

**Tests.** `merges/refreshed-summary-clashes-whole`, `merges/new-seasons-rows-from-the-archive-clash-whole`, and two stories of refills with other keys in `schemas.story`.

**The cost.** Not measured.

**Still open.** From reading, a refresh that changes values still clashes whole if its keys are computed or newly numbered, or if their source was itself once rebuilt or copied. Nothing is lost there.
