# J20: a copy of a stale part had a row that had left

**Found by** the tester of linked files, a model.

**How it showed.** The file had been locked during the last sync.

**Cause.** See [the terms of a part](../terms-of-a-part.md).

**Fix.** That page has it too.

**Test.** `copy-of-a-stale-part-has-a-row-that-left`.

**Cost.** None.
