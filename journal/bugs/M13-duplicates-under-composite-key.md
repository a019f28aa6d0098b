# M13: both of two equal rows went, under a key of several columns

The first pass of testing found it, and a second tester showed it again. Both were models.

**How it showed.** Each of two people deleted another of two equal lines of one visit. Neither was left.

**The cause.** The check for such pairs skipped tables whose keys have several columns.

**The fix.** Two rows are a pair if their cells are equal and their keys differ in one column. A third copy counts only if it differs in that column too.

**Tests.** `merges/both-duplicates-deleted-under-composite-key`, and `identities.story`.

**The cost.** Deletions in such tables are now compared with ours. Not measured.
