# M61: a row typed in beside a refill took an edit

The merge's model found it.

**How it showed.** Ann refilled the sites one number higher, and typed in a new site 1. A colleague's note about the old site 1 landed on it.

**The cause.** Only a query's rows were compared with the committed ones, so the typed row read as an edit.

**The fix.** After a refill, each `INSERT` of that commit is compared. So are the rows that a refill from a copy finds in the table, if some are gone and none is as it was.

**Test.** `merges/new-row-at-a-refills-old-key-takes-an-edit` and `merges/rows-put-back-by-a-query-stay-once`.

**The cost.** Not measured.

A row that is typed in before the refill, into a table that was only partly emptied, still reads as an edit, as it does with no refill. Doubting every changed row there would make ordinary edits clash.
