# H54: rejected rescued work lands at its owner's next sync

This is open.

- **Found by** the tester of the fixes of the home and recovery, a model.
- **How it shows.** Ben had pushed a row to `main`, and the manifest was lost. The curator rejects the `.rescued` branch. His next sync puts the row back on `main`, and he is not told of the rejection.
- **Cause.** Since the fix of O30, that rejection is kept under a hidden ref, which nothing reads when the work comes back.
- **What was done.** `review --reject` and the manual now say that the work can return. That is no fix, and the page doesn't say it.
- **Tests.** `rejected-rescued-work-lands-untold` fails.

Two cures were weighed, and neither was built. Undoing the fix of O30 lets a merge drop a side branch's rows without a word, which is worse. Landing the rejection whenever a lost `main` has that commit would take out rows that a merge of the side branch had rightly brought there.
