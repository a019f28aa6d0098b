# Y71: approved rows thawed in a kept original

- **Found by** a tester of the fixes, a model.
- **How it showed.** The new season got only the open rows. A member then overwrote an approved row of the old one.
- **Cause.** The rule followed the table's ID, which the copy had taken.
- **Fix.** `locked` and `frozen` hold for a kept original too. Counting the copy's rows would have missed a copy that is emptied afterwards.
- **Tests.** `approved-rows-thaw-if-open-ones-are-carried-over`, `frozen-season-thaws-once-it-is-copied-and-cleared` and `locked-season-thaws-once-it-is-copied-and-cleared`.
- **Cost.** The rule's text doesn't name the kept table, so a curator who sets the rule again must add it.
