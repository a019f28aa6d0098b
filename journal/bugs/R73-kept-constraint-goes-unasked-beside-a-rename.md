# R73: a kept constraint goes unasked beside a rename (open)

**Found by** the tester of the fixes of splits, refills and answers, a model. If one curator keeps a constraint and another drops it, it goes unasked where a review also renamed its table or column.

**Cause.** From reading, `droppedAndKept` in `dispute/constraints.go` finds the table and the columns by their names. It is a case that R58's fix misses.

No fix was tried.

**Test.** `reviews/kept-constraint-goes-unasked-beside-a-rename`, which is expected to fail.
