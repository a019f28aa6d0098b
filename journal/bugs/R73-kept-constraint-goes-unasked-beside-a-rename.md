# R73: a kept constraint goes unasked beside a rename

**Found by** the tester of the fixes of splits, refills and answers, a model. If one curator keeps a constraint and another drops it, it goes unasked where a review also renamed its table or column.

**Cause.** `droppedAndKept` in `dispute/constraints.go` found the table and the columns by their names. R58's fix missed that.

**Fix.** It finds the table by its identity, and compares all constraints in the names that the keeper's commit has.

**Tests.** `reviews/kept-constraint-goes-unasked-beside-a-rename` and `reviews/kept-constraint-is-asked-about-under-any-name`.

**Cost.** Not measured.
