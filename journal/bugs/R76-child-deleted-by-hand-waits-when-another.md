# R76: a child that was deleted by hand waits with its parent (open)

**Found by** the tester of the fixes of splits, refills and answers, a model. A child that you delete by hand waits with your held edit of its parent, if another child took its key.

**Cause.** `findEditsByHand` in `split/cascades.go` skips a table that has any move. It came with R68's fix, which we kept, since that bug lost a row.

No fix was tried.

**Test.** `merges/child-deleted-by-hand-waits-when-another-takes-its-key`, which is expected to fail.
