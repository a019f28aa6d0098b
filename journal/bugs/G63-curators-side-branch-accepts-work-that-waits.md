# G63: a curator's own branch accepts the stick's locked changes (open)

**Found by** the second tester of the fixes of restores and carriers, a model. If a curator syncs with a stick, merges `main` into her own branch and merges that back, others' changes to a locked table land unasked by `push` or under `hold backlog`.

**Cause.** From reading, `unvouched` in `rules/suspects.go` takes all that her `merge main` brought for chosen. 0.3.0 has it too, and G55's fix covers only a sync that is split.

No fix was tried.

**Test.** `guards/curators-side-branch-accepts-work-that-waits-whole`, which is expected to fail.
