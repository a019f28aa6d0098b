# R89: a new row is taken for one whose deletion was turned down (open)

It was found by playing [R84](R83-work-on-a-rejected-new-row.md) with each way of holding work and turning it down. Six of those 27 stories still end with the sample at the weir.

**How it shows.** Ben's deletion of the weir is rejected. Cy had it from a stick, and gives the key to the spring. The review asks about the two cell by cell, as it does about two inserts of one key. Whatever the answers, one row remains, with the samples of both. `review --reject` keeps them apart.

**The cause.** The merge's base lacks the row, so the weir looks like a plain insert.

**Not mended.** There was no time to build and test a fix. The two should be a tangle if no plain commit since the base has inserted one of them: see `doubtful` in `moves/row.go`.

**Test.** `reviews/new-row-is-taken-for-one-whose-deletion-was-turned-down`, which is expected to fail.
