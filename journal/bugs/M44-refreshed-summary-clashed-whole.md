# M44: a refreshed summary clashed whole

The second tester of the merge's fixes found it. It was a model.

**How it showed.** A table of totals was refreshed with `DELETE` and `INSERT … SELECT`, or an empty table got rows from its archive. Any colleague's edit of it then clashed whole.

**The cause.** The fix of M29 marked every filling of an empty table from one that shares a column with it.

**The fix that we tried.** A table isn't marked if it takes its keys, as they are, from the committed table that they first came from (`refreshes`). One that was committed empty loses the mark (`Retrace`). Undoing the fix of M29 would have let edits be misplaced again.

**Tests.** `merges/refreshed-summary-clashes-whole`, `merges/new-seasons-rows-from-the-archive-clash-whole`, and two stories of refills with other keys in `schemas.story`.

**The cost.** Not measured.

**It is open.** That fix let edits land on other rows ([M50](M50-refreshed-list-misplaces-edit.md)), so we undid it. The two scripts are expected to fail. A cure must ask whether the source's rows have moved since the table was filled.
