# A21: a revert went back to what a stale laptop had

The tester of the merge, a model, found it. Cy corrected 12 to 13. Ann hadn't heard and typed 1200, which the curator took. Her revert gave 12, unasked.

The cause, the fix and the cost are those of [A14](A14-revert-took-back-a-later-value.md): Cy's commit wrote the cell, so there is a conflict row.

**Test.** `merge/revert-goes-back-to-a-stale-laptops-value`.
