# A112: a sheet that was reverted and imported again doubled an edited row

The tester of field stories, a model, found it.

**How it showed.** Ann reverted her import and imported the corrected sheet, while Bob corrected an old row. The conflict showed his row against none, so keeping it left the row twice.

**The cause.** A new row could stand for a deleted one only if one commit made both changes. A revert is always a commit of its own.

**The fix.** Where a deleted row with a made-up key clashes anyway, a row of another commit may be shown as that side. It must have equal cells, or differ in one if the deletion took an import back. It makes no conflict where there was none. It doesn't help if her revert was held before she imported again, since the new row is then on the same side as the old one (A140).

**Tests.** `reverted-and-reimported-sheet-doubles-an-edited-row`.

**The cost.** More delete conflicts show a new row as one side, and that row waits with them. `both` keeps the two.
