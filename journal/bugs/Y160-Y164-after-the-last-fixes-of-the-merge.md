# Y160 to Y164: five regressions from the last fixes of the merge

The tester of the merge's fixes, a model, found all five. Their expected results are model-labelled.

## Y160: a revert undid reviewed work in a row whose site had a new code

- **How it showed.** Ben and Ana typed the same bird, and a review let her row in. His revert then undid it unasked, if the plot's site had got a new code meanwhile.
- **Cause.** Since the fix of B160, `withoutOverruled` ignored a held edit if it didn't find the row. It looks only under the keys that it has met so far, so it took a row that had followed its parent for gone.
- **Fix.** Such a row is taken for gone only if the edit's commit has heard of every commit that moved rows or changed a definition. Otherwise the edit counts, as it did before that fix.
- **What failed.** Counting every edit whose row is not found asked needlessly in a story of `reverts-near-held-work-ask-only-if-it-stands`.
- **Test.** `revert-undoes-reviewed-work-under-a-renamed-site`.
- **Cost.** The revert of a deletion asks about an overruled edit of that row, if any key or definition has changed since the edit.

## Y164: another sheet was refused while a revert waited, with no way out named

- **How it showed.** Bob's sheet of twelve birds shared three with Ann's five, whose revert waited. He was told to wait for the review.
- **Cause.** The fix of A260 refuses a file with most of such an import's sampled rows, and its error didn't offer the choice of a separate file.
- **Fix.** The error names `--same-as none`. The refusal stays, since nothing tells that sheet from a corrected one.
- **Test.** `other-sheet-is-refused-while-a-revert-waits`.

## Open: Y161, Y162 and Y163

Each brings a needless question, or a result that the question shows, and each came with the fix of a worse bug. So those fixes stay. The cures below were weighed from the code, and none was built.

| bug | how it shows | cause | why it is open | test |
| --- | --- | --- | --- | --- |
| Y161 | The revert of an addition asks, because of a count that a curator turned down. | Since the fix of B122, a held count is taken for a setting if another cell of its row came in. | The tables don't tell an overruled count from one that came in and was added to. Ignoring both could undo a count unasked. A cure must read the review's answers. | `revert-of-an-addition-asks-about-an-overruled-count` |
| Y162 | A late row waits over a default, because of a slip that was reverted before the column existed. | Since the fix of Y140, `deletedAmong` also judges such deletions, and `workOn` counts a change of any definition. | A cure forgives more deletions, so a mistake in it would give a row the wrong default unasked. | `late-row-waits-after-a-slip-from-before-the-column` |
| Y163 | A kept row stays in the archive too, as its tangle shows. | Since the fix of Y141, `readArchiving` counts all rows that a commit put in the archive, but only one table's deletions. | Nothing records which table a copy came from, and a wrong guess would take a row from a backup. | `kept-edit-stays-in-an-archive-of-two-tables` |
