# M55: a refill under a new key misplaced an edit

The tester of the merge's fixes, a model, found it.

**How it showed.** One commit changed a table's key and refilled it with new numbers. A colleague's note landed on another row.

**The cause.** The refill couldn't look its rows up under the old key, and so recorded nothing. The merge carried the edit over by its key.

**The fix.** Such a refill records field 64. The merge doubts all the rows that a side changed if it has one that began without the merged key. See [refills](../refills.md).

**Test.** `merges/refill-after-a-wider-key-misplaces-edit`, `merges/refill-after-a-first-key-misplaces-edit` and `merges/rows-put-back-by-a-query-stay-once`.

**The cost.** If one commit changes the key and adds rows by a query, a row that both sides edited gives a tangle. Time was not measured.

Marking the table in the statement was turned down: the key may change after the refill, and adding rows would have made the table clash whole.
