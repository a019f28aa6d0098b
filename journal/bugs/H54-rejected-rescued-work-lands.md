# H54: rejected rescued work landed at its owner's next sync

- **Found by** the tester of the fixes of the home and recovery, a model.
- **How it showed.** Ben had pushed a row to `main`, and the manifest was lost. The curator rejected the `.rescued` branch. His next sync put the row back on `main`, and he was not told of the rejection.
- **Cause.** Since the fix of O30, that rejection is kept under a hidden ref, which nothing read when the work came back.
- **Fix.** A lander gives `main` such a rejection first, if the rejected commit comes back as one that was a head of `main`, and no other branch of the host has it. Its owner then hears of it as of any other. Each rescued branch gets a rejection of its own, since two may belong in different places.
- **Tests.** `rejected-rescued-work-lands-untold` and `rescued-work-of-two-branches-is-rejected-apart`.
- **Cost.** None was measured.

Two other cures were weighed. Undoing the fix of O30 lets a merge drop a side branch's rows without a word. Landing the rejection whenever a lost `main` has that commit would take out rows that a merge of the side branch had rightly brought there.

The sender has since taken the lander's part in this. See [H64](H64-merge-of-side-branch-drops-rescued-rows.md) and [H65](H65-rejected-rescued-work-lands-after-part.md).
