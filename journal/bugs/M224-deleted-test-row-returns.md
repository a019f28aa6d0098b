# M224: a deleted test row returned once a typed row was rejected

[M220](M220-narrower-cases-of-mended-bugs.md) has its finder and cause. It came with the fix of T153.

**Fix.** [That fix was undone](T140-imports-and-later-decisions.md), and T153 was [mended in another way](../what-stands-of-a-download.md).

**Test.** `deleted-test-row-returns-once-a-typed-row-is-rejected`.
