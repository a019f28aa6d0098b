# F27: after one row was rejected, a later save doubled the rows that had landed

**Found by** the tester of import and export, a model. It also made again an edit that the office had put back.

**Cause.** An import counted as undone if any part of it was turned down.

**Fix.** Only the declined rows are left out of it, as for a source. See [the rule](../imports-in-doubt.md).

**Test.** `later-save-doubles-rows-after-one-is-rejected.sh`.

**Cost.** None.
