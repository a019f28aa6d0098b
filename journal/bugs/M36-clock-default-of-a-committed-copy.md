# M36: a rebuild's new date was NULL in an offline row

The tester of the merge's fixes found it. It was a model.

**How it showed.** The copy was committed before it took the table's place.

**The cause.** `backfillRemade` passed over tables that had been committed.

**The fix.** It also sees to a committed table that has taken another's name.

**Tests.** `merges/clock-default-of-copy-committed-first-left-null`.

**The cost.** Offline rows get the time of the swap, and not that of the copying.

**A second case.** A rebuild's new `uuid()` column clashed with a colleague's deletion of a row, since the copying drew its values at random and they looked like edits. The statement that first fills a copy now derives them from the keys, as `ADD COLUMN` does (`deriveUUIDs`).
The tests are `merges/uuid-default-of-a-rebuild-clashes-with-deletion` and two stories in `refills.story`. Rows that a later statement adds to the copy get random ones, since their keys may have been used already.
