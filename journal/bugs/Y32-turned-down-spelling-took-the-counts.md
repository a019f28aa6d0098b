# Y32: turning down a spelling dropped the counts at that site

The tester of short stories, a model, found it.

**How it showed.** Ana respelled a locked site, and then counted there. `ours` for the rule dropped her counts.

**The cause.** A hold that is turned down is taken out by a commit that puts its rows back, with all that refers to them.

**The fix.** The respelled row is left in, made to clash, and answered with `ours`. Her counts then follow the old key, as after any such clash, and the conflict row says so. A commit that moves the children itself was not built: later merges take all that it changes for work that was turned down. The old way stays where the merge gives no plain clash over that row, as with swapped keys or a table that has only its key, and where the sync also changes a definition. The conflict row then says that the children go with it.

**Tests.** `turned-down-spelling-takes-the-counts-along`, and `turned-down-spelling-beside-other-work`.

**The cost.** A row of `trail_resolutions` for each such key.
