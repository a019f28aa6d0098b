# M36: a rebuild's new date was NULL in an offline row

The tester of the merge's fixes found it. It was a model.

**How it showed.** The copy was committed before it took the table's place.

**The cause.** `backfillRemade` passed over tables that had been committed.

**The fix.** It also sees to a committed table that has taken another's name.

**Tests.** `merges/clock-default-of-copy-committed-first-left-null`.

**The cost.** Offline rows get the time of the swap, and not that of the copying.

**Still open.** A rebuild's new `uuid()` column clashes with a colleague's deletion of a row (`merges/uuid-default-of-a-rebuild-clashes-with-deletion`). That was not tried. Nothing is lost there.
