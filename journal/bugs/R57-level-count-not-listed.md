# R57: a count that was back at its old number held its whole sync

The merge's model found it.

**How it showed.** Ana and Ben both emptied a tally of 3, and Ben added 3. All of his sync waited, and `trail_held` listed every row but that one.

**The cause.** The split and its listing went by the rows that differ from the base, and this one doesn't.

**The fix.** Such a row waits by its reason alone, which already leaves its additions out (`split/level.go`). The listing finds it by that reason.

**Test.** `merges/refilled-count-holds-whole-sync-and-is-not-listed` and `merges/count-at-its-old-number-waits-alone`.

**The cost.** Not measured.
