# A180: a revert that was turned down let a renumbered sheet in twice

The tester of reverts, a model, found it.

**How it showed.** Ann and Bob imported one sheet. Bob renumbered his rows, began to revert his import, and kept them all with `ours`. Both copies landed.

**The cause.** The merge took the import for reverted, and looked for its rows only under their first keys.

**The fix.** A revert that needed an answer may have kept rows, so its import is still compared with the other side's.

**Tests.** `turned-down-revert-lets-a-renumbered-sheet-in-twice`.

**The cost.** The two copies clash even if the answers took all of one out.
