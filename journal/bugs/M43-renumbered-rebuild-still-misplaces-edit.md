# M43: an edit still lands on another row after some rebuilds with new keys

The second tester of the merge's fixes found it. It was a model.

**How it showed.** A colleague's note went to another site, with no conflict, after five kinds of rebuild. Two are mended, and three are open.

**The cause.** In two, a table that was committed empty was believed, by the fix of M35. It was still empty at the swap, or lacked the column that told the rows apart.

**The fix.** That part is undone, as for M47, which gives the cost.

**Tests.** `merges/empty-table-swapped-in-and-filled-later-misplaces-edit` and `merges/table-split-into-committed-tables-misplaces-edit`.

**Still open.** The edit is silently misplaced in these, as it was in 0.3.0:

- `merges/refill-from-standing-staging-table-misplaces-edit`: a staging table that was committed empty shares no column with the table.
- `merges/refill-in-two-batches-misplaces-edit`: only an `INSERT` into an empty table counts as a refill.
- `merges/copy-filled-in-two-commits-misplaces-edit`: what a committed copy gets later counts as new rows.

No fix was tried. Marking these statements would also mark an ordinary load from a staging table or an addition to an archive, which is how M44 came about.
