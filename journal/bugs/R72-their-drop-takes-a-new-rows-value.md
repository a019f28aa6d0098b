# R72: `theirs` drops a typed value after a new key

**Found by** the tester of the fixes of splits, refills and answers, a model. If you add a row in an open merge and then change its table's key, `theirs` for a dropped column takes what you typed there, with no word.

**Cause.** The list of edits names a row by its key's bytes, which a new type or key changes. R66's fix followed only a move under one kind of key.

**Fix.** Once an edited table has another kind of key than the merge gave it, any cell that differs from the merged one may be by hand, as in a merge that has no list. Converting the entries was the other choice, but a rebuild in several statements leaves nothing to convert them by.

**Tests.** `reviews/their-drop-takes-a-new-rows-value-after-a-new-key` and `reviews/their-drop-minds-edits-under-a-new-key`.

**Cost.** In such a table, an answer may also be refused for a row that an earlier answer put there. `ours` still ends the merge.
