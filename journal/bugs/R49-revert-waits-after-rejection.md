# R49: a revert waited though its row was rejected

**Found by** the second tester of the late fixes to holds, files and SQL, a model. Ana's revert of Ben's locked site waited after the curator had rejected that site, though it changed nothing.

**Cause.** The rules judge a backlog against its base. Hers had Ben's change, so the lock saw her put the name back, although `main` had done the same.

**Fix.** `locked` and `most-rows` hold nothing in a table that the backlog merges into cleanly and leaves as the branch has it. While his row still waits, her revert is stopped by the guard of waiting work, as before.

**Test.** `reviews/revert-waits-after-its-row-was-rejected`.

**Cost.** A split that a rule asks for builds that table's merged rows. That was not measured.
