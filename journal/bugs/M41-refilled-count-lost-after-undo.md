# M41: a refilled tally was lost after `undo`

The tester of the merge's fixes found it. It was a model.

**How it showed.** Ben emptied a tally of 3 and added 3, took the commit back and made it again. The merge gave Ana's 0.

**The cause.** `undo` dropped the commits' additions, and left no mark in their place.

**The fix.** Each count that they added to is marked as added to and set (`counts.SetAgain`), under the key that its row has at the head.

**Tests.** `merges/refilled-count-is-lost-after-undo`.

**The cost.** `undo` builds the tables of each commit that added. Not measured.
