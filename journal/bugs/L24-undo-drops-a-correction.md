# L24: `undo` of a merge dropped a later correction of what it had brought

**Found by** the third tester of the core, a model. Ana pulled, deleted a colleague's doubled row, and ran `undo`. Her next sync brought the row back, with no word.

**Cause.** The later changes are made again on the merge's first parent. One that only takes back what the merge brought is no change there, so nothing was left of it.

**Fix.** `undo` now tries the way back too. If the merge and the kept changes together don't give the tables that the laptop had, it refuses, as it does for any other change that rests on the merge.

**Test.** `core/undo-of-merge-drops-later-correction`.

**Cost.** One more merge for each merge that is undone with changes on top. It was not timed.
