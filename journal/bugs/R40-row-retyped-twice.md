# R40: `ours` doubled a row whose key was corrected twice

The tester of the merge's fixes found it. It was a model.

**How it showed.** Ben corrected a key, and later corrected it again by deleting and inserting. After `ours` both the old row and his last one were there.

**The cause.** Only the commit that deleted the base's key was asked what came in its place.

**The fix.** The search also asks about the key that the row was moved to, and then about each successor in turn (`moves/likeness.go`).

**Tests.** `merges/row-retyped-after-another-correction-is-doubled-by-ours`.

**The cost.** A side's deleting commits are read once more for each retyping. Not measured.
