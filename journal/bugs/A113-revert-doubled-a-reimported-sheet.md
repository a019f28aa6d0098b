# A113: the revert of a deletion doubled a sheet that was imported again

The tester of field stories, a model, found it.

**How it showed.** Bob deleted a sheet's rows by a slip. Ann imported the sheet again while he reverted, and each row was there twice.

**The cause.** Package twins compared imports only with imports.

**The fix.** The rows that a revert or a restore brings back are a batch too, in a merge and in the command `revert`. Such a batch has no sample, so it is only ever the twin of an import. A row that Ann types in again still stays beside the old one, as two equal sightings do.

**Tests.** `revert-doubles-a-sheet-that-was-imported-again` and `revert-after-hearing-doubles-a-reimported-sheet`.

**The cost.** A merge that has a revert on one side and an import on the other reads the rows of both.
