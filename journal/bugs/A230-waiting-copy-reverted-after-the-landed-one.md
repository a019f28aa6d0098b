# A230: a waiting copy is reverted after the landed one

The developer who mended [A177](A177-two-reverted-copies-left-no-sheet.md), a model, found it by playing that story in every order.

**How it shows.** Ann's copy of a sheet has landed, and Bob's waits. Each reverts their own, and she syncs first. No copy is left, and nobody is asked.

**The cause.** When her revert lands, his copy still waits, so nothing is lost yet. When his comes, neither the base nor either side has any of the rows.

**The fix.** To ask in the merge, a conflict would have to offer rows that neither side has. So [Bob's revert is refused](../landed-copies.md), and he drops his copy by an answer in a pull. That is recorded, and meets her revert in either order.

**Test.** `waiting-copy-is-reverted-after-the-landed-one`.
