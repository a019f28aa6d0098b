# M43: an edit landed on another row after some rebuilds with new keys

The second tester of the merge's fixes found it. It was a model.

**How it showed.** A colleague's note went to another site, with no conflict. The table had been refilled from a standing staging table or in two statements, or its copy had been filled in two commits, or committed empty.

**The cause.** Only the first `INSERT` into an empty table, from a known copy, counted as a refill. A committed copy was believed whatever it got later.

**The fix.** [refills.md](../refills.md) has the rule. Each row that a query puts under a committed key is compared with the old one. A committed copy is believed only if neither it nor its original was edited before the swap.

**Tests.** `merges/refill-from-standing-staging-table-misplaces-edit`, `merges/refill-in-two-batches-misplaces-edit`, `merges/copy-filled-in-two-commits-misplaces-edit`, `merges/empty-table-swapped-in-and-filled-later-misplaces-edit`, `merges/table-split-into-committed-tables-misplaces-edit`, and `refills.story`. That also has `REPLACE`, and an original that is renumbered beside its copy.

**The cost.** It is in refills.md. Refills that 0.3.0 committed have no record, and are merged as they were.

**What failed.** The first fix of M35 believed a table that was committed empty, and was undone.
