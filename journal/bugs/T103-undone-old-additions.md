# T103: `undo` turned an addition of 0.5.0 into a typed number

**Found by** the tester of upgrades, a model.

**How it showed.** An old `n = n + 1` that was undone and committed again merged unasked with a typed 11.

**Cause.** T62's fix goes by the format of the commit, and the new commit had the new format.

**Fix.** `undo` marks the changes of an old commit with `TagOldEdits`. The tester saw the same once after `merge before-upgrade`, which this doesn't cover.

**Test.** `undone-additions-of-the-old-release-count-once`.

**Cost.** As for T62.
