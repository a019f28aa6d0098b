# Z34: a renumbering of 60,000 parents doesn't end

This stays open.

**Found by** a developer, a model, in the set-up of a benchmark at ten times its size.

**How it shows.** Two `UPDATE` statements shift the numbers of all sites, and four samples follow each. That takes 6 s of CPU for 48,000 sites. For 60,000 it had not ended after twelve minutes, and 0.5.0 had not ended when it was stopped after 28 s.

**Cause.** It was not traced. One stack shows `Cursor.settle` stepping over stored rows, as in [Z5](Z5-seek-passes-every-deletion.md). No fix was tried.

**Test.** `renumbering-of-many-parents-never-ends` is expected to fail.
