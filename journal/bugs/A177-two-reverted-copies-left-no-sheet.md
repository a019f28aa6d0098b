# A177: two people reverted their own copies, and no sheet was left

The tester of reverts, a model, found it.

**How it showed.** Ann and Bob imported one sheet, and his copy waited. Each reverted their own to make way for the other's. Both reverts landed.

**The cause.** The search for the last copy passed over an import that was reverted, even if the other revert's author had not heard of that. It also missed a copy that both sides had, and a single commit that dropped one.

**The fix.** In a merge, a revert of an import clashes if the other side has lost rows of another copy: any rows if the revert's side had not heard of that copy, and otherwise any that the base has. The command `revert` still passes over a copy whose revert it has heard of. One order is left, as [A230](A230-waiting-copy-reverted-after-the-landed-one.md).

**Tests.** `two-reverted-copies-leave-no-sheet` and `two-kept-copies-are-both-reverted`.

**The cost.** If both reverted because the sheet was wrong, the second revert waits all the same. The merge of a single commit that deletes rows looks for reverts since its base.
