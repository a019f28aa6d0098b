# R76: a child that was deleted by hand waits with its parent

**Found by** the tester of the fixes of splits, refills and answers, a model. A child that you delete by hand waits with your held edit of its parent, if another child took its key.

**Cause.** `findEditsByHand` in `split/cascades.go` skipped a table that had any move. It showed after R68's fix.

**Fix.** A key counts as changed by hand if all the keys do that moves connect it with. The table is still skipped if a restore, a refill or an answer may have moved its rows with no record.

**Tests.** `merges/child-deleted-by-hand-waits-when-another-takes-its-key`, and the control of `merges/cascade-of-a-moved-child-waits-with-its-cause`.

**Cost.** Such a split reads each commit's changes. That was not measured.
