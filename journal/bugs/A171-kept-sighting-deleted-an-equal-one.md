# A171: keeping a deleted sighting deleted a third person's equal one

The tester of reverts, a model, found it.

**How it showed.** Ann deleted an otter, Bob corrected it to a beaver, and Cy later saw an otter. Keeping Bob's row deleted Cy's.

**The cause.** It is that of [A170](A170-kept-row-deleted-a-later-sighting.md). For equal rows the pairing took no import and no revert.

**The fix.** That pairing is undone.

**Tests.** `kept-sighting-deletes-a-third-persons-equal-one`.

**The cost.** A112 is open again.
