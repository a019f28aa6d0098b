# M77: a new row with an equal count passes over a recount (open)

**Found by** the second tester of the fixes of refills and holds, a model. If you empty a count and add to it up to its old number, while a colleague deletes the row and gives its key to a new one with that same number, your addition is lost unasked if the new row is also renumbered or comes by a refill.

**Cause.** From reading, `judgeChanges` in `counts/cancelled.go` looks for the reuse under the row's last key, and a replacement that the moves record is not among the reused keys at all. M76's fix misses both. 0.3.0 passes the first script.

No fix was tried.

**Test.** `merges/renumbered-new-row-with-an-equal-count-passes-over-a-recount` and `merges/row-put-in-place-with-an-equal-count-passes-over-a-recount`, which are expected to fail.
