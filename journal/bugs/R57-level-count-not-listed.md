# R57: a count that was back at its old number held its whole sync

The merge's model found it.

**How it showed.** Ana and Ben both emptied a tally of 3, and Ben added 3. All of his sync waited, and `trail_held` listed every row but that one.

**The cause.** The split and its listing went by the rows that differ from the base, and this one doesn't.

**The fix.** Such a row waits by its reason alone, which already leaves its additions out (`split/level.go`). The listing finds it by that reason.

**Test.** `merges/refilled-count-holds-whole-sync-and-is-not-listed` and `merges/count-at-its-old-number-waits-alone`.

**The cost.** Not measured.

**Still open.** The model reports that a held deletion passes over such a count with no conflict row, if the tangle that held it has gone by the time of the review:

    lab model play 'survey; bob recount site1; bob edit site2; bob sync; office swap site1 2; office delete site2; office move site1 3; office sync; ann move site2 3; ann review: all-ours'

The cause is not known, and there is no script. In the one that was tried, the curator's `ours` for an earlier tangle had already dropped the new count, so its control failed too.
