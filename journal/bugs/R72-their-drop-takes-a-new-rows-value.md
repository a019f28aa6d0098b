# R72: `theirs` drops a typed value after a new key (open)

**Found by** the tester of the fixes of splits, refills and answers, a model. If you add a row in an open merge and then change its table's key, `theirs` for a dropped column takes what you typed there, with no word.

**Cause.** From reading, `idOfNew` in `conflict/edits_list.go` names a new row by its key's bytes, which a new type or key changes. It is a case that R66's fix misses.

No fix was tried.

**Test.** `reviews/their-drop-takes-a-new-rows-value-after-a-new-key`, which is expected to fail.
