# W80: the old tab said that it had sent a value which the new tab never got

**Found by** a tester of the page's fixes, a model. It was a regression from the fix of W65. A value was forgotten, that was handed over, and Ctrl+Z brought it back.

**Cause.** It kept its name, and the next run takes in each name once.

**Fix.** An entry loses its name when its forgetting is handed over, as one does that is corrected.

**Test.** `internal/ui/e2e/handover-leaves-out-an-undone-forgetting.test.js`.

**Cost.** None.
