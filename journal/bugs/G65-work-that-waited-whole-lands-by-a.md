# G65: work that waited whole lands by a stick (open)

**Found by** the second tester of the fixes of restores and carriers, a model. After a restore or a forced move, work that a rule had held whole lands unreviewed if a stick has it and the rule has been relaxed since.

**Cause.** From reading, `CargoFor` in `remote/cargo.go` keeps the stick's load for `main`, and only the last rules judge it. 0.3.0 has it too, and G59's fix misses it.

No fix was tried.

**Test.** `guards/work-that-waited-whole-lands-by-a-stick-after-a-restore` and `guards/work-that-waited-whole-on-old-home-lands-by-a-stick`, which are expected to fail.
