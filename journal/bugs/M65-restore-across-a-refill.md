# M65: a restore across a refill doubled a parent

**Found by** the merge's model. After a refill that renumbered a table was restored or reverted, keeping a colleague's work left a row twice.

It has the root of M64, whose file has the cause, the fix and the cost.

**Test.** `merges/restore-across-a-refill-doubles-a-parent`.
