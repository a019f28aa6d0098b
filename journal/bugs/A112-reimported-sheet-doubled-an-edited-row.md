# A112: a sheet that was reverted and imported again doubled an edited row

The tester of field stories, a model, found it.

**How it showed.** Ann reverted her import and imported the corrected sheet, while Bob corrected an old row. The conflict showed his row against none, so keeping it left the row twice.

**The cause.** A new row could stand for a deleted one only if one commit made both changes. A revert is always a commit of its own.

**A try that failed.** Where a deleted row with a made-up key clashed anyway, a row of a later commit was shown as that side. It had to have equal cells, or to differ in one if the deletion took an import back. But another day's sighting is just as alike, so keeping the edited row deleted a third person's ([A170](A170-kept-row-deleted-a-later-sighting.md)). A deleted row is worse than a doubled one, and the pairing was undone.

**The fix.** Nothing records that one file corrects another, so [the second import counts as a refill](../landed-copies.md). That also ends A183, in which the old row had got a child.

**Tests.** `reverted-and-reimported-sheet-doubles-an-edited-row` and `reimported-sheet-doubles-a-row-that-got-a-child`.
