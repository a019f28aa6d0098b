# L5: a read converted an old copy, or waited for a writer

**Found by** the first pass of testing, a model. After one query, 0.2.0 could no longer sync its copy. A query of `trail_members` hung behind a paused writer.

**Cause.** Readers saved their caches with the writers' own update.

**Fix.** A reader saves a cache only if the lock is free and the copy is in the present format.

**Test.** `laptop/a-query-converts-an-old-copy`, `laptop/members-converts-an-old-copy` and `laptop/a-query-waits-for-a-paused-writer`.

**Cost.** Until its first change, each query of an old copy builds its indexes again. That was not measured.
