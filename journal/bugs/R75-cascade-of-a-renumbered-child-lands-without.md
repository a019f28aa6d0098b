# R75: a cascade of a renumbered child lands without its cause (open)

**Found by** the tester of the fixes of splits, refills and answers, a model. If you renumber a child and it then goes by cascade, its deletion lands although the change to its parent waits or is rejected.

**Cause.** Probably, `mayHaveCascaded` in `split/ties.go` takes the start of any move for a row that lives on. It is a case that the fixes of R5 and R68 miss, and 0.3.0 has it too.

No fix was tried.

**Test.** `merges/cascade-of-a-renumbered-child-lands-without-its-cause`, which is expected to fail.
