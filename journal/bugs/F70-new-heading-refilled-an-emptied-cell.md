# F70: a changed heading refilled a cell that the office had emptied

**Found by** a tester of the fixes, a model. The office emptied a false 999. The heading was respelled, and a later download put 999 back in silence.

**Cause.** The fix of F41 takes a spared answer out of the last download for good. When the server sent it again it looked new, and the office's empty cell looked untouched.

**Fix.** A download records the columns in which it spared answers. When the server fills such a cell or deletes its row, the merge's base gets the answer back from the earlier downloads (`recallSpared`). Keeping it in every later download's record was rejected, since the server's empty cell would look like an edit each night.

**Test.** `respelled-heading-refills-an-emptied-cell`, `question-renamed-back-refills-an-emptied-cell` and `TestASparedAnswerIsStillTheServers`.

**Cost.** Each such cell is looked up in the earlier downloads, newest first.
