# A230: a waiting copy is reverted after the landed one (open)

The developer who mended [A177](A177-two-reverted-copies-left-no-sheet.md), a model, found it by playing that story in every order.

**How it shows.** Ann's copy of a sheet has landed, and Bob's waits. Each reverts their own, and she syncs first. No copy is left, and nobody is asked.

**The cause.** When her revert lands, his copy still waits, so nothing is lost yet. When his comes, neither the base nor either side has any of the rows.

**Why it is open.** The fix of A177 makes rows of the base unknown, and sides that are equal never clash. To ask, a conflict would have to offer rows that neither side has, or her sync would have to wait for a branch with which it doesn't clash. Neither was built. Reverting either revert brings the sheet back.

**Test.** `waiting-copy-is-reverted-after-the-landed-one`.
