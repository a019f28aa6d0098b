# M224: a deleted test row returns once a typed row is rejected

[M220](M220-narrower-cases-of-mended-bugs.md) has its finder and cause. It came with the fix of [T153](T140-imports-and-later-decisions.md).

**Fix.** None. It is open, and no cure was tried. A commit doesn't tell a corrected key from one deleted row and one typed row, so only a new guess could part the two. Undoing `formerKeys` would bring back T153, which is worse: there a real row never comes in.

**Test.** `deleted-test-row-returns-once-a-typed-row-is-rejected`, which is expected to fail.
