# R71: a child of a held row lands under the old row that had its key (open)

**Found by** the tester of the fixes of splits, refills and answers, a model. If a key is freed in one commit and given to a new row in the next, and that waits for review, a child of the new row lands under the old one.

**Cause.** Probably, a key that is deleted in one commit and used in another has no recorded move, so `bearsOn` in `split/unheard.go` and `tie.claims` take the new row for an edit of the old. 0.3.0 has it too. For a refill in two commits it came with this release's rule for refills.

No fix was tried.

**Test.** `reviews/child-of-a-held-replacement-lands-under-the-old-row`, which is expected to fail.
