# H64: a merge of a side branch dropped rows that had been rejected as rescued work

- **Found by** the tester of the fixes of restores and carriers, a model.
- **How it showed.** Ana merged `north` from a stick, as a fast-forward, and synced before anybody had put `north` back. Its row never reached `main`.
- **Cause.** Since the fix of H54, a lander took a commit on the first-parent line for one that was made on `main`, unless the host had it on another branch.
- **Fix.** The laptop that sends the work now sends the rejection first, and the lander has no part in it. The laptop also knows the branches of its carriers, and those that the host has lost.
- **Tests.** `merge-of-side-branch-drops-rejected-rescued-rows`.
- **Cost.** A rejection is sent only by a sync that has caught up first. See [H67](H67-rejected-rescued-work-lands-in-a-later-sync.md).
