# A312: unrelated corrections wait with a held deletion

**Found by** the tester of field stories, a model.

**How it showed.** Once a deletion or a new key of a sync waits, so do its other deletions and key corrections in each table that a cascade reached.

**Cause.** By the finder's reading, `followEndings` and `holdCascades` in `split/endings.go` don't ask which rows a cascade took.

**Fix.** None. It is open. No cure was tried, since any would change what a hold does to the tables.

**Test.** `unrelated-corrections-wait-with-a-held-deletion`, which is expected to fail.

**Cost.** None.
