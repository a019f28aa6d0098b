# R75: a cascade of a renumbered child lands without its cause

**Found by** the tester of the fixes of splits, refills and answers, a model. If you renumber a child and it then goes by cascade, its deletion lands although the change to its parent waits or is rejected.

**Cause.** `mayHaveCascaded` in `split/ties.go` took the start of any move for a row that lives on. For `SET NULL` and `SET DEFAULT` it looked under the old key, where the row no longer was.

**Fix.** It judges the row under the key that it has now, and a row that isn't there may have gone by cascade.

**Tests.** `merges/cascade-of-a-renumbered-child-lands-without-its-cause` and `merges/cascade-of-a-moved-child-waits-with-its-cause`.

**Cost.** A split reads once more the changes of a child table that has moves. That was not measured.

The tester also saw a sample land that was typed in under a cascaded one's key, in the same commit. That is left alone: by the rule for keys it is an edit of that sample, and no commit tells it from one.
