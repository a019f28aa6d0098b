# T64: a linked file of 0.5.0 passed for one of today's (also T65 and T69)

**Found by** the tester of the operator's tools, a model.

**How it showed.** A stale value that went through `ogr2ogr` overwrote a colleague's (T64). An edit that 0.5.0 had missed stayed unsent (T65). An edit of a note was asked about as if it had written the row's `COUNTER` (T69).

**Cause.** The header's format had stayed 1, though it now says whether there are spots, a file has triggers for counts, and a refresh vouches for every row.

**Fix.** The format is 2. A file of format 1 counts as touched and as having spots. So the first commit or sync compares all its rows, and the refresh that follows adds the triggers.

**Tests.** `old-linked-file-forgets-what-was-refreshed`, `edit-that-the-old-release-missed-stays-unsent` and `old-linked-file-asks-about-counts-that-nobody-wrote`.

**Cost.** One comparison of each file. If a GIS has rewritten a file before that first refresh, its edits of old rows are asked about until `link --reloaded`.
