# R67: a new child of a held edit gave exit 3

The tester of the guards, a model, found it.

**How it showed.** Ben's new name for a site was held. Mal had it from a stick and added a sample there. The sample landed, but her sync exited 3.

**The cause.** A sync was joined with a review for a reference to any held parent.

**The fix.** A held parent that keeps the value which is referred to doesn't count, unless the review has moves.

**Test.** `guards/landed-child-of-a-held-edit-exits-3`.

**The cost.** Not measured.
