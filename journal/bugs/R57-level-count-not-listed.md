# R57: a count that was back at its old number held its whole sync

The merge's model found it.

**How it showed.** Ana and Ben both emptied a tally of 3, and Ben added 3. All of his sync waited, and `trail_held` listed every row but that one.

**The cause.** The split and its listing went by the rows that differ from the base, and this one doesn't.

**The fix.** Such a row waits by its reason alone, which already leaves its additions out (`split/level.go`). The listing finds it by that reason.

**Test.** `merges/refilled-count-holds-whole-sync-and-is-not-listed` and `merges/count-at-its-old-number-waits-alone`.

**The cost.** Not measured.

## A held deletion passed over such a count

The model also reported that a held deletion took such a count with no conflict row, if the tangle that held it had gone by the time of the review:

    lab model play 'survey; bob recount site1; bob edit site2; bob sync; office swap site1 2; office delete site2; office move site1 3; office sync; ann move site2 3; ann review: all-ours'

**The cause.** The search for such counts looked for decisions under every key that the row has on any side. The held side had moved it to key 2, where our side had decided about another row. So our addition seemed to have been turned down.

**The fix.** If a side seems to have added nothing to a row that has moved, it is asked again without the other side's key (`counts/cancelled.go`). That can only add conflict rows.

**Test.** `merges/held-deletion-passes-over-a-count-at-its-old-number`. A control with another count fails for a good reason, since the earlier tangle then shows that count, and `ours` drops it.

**The cost.** Not measured.
