# J13: a waiting row missed a renumbering of its parents

**Found by** the tester of linked files, a model.

**How it showed.** A visit waited for its date while the sites' numbers were swapped, and then went to the other site.

**Cause.** The refresh carried the row into a new log, which lacked the swap.

**Fix.** While a child waits, the file's own moves of its parents are noted as spots.

**Test.** `waiting-visit-misses-a-swap`.

**Cost.** Later references to those keys are asked about too, until `link --reloaded`.
