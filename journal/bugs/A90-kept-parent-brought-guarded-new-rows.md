# A90: a kept parent brought a member's new rows past `locked` and `frozen`

A tester of the fixes, a model, found it. 0.5.0 doesn't have it.

**How it showed.** Ben added a bird to a visit, and later deleted the visit. The curator had approved it, and kept it. His bird landed under it unasked. So did a new row of a locked table, and one that set a locked column.

**The cause.** As in [A70](A70-kept-row-brought-a-guarded-edit.md), the deletion hid the work from the rules. That fix asks them only where two versions of a row are merged, and a child that only the deleter had has one version.

**The fix.** Where the deletion waits for review, `putChildren` asks the rules about each child that the keeper lacks. One that they hold gets a conflict row, and only `theirs` brings it in.

**Tests.** `kept-visit-brings-a-new-frozen-bird`, `kept-site-brings-a-new-locked-row`, and `kept-sites-new-locked-rows-can-be-accepted`.

**The cost.** One question for each such row, even if a curator added it.
