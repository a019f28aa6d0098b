# R49: a revert waits though its row was rejected

**Found by** the second tester of the late fixes to holds, files and SQL, a model. It is **open**. Ana's revert of Ben's locked site waits after the curator has rejected that site, though it changes nothing. Nothing is lost, and a curator must settle one more branch.

**Cause.** It was not traced. The whole wait that the fix of R37 added probably leaves her revert to be measured from a base that has his change.

**Why that fix stays.** Without it, her revert removes his review branch and nobody is told, which is worse. No other fix was tried.

**Test.** `reviews/revert-waits-after-its-row-was-rejected` fails.
